package query_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func TestFewLargePagesWaitToBeChargedAndSmallOnesPassThem(t *testing.T) {
	const queries, pods, room = 40, 500, 8
	tell(t, querytest.Options{ScanBytes: 4 << 20}, func(s *story) {
		s.save(scrape("up", pods, noon))
		s.save(scrape("alert", 1, noon))
		for _, through := range []*querytest.Node{s.a, s.d} {
			var waiting, most int
			flood := sched.NewGroup(s.rt)
			for range queries {
				flood.Go(func() {
					req := only("up", noon, noon)
					req.Charge = func(query.Cost) error { // as if it waited for memory
						waiting++
						most = max(most, waiting)
						sched.Sleep(context.Background(), s.rt, time.Minute)
						waiting--
						return nil
					}
					require.Len(t, s.whole(through, req), pods)
				})
			}
			flood.Join(func() {
				sched.Sleep(context.Background(), s.rt, 10*time.Second)
				began := s.rt.Uptime()
				require.Len(t, s.whole(through, only("alert", noon, noon)), 1)
				require.Less(t, s.rt.Uptime()-began, time.Second)
			})
			require.Equal(t, room, most)
		}
	})
}
