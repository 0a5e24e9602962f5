package query_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
)

func TestASlowMemberIsNotRead(t *testing.T) {
	for i := range quorum.Replicas {
		avoid := func(s *story) {
			slow := s.Nodes[i]
			var reads int
			s.Intercept = func(n *querytest.Node, method string) error {
				if n == slow && method == "query.read" {
					reads++
				}
				return nil
			}
			s.d.Endpoint.SetSlow([]quorum.NodeID{slow.Self()})
			s.exact(s.d)
			require.Zero(t, reads)
		}
		playSplit(t, avoid)
		play(t, func(s *story) {
			s.save(scrape("up", 20, noon))
			avoid(s)
		})
	}
}
