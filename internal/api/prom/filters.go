package prom

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/corvane-telemetry/stemma/internal/api/extralabel"
)

// maxFilters bounds the alternatives of a call's filters, since each selector is read once for each.
const maxFilters = 32

// filters narrows every selector of a call: a series must match one of its
// alternatives, if there are any.
type filters [][]*labels.Matcher

// parseFilters reads VictoriaMetrics' extra_label and extra_filters[]. Those in the URL and those
// in the form must both hold, so that a client's form cannot widen what a gateway put in the URL.
func parseFilters(p parser.Parser, r *http.Request) (filters, error) {
	extra, err := extralabel.Parse(r.Form)
	if err != nil {
		return nil, badParam(extralabel.Param, err)
	}
	var all filters
	for _, l := range extra {
		all = all.narrow([]*labels.Matcher{{Type: labels.MatchEqual, Name: l.Name, Value: l.Value}})
	}
	for _, params := range []url.Values{r.URL.Query(), r.PostForm} {
		texts := listParam(params, "extra_filters")
		if len(texts) == 0 {
			continue
		}
		if len(texts)*max(len(all), 1) > maxFilters {
			return nil, badParam("extra_filters[]", fmt.Errorf("it exceeds the limit of %d alternatives", maxFilters))
		}
		alternatives, err := p.ParseMetricSelectors(texts)
		if err != nil {
			return nil, badParam("extra_filters[]", err)
		}
		all = all.narrow(alternatives...)
	}
	return all, nil
}

// narrow returns selectors for the series that match any of the given ones, and pass the filters.
func (f filters) narrow(selectors ...[]*labels.Matcher) (narrowed [][]*labels.Matcher) {
	if len(f) == 0 {
		return selectors
	}
	for _, selector := range selectors {
		for _, filter := range f {
			narrowed = append(narrowed, slices.Concat(selector, filter))
		}
	}
	return narrowed
}
