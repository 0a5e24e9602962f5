package prom

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"path"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"golang.org/x/sync/semaphore"

	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
)

// DeletionHeader has the id of the deletion that a call has made, or after a 503 may have made.
const DeletionHeader = "X-Stemma-Deletion"

// Deleter deletes series. *admin.Admin implements it.
type Deleter interface {
	CountSeries(context.Context, adminapi.SeriesRequest) (adminapi.SeriesCount, error)
	DeleteSeries(context.Context, adminapi.SeriesRequest) (tenant.DeletionID, error)
	CleanSeries(ctx context.Context, name string) error
}

// Deletes serves Prometheus's delete_series and clean_tombstones, for the tenant in a request's context.
func Deletes(d Deleter) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var err error
		switch {
		case r.Method != http.MethodPost && r.Method != http.MethodPut:
			w.Header().Set("Allow", "POST, PUT")
			err = &engine.Error{Status: http.StatusMethodNotAllowed, Kind: "bad_data", Err: errors.New("make this call with POST or PUT")}
		case path.Base(r.URL.Path) == "clean_tombstones":
			err = cleanTombstones(d, w, r)
		default:
			err = deleteSeries(d, w, r)
		}
		if err != nil {
			respondError(w, err)
		}
	})
}

func cleanTombstones(d Deleter, w http.ResponseWriter, r *http.Request) error {
	if err := parseOnly(w, r); err != nil {
		return err
	}
	if err := d.CleanSeries(r.Context(), tenant.From(r.Context())); err != nil {
		return deleterError(err)
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}

func deleteSeries(d Deleter, w http.ResponseWriter, r *http.Request) error {
	req, dryRun, err := parseDeletion(w, r)
	if err != nil {
		return err
	}
	if dryRun {
		count, err := d.CountSeries(r.Context(), req)
		if err != nil {
			return deleterError(err)
		}
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(map[string]any{"status": "success", "data": count}) // fails only if the client has gone
		return nil
	}
	id, err := d.DeleteSeries(r.Context(), req)
	if id != 0 {
		w.Header().Set(DeletionHeader, id.String())
	}
	if err != nil {
		return deleterError(err)
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}

// deleterError keeps a refusal's status. Anything else may pass.
func deleterError(err error) error {
	if refusal, ok := errors.AsType[*adminapi.Error](err); ok && refusal.Code < http.StatusInternalServerError {
		return &engine.Error{Status: refusal.Code, Kind: "bad_data", Err: err}
	}
	return unavailable(err)
}

// parseOnly is parseForm for a call that deletes. To pass over a parameter that is misspelt, empty or repeated would delete other rows than were meant.
func parseOnly(w http.ResponseWriter, r *http.Request, known ...string) error {
	if err := parseForm(w, r); err != nil {
		return err
	}
	for name, values := range r.Form {
		switch {
		case !slices.Contains(known, name):
			return badRequest(fmt.Errorf("this call has no parameter %.40q", name))
		case slices.Contains(values, ""):
			return badParam(name, errors.New("it is empty"))
		case len(values) > 1 && name != "match[]" && name != "match":
			return badParam(name, errors.New("it is given more than once"))
		}
	}
	return nil
}

func parseDeletion(w http.ResponseWriter, r *http.Request) (req adminapi.SeriesRequest, dryRun bool, _ error) {
	if err := parseOnly(w, r, "match[]", "match", "start", "end", "block", "redact", "dry_run"); err != nil {
		return req, false, err
	}
	start, errStart := param(r, "start", earliest, parseLookupStart)
	end, errEnd := param(r, "end", latest, parseDeletionEnd)
	block, errBlock := param(r, "block", false, strconv.ParseBool)
	redact, errRedact := param(r, "redact", false, strconv.ParseBool)
	dryRun, errDryRun := param(r, "dry_run", false, strconv.ParseBool)
	if err := errors.Join(errStart, errEnd, errBlock, errRedact, errDryRun); err != nil {
		return req, false, err
	}
	req = adminapi.SeriesRequest{
		Tenant: tenant.From(r.Context()), MinTime: start.UnixMilli(), MaxTime: end.UnixMilli(),
		UntilNow: block && !r.Form.Has("end"), Block: block, Redact: redact,
	}
	if start.Equal(earliest) {
		req.MinTime = math.MinInt64
	}
	texts := listParam(r.Form, "match")
	if len(texts) == 0 {
		return req, false, badRequest(errors.New("no match[] parameter provided"))
	}
	var err error
	req.Selectors, err = parseSelectors(r.Context(), texts)
	if err != nil {
		return req, false, badParam("match[]", err)
	}
	return req, dryRun, nil
}

// compiling lets one deletion's selectors be parsed at a time. No pool is charged for that, and it can take 50 MB.
var compiling = semaphore.NewWeighted(1)

func parseSelectors(ctx context.Context, texts []string) ([][]*labels.Matcher, error) {
	if length := expressionBytes(texts); length > tenant.MaxSelectorBytes {
		return nil, fmt.Errorf("the regular expressions take %d bytes, over the limit of %d for one deletion", length, tenant.MaxSelectorBytes)
	}
	if err := compiling.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer compiling.Release(1)
	if err := engine.CheckSelectors(texts); err != nil {
		return nil, err
	}
	return engine.Parser.ParseMetricSelectors(texts)
}

// expressionBytes measures the regular expressions of some selectors, and compiles none.
func expressionBytes(texts []string) (length int) {
	for _, text := range texts {
		var item parser.Item
		for lexer, isNext := parser.Lex(text), false; item.Typ != parser.EOF && item.Typ != parser.ERROR; {
			if lexer.NextItem(&item); item.Typ == parser.COMMENT {
				continue
			} else if isNext {
				length += len(item.Val)
			}
			isNext = item.Typ == parser.EQL_REGEX || item.Typ == parser.NEQ_REGEX
		}
	}
	return length
}

// parseDeletionEnd refuses an end in some finer unit, which would delete up to the present.
func parseDeletionEnd(text string) (time.Time, error) {
	if text == latestText {
		return latest, nil
	}
	return parseLookupStart(text)
}
