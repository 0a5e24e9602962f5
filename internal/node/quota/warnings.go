package quota

import (
	"context"
	"fmt"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/node/query"
)

const lostChanges, lostSeries = "changes of limits may have been lost", "the count may lack series"

// Warnings says why Settings may not be what operators last set, or a count of a tenant's series may be short.
func (s *Service) Warnings(ctx context.Context, tenant string) (warnings []string) {
	if err := s.look.Load().err; err != nil {
		warnings = []string{fmt.Sprintf("these limits are in force on this node, but may not be the cluster's latest: %v", err)}
	} else {
		warnings = s.probe(ctx, lostChanges, query.ClusterRequest(settingMetric))
	}
	return append(warnings, s.probe(ctx, lostSeries, s.seriesRequest(tenant))...)
}

// probe describes the gaps of a request. It asks for next to no series, since gaps do not depend on what matches.
func (s *Service) probe(ctx context.Context, meaning string, req query.Request) []string {
	req.Matchers = append(req.Matchers, labels.MustNewMatcher(labels.MatchEqual, "__probe__", "1"))
	result, err := s.cfg.Reader.Select(ctx, req)
	if err != nil {
		return []string{fmt.Sprintf("%s: %v", meaning, err)}
	}
	return describe(meaning, result.Gaps)
}

func describe(meaning string, gaps query.Gaps) (warnings []string) {
	for _, gap := range gaps.Strings() {
		warnings = append(warnings, meaning+": "+gap)
	}
	return warnings
}
