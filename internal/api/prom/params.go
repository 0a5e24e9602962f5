package prom

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/api/extralabel"
	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
)

// maxSeconds bounds a time either side of 1970, so that sums of milliseconds cannot overflow.
const maxSeconds = 1 << 50

// The times that Prometheus's Go client sends for a range with no start or no end.
const earliestText, latestText = "-292273086-05-16T16:47:06Z", "292277025-08-18T07:12:54.999999999Z"

var earliest, latest = time.Unix(-maxSeconds, 0), time.Unix(maxSeconds, 0)

// parseForm reads a request's parameters, from its URL and from a form of either kind. It refuses
// a body that is anything else, since ignoring a selector or a time would answer another question.
func parseForm(w http.ResponseWriter, r *http.Request) error {
	if len(r.URL.RawQuery) > MaxRequestBytes {
		return badRequest(&http.MaxBytesError{Limit: MaxRequestBytes})
	}
	r.Body = http.MaxBytesReader(w, r.Body, MaxRequestBytes)
	if err := r.ParseForm(); err != nil {
		return badRequest(err)
	}
	switch err := r.ParseMultipartForm(MaxRequestBytes); {
	case errors.Is(err, http.ErrNotMultipart):
		if unread, _ := io.ReadFull(r.Body, make([]byte, 1)); unread > 0 {
			return badRequest(fmt.Errorf("a %s with Content-Type %.80q has a body that is no form: "+
				"put parameters in the URL, or POST them as application/x-www-form-urlencoded",
				r.Method, r.Header.Get("Content-Type")))
		}
	case err != nil:
		return badRequest(err)
	case len(r.MultipartForm.File) > 0:
		return badRequest(errors.New("the form has a file: send each parameter as a plain field"))
	}
	return nil
}

// listParam returns the values of a parameter that may be repeated, with or without brackets after its name.
func listParam(params url.Values, name string) []string {
	return slices.Concat(params[name+"[]"], params[name])
}

// param parses a form value, or returns fallback if there is none.
func param[T any](r *http.Request, name string, fallback T, parse func(string) (T, error)) (T, error) {
	if r.Form.Get(name) == "" {
		return fallback, nil
	}
	return requiredParam(r, name, parse)
}

func requiredParam[T any](r *http.Request, name string, parse func(string) (T, error)) (T, error) {
	value, err := parse(r.Form.Get(name))
	if err != nil {
		return value, badParam(name, err)
	}
	return value, nil
}

// parseTime reads Unix seconds or RFC 3339.
func parseTime(text string) (time.Time, error) {
	if seconds, err := strconv.ParseFloat(text, 64); err == nil && !math.IsNaN(seconds) {
		whole, fraction := math.Modf(max(-maxSeconds, min(seconds, maxSeconds)))
		return time.UnixMilli(int64(whole)*1000 + int64(math.Round(fraction*1000))), nil
	}
	switch t, err := time.Parse(time.RFC3339Nano, text); {
	case err == nil:
		return t, nil
	case text == earliestText:
		return earliest, nil
	case text == latestText:
		return latest, nil
	}
	return time.Time{}, fmt.Errorf("%q is neither Unix seconds nor an RFC 3339 time", text)
}

// parseLookupTime is parseTime that also takes Unix milliseconds, which an export itself
// writes. They have thirteen digits, as no time in seconds has before the year 33658.
func parseLookupTime(text string) (time.Time, error) {
	if millis, err := strconv.ParseInt(text, 10, 64); err == nil && len(text) == 13 && millis > 0 {
		return time.UnixMilli(millis), nil
	}
	return parseTime(text)
}

// parseLookupStart refuses a start in some finer unit, which would select nothing. A huge end merely means no end.
func parseLookupStart(text string) (time.Time, error) {
	t, err := parseLookupTime(text)
	if err == nil && t.Year() > 2286 {
		err = fmt.Errorf("%q is after the year 2286; times are in seconds, or in milliseconds with 13 digits", text)
	}
	return t, err
}

// parseEvalTime is parseTime for the engine, which counts in nanoseconds.
func parseEvalTime(text string) (time.Time, error) {
	t, err := parseTime(text)
	if err == nil && !time.Unix(0, t.UnixNano()).Equal(t) {
		err = fmt.Errorf("%q is outside the years 1678 to 2262; times are in seconds", text)
	}
	return t, err
}

// parseDuration reads seconds, or a duration such as 1h30m.
func parseDuration(text string) (time.Duration, error) {
	if seconds, err := strconv.ParseFloat(text, 64); err == nil && math.Abs(seconds*float64(time.Second)) < math.MaxInt64 {
		return time.Duration(math.Round(seconds * float64(time.Second))), nil
	}
	if d, err := model.ParseDuration(text); err == nil {
		return time.Duration(d), nil
	}
	return 0, fmt.Errorf("%q is not a duration", text)
}

func parseLimit(text string) (int, error) {
	limit, err := strconv.Atoi(text)
	if err != nil || limit < 0 {
		return 0, fmt.Errorf("%q is not a count", text)
	}
	return limit, nil
}

var errBackwards = badParam("end", errors.New("end timestamp must not be before start time"))

// lookup is the parameters of a call that selects series without PromQL.
type lookup struct {
	// selectors are alternatives. There is at least one.
	selectors  [][]*labels.Matcher
	minT, maxT int64
	limit      int
}

func (a *API) parseLookup(ctx context.Context, c *call, matchRequired bool) (lookup, error) {
	r := c.r
	start, errStart := param(r, "start", earliest, parseLookupStart)
	end, errEnd := param(r, "end", latest, parseLookupTime)
	limit, errLimit := param(r, "limit", 0, parseLimit)
	if err := errors.Join(errStart, errEnd, errLimit); err != nil {
		return lookup{}, err
	}
	if end.Before(start) {
		return lookup{}, errBackwards
	}
	var selectors [][]*labels.Matcher
	if err := c.InTurn(ctx, func() (err error) {
		if selectors, err = engine.Parser.ParseMetricSelectors(listParam(r.Form, "match")); err != nil {
			return badParam("match[]", err)
		}
		return nil
	}); err != nil {
		return lookup{}, err
	}
	for _, matchers := range selectors {
		if !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches("") }) {
			return lookup{}, badParam("match[]", errors.New("match[] must contain at least one non-empty matcher"))
		}
	}
	if len(selectors) == 0 {
		if matchRequired {
			return lookup{}, badRequest(errors.New("no match[] parameter provided"))
		}
		selectors = [][]*labels.Matcher{nil}
	}
	selectors, err := c.Narrow(selectors...)
	return lookup{selectors: selectors, minT: start.UnixMilli(), maxT: end.UnixMilli(), limit: limit}, err
}

// maxFilters bounds the alternatives of a call's filters, since each selector is read once for each.
const maxFilters = 32

// parseFilters reads VictoriaMetrics' extra_label and extra_filters[]. Those in the URL and those
// in the form must both hold, so that a client's form cannot widen what a gateway put in the URL.
func parseFilters(r *http.Request) (engine.Filters, error) {
	extra, err := extralabel.Parse(r.Form)
	if err != nil {
		return nil, badParam(extralabel.Param, err)
	}
	var all engine.Filters
	for _, l := range extra {
		all = all.Narrow([]*labels.Matcher{{Type: labels.MatchEqual, Name: l.Name, Value: l.Value}})
	}
	for _, params := range []url.Values{r.URL.Query(), r.PostForm} {
		texts := listParam(params, "extra_filters")
		if len(texts) == 0 {
			continue
		}
		if len(texts)*max(len(all), 1) > maxFilters {
			return nil, badParam("extra_filters[]", fmt.Errorf("it exceeds the limit of %d alternatives", maxFilters))
		}
		alternatives, err := engine.Parser.ParseMetricSelectors(texts)
		if err != nil {
			return nil, badParam("extra_filters[]", err)
		}
		all = all.Narrow(alternatives...)
	}
	return all, nil
}
