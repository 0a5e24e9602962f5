package query

import (
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// ClusterRequest selects some metrics of the cluster's own annex. With up to 256, only their keys are read.
func ClusterRequest(metrics ...string) Request {
	matcher := labels.MustNewMatcher(labels.MatchEqual, rows.MetricName, metrics[0])
	if len(metrics) > 1 {
		matcher = OneOf(rows.MetricName, metrics)
	}
	return Request{
		Tenant: rows.AnnexOf(rows.ClusterTenant), MinTime: extent.LastingDay.Start(), MaxTime: extent.LastingDay.End(),
		Matchers: []*labels.Matcher{matcher},
	}
}

// OneOf matches the series that have one of some values for a label.
func OneOf(name string, values []string) *labels.Matcher {
	quoted := make([]string, len(values))
	for i, v := range values {
		quoted[i] = regexp.QuoteMeta(v)
	}
	slices.Sort(quoted)
	return labels.MustNewMatcher(labels.MatchRegexp, name, strings.Join(slices.Compact(quoted), "|"))
}
