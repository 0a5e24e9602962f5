package sim_test

import (
	"context"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/node/quota"
)

// claim asks whether a pod may send a row of a relabelled series.
func (s *story) claim(via *sim.Host, series int, pod uint32, at time.Time) (v quota.Verdict) {
	req := quota.Request{Tenant: s.Series[0].Tenant, Claims: quota.AppendClaim(nil, s.Series[series].Key, pod, []int64{at.UnixMilli()}, []uint64{0})}
	s.NoError(via.Do(func(ctx context.Context, n *node.Node) error {
		v = n.Quota.Client().Ask(ctx, req)
		return nil
	}))
	return v
}

// One series has two pods at once. The other's pod is replaced at every third scrape.
func TestRelabelledSeriesNeitherMixNorLoseRowsThroughCutsAndRestarts(t *testing.T) {
	play(t, func(s *story) {
		const step = 10 * time.Second
		at, scrape := s.World.Now(), uint32(0)
		// mixed counts the scrapes in which both pods are taken, with no sign that either went unchecked.
		mixed := func(first, second *sim.Host) (count int) {
			for range 6 {
				at, scrape = at.Add(step), scrape+1
				a, b := s.claim(first, 0, 1, at), s.claim(second, 0, 2, at.Add(step/2))
				if len(a.Mixed)+len(b.Mixed) == 0 && !a.Uncounted && !b.Uncounted {
					count++
				}
				s.Empty(s.claim(s.Hosts[scrape%3], 1, scrape/3, at).Mixed)
				s.Sleep(time.Second)
			}
			s.Len(append(s.claim(first, 0, 1, at).Mixed, s.claim(second, 0, 2, at).Mixed...), 1, "one counter judges both")
			return count
		}
		s.Equal(1, mixed(s.a, s.b))
		for i, h := range s.Hosts {
			next := s.Hosts[(i+1)%3]
			s.cut(h, next)
			s.LessOrEqual(mixed(h, next), 1)
			s.heal()
			h.Kill()
			s.Converge()
			s.LessOrEqual(mixed(h, next), 1)
		}
	}, oneLargeTenant)
}

func TestRelabelledSeriesDoNotMixBeforeTheFinish(t *testing.T) {
	play(t, func(s *story) {
		for series := range 2 {
			s.Empty(s.claim(s.a, series, 1, s.World.Now()).Mixed)
			s.Empty(s.claim(s.b, 2+series, 2, s.World.Now()).Mixed)
			s.Equal(series == 0, s.claim(s.b, series, 2, s.World.Now().Add(-time.Hour)).Mixed.Has(0), "the times count only after it")
			if series == 0 {
				s.FinishUpgrade()
				s.Converge()
			}
		}
	}, oneLargeTenant, beforeTheFinish)
}
