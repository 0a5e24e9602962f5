package sim_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/node/ingest"
)

// unrelayed lets the tenant grow until its pieces may be bundled.
func unrelayed(s *sim.Settings) {
	wide(s)
	s.Tuning.SpanShards, s.Tuning.Crowd = 0, ingest.Crowd{Shards: 4, Pieces: ingest.DefaultCrowd.Pieces}
}

// crowd writes through some routers in turn, a thousand times a second. It calls midway once the coordinators are crowded.
func (s *story) crowd(requests int, routers []*sim.Host, midway func()) []outcome {
	return s.offer(requests, time.Millisecond, func(i int) error {
		if i == requests/2 {
			midway()
		}
		return s.Write(routers[i%len(routers)], s.Scrape())
	})
}

func TestACrowdOfThinPiecesSharesWritesAndALoneSenderDoesNotWait(t *testing.T) {
	const requests = 600
	play(t, func(s *story) {
		s.split()
		shard := s.Table().Overlapping(rows.TenantRange(s.Series[0].Tenant))[1]
		var before int64
		for _, o := range s.crowd(requests, s.Hosts, func() { before = s.writesOn(shard) }) {
			s.NoError(o.err)
			s.Less(o.took, 100*time.Millisecond)
		}
		s.Sleep(2 * time.Second)
		s.Less(s.writesOn(shard)-before, int64(requests/2/8), "each zone makes about one write a tick")
		s.whole(s.Hosts...)

		for _, o := range s.offer(20, 53*time.Millisecond, func(int) error { return s.Write(s.a, s.Scrape()) }) {
			s.NoError(o.err)
			s.Less(o.took, 20*time.Millisecond)
		}
	}, unrelayed)
}

func TestBundledRequestsOutliveTheirCoordinator(t *testing.T) {
	for name, fault := range map[string]func(*sim.Host){"killed": (*sim.Host).Kill, "cut off": (*sim.Host).Isolate} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				s.split()
				victim, _, _ := s.Members()
				routers := slices.DeleteFunc(slices.Clone(s.Hosts), func(h *sim.Host) bool { return h == victim })
				for _, o := range s.crowd(400, routers, func() { fault(victim) }) {
					s.NoError(o.err)
					s.Less(o.took, time.Second)
				}
				s.whole(routers...)
			}, unrelayed)
		})
	}
}

func TestABundleThatOnlyOneMemberHasIsNotReportedAsSaved(t *testing.T) {
	const requests = 400
	play(t, func(s *story) {
		s.split()
		s.a, s.b, s.c = s.Members()
		routers := slices.DeleteFunc(slices.Clone(s.Hosts), func(h *sim.Host) bool { return h == s.b || h == s.c })
		outcomes := s.crowd(requests, routers, func() {
			s.b.Kill()
			s.c.Kill()
		})
		for _, o := range outcomes[requests/2+1:] {
			s.Error(o.err)
		}
		s.b.Start()
		s.c.Start()
	}, unrelayed)
}

func TestAPoolThatNobodyWaitsForIsNotSent(t *testing.T) {
	const tick = 40 * time.Millisecond
	play(t, func(s *story) {
		s.split()
		s.crowd(300, s.Hosts, func() {})
		s.Sleep(s.World.Now().Truncate(tick).Add(tick + time.Millisecond).Sub(s.World.Now()))
		sent := s.countTraffic("ingest.")
		s.Error(s.a.Do(func(ctx context.Context, n *node.Node) error {
			batch := rows.NewBatch(len(s.Series))
			for _, series := range s.Series {
				batch.Add(n.Table.Intern(series.Tenant, series.Labels), s.World.Now().UnixMilli(), 1, "")
			}
			ctx, hangUp := s.a.Process.WithTimeout(ctx, tick/2)
			defer hangUp()
			return n.Router.Write(ctx, batch)
		}))
		s.Sleep(time.Second)
		s.Zero(sent.calls)
	}, unrelayed)
}

// Every piece of a tenant that has split is bundled, and its requests are pooled.
func TestBundleSeeds(t *testing.T) {
	explore(t, *seedCount/5, func(s *sim.Settings) { s.Tuning.SpanShards, s.Tuning.Crowd = 0, ingest.Crowd{Shards: 2, Pieces: 1} })
}
