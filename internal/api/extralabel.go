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
	q.extraLabels = extra
	return nil
}
