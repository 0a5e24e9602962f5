package query_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
)

// cutUp gives the tenant so many shards, all with the same seats, and rows in each.
func (s *story) cutUp(shards int) {
	pieces := rows.MetricRange(tenant, "up").Split(shards)
	whole := s.a.Shards(pieces[0])[0].Keys
	pieces[0].First, pieces[len(pieces)-1].Last = whole.First, whole.Last
	var records []*quorum.Record
	for _, keys := range pieces {
		records = append(records, querytest.Record(keys, s.a, s.b, s.c))
	}
	s.Publish(s.Nodes, records...)
	s.save(scrape("up", 8*shards+8, noon))
}

func TestALostMembersReadsGoToBothOthers(t *testing.T) {
	play(t, func(s *story) {
		const shards = 96
		s.cutUp(shards)
		reads := map[*querytest.Node]int{}
		s.Intercept = func(to *querytest.Node, method string) error {
			if to == s.a {
				return errors.New("it is lost")
			} else if method == "query.read" {
				reads[to]++
			}
			return nil
		}
		s.exact(s.d) // it finds that out
		clear(reads)
		s.exact(s.d)
		require.InDelta(t, shards/2, reads[s.b], shards/12)
		require.InDelta(t, shards/2, reads[s.c], shards/12)
	})
}

func TestTheMembersShareTheReadsOfATenantsPieces(t *testing.T) {
	play(t, func(s *story) {
		const shards = 24
		s.cutUp(shards)
		reads := map[*querytest.Node]int{}
		s.Intercept = func(to *querytest.Node, method string) error {
			if method == "query.read" {
				reads[to]++
			}
			return nil
		}
		s.exact(s.d)
		for _, member := range []*querytest.Node{s.a, s.b, s.c} {
			require.InDelta(t, shards/3, reads[member], 4)
		}
	})
}
