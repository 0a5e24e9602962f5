package query_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
)

func TestTheMembersShareTheReadsOfATenantsPieces(t *testing.T) {
	play(t, func(s *story) {
		pieces := rows.MetricRange(tenant, "up").Split(24)
		whole := s.a.Shards(pieces[0])[0].Keys
		pieces[0].First, pieces[len(pieces)-1].Last = whole.First, whole.Last
		var records []*quorum.Record
		for _, keys := range pieces {
			records = append(records, querytest.Record(keys, s.a, s.b, s.c))
		}
		s.Publish(s.Nodes, records...)
		s.save(scrape("up", 200, noon))
		reads := map[*querytest.Node]int{}
		s.Intercept = func(to *querytest.Node, method string) error {
			if method == "query.read" {
				reads[to]++
			}
			return nil
		}
		s.exact(s.d)
		for _, member := range []*querytest.Node{s.a, s.b, s.c} {
			require.InDelta(t, len(pieces)/3, reads[member], 4)
		}
	})
}
