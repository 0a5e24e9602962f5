package prom

import (
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
)

// maxSeconds bounds a time either side of 1970, so that sums of milliseconds cannot overflow.
const maxSeconds = 1 << 50

// The times that Prometheus's Go client sends for a range with no start or no end.
const earliestText, latestText = "-292273086-05-16T16:47:06Z", "292277025-08-18T07:12:54.999999999Z"

var earliest, latest = time.Unix(-maxSeconds, 0), time.Unix(maxSeconds, 0)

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

func (a *API) parseLookup(r *http.Request, matchRequired bool) (lookup, error) {
	start, errStart := param(r, "start", earliest, parseTime)
	end, errEnd := param(r, "end", latest, parseTime)
	limit, errLimit := param(r, "limit", 0, parseLimit)
	if err := errors.Join(errStart, errEnd, errLimit); err != nil {
		return lookup{}, err
	}
	if end.Before(start) {
		return lookup{}, errBackwards
	}
	selectors, err := a.options.Parser.ParseMetricSelectors(r.Form["match[]"])
	if err != nil {
		return lookup{}, badParam("match[]", err)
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
	return lookup{selectors: selectors, minT: start.UnixMilli(), maxT: end.UnixMilli(), limit: limit}, nil
}
