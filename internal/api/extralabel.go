package api

import (
	"fmt"
	"net/http"
	"net/url"

	"github.com/corvane-telemetry/stemma/internal/api/extralabel"
)

// readExtraLabels gives the request's series the labels that its URL names.
func (q *request) readExtraLabels() error {
	if q.URL.RawQuery == "" {
		return nil
	}
	if err := q.lease.grow(int64(len(q.URL.RawQuery))); err != nil { // it is kept while the request waits
		return err
	}
	params, err := url.ParseQuery(q.URL.RawQuery)
	if err != nil {
		return fail(http.StatusBadRequest, "cannot read the URL's parameters: %v", err)
	}
	extra, err := extralabel.Parse(params)
	if err != nil {
		return fmt.Errorf("invalid parameter %q: %w", extralabel.Param, err)
	}
	q.extraLabels, q.filtered = extra, hasFilter(params)
	return nil
}

// hasFilter reports whether a gateway has confined the client to some of the tenant's series.
func hasFilter(params url.Values) bool {
	return params.Has(extralabel.Param) || params.Has("extra_filters") || params.Has("extra_filters[]")
}

// confining marks a handler that applies a request's filters, or tells nothing of any series. No other gets a request that has one.
type confining struct{ http.Handler }

// checkFilter refuses a request whose filter the handler would ignore.
func checkFilter(r *http.Request, next http.Handler) *statusError {
	if _, ok := next.(confining); ok {
		return nil
	}
	switch params, err := url.ParseQuery(r.URL.RawQuery); {
	case err != nil: // a filter may be among those that were skipped
		return fail(http.StatusBadRequest, "cannot read the URL's parameters: %v", err)
	case hasFilter(params):
		return fail(http.StatusForbidden, "this call is about more than some series, so it takes neither extra_label nor extra_filters[]")
	}
	return nil
}
