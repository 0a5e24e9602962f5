package prom

import (
	"fmt"
	"net/http"
	"net/url"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/api/extralabel"
	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
)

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
