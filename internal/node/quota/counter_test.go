package quota_test

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/rows/rowstest"
	"github.com/corvane-telemetry/stemma/internal/node/quota"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// clock follows the time of a synctest bubble.
type clock struct {
	sched.Runtime
	start time.Time
}

func (c clock) Uptime() time.Duration { return time.Since(c.start) }

// site is a store, two counters and a client, for one tenant.
type site struct {
	t        testing.TB
	limit    uint32
	clock    clock
	client   *quota.Client
	counters map[quorum.NodeID]*quota.Counter

	mu         sync.Mutex
	saved      map[*rows.Series]time.Time
	unreadable error
	// readTime is how long a reading takes after it has found its series.
	readTime time.Duration
}

func newSite(t testing.TB, limit uint32) *site {
	s := &site{t: t, limit: limit, clock: clock{sched.Real, time.Now()}, counters: map[quorum.NodeID]*quota.Counter{}, saved: map[*rows.Series]time.Time{}}
	s.start("a", 1<<30)
	s.start("b", 1<<30)
	s.client = &quota.Client{
		Runtime: s.clock, Counters: func(string) []quorum.NodeID { return []quorum.NodeID{"a", "b"} },
		Call: func(ctx context.Context, n quorum.NodeID, req *quota.Request) (*quota.Verdict, error) {
			if s.counters[n] == nil {
				return nil, errors.New("down")
			}
			return s.counters[n].Judge(ctx, req)
		},
	}
	return s
}

func (s *site) start(n quorum.NodeID, memoryBytes int64) {
	s.counters[n] = quota.NewCounter(s.t.Context(), s.clock, func(ctx context.Context, _ string, each func(*rows.Series) error) error {
		defer sched.Sleep(ctx, s.clock, s.readTime)
		s.mu.Lock()
		defer s.mu.Unlock()
		err := s.unreadable
		for series, at := range s.saved {
			if err == nil && time.Since(at) < quota.ActiveFor {
				err = each(series)
			}
		}
		return err
	}, memoryBytes)
}

func (s *site) request(series []*rows.Series) quota.Request {
	req := quota.Request{Tenant: "acme", ActiveSeries: s.limit}
	for _, one := range series {
		req.Bytes = quota.AppendSeries(req.Bytes, one.Key)
	}
	return req
}

// write saves the series that are admitted, and counts them.
func (s *site) write(series []*rows.Series) (admitted int) {
	time.Sleep(time.Millisecond)
	verdict := s.client.Ask(s.t.Context(), s.request(series))
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, one := range series {
		if !slices.Contains(verdict.Refused, i) {
			s.saved[one] = time.Now()
		}
	}
	return len(series) - len(verdict.Refused)
}

func many(metric string, count int) (series []*rows.Series) {
	for i := range count {
		series = append(series, rows.NewSeries("acme", rowstest.Labels(metric, "i", fmt.Sprint(i))))
	}
	return series
}

func TestAnIdleSeriesMakesRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, 2)
		require.Equal(t, 1, s.write(many("idle", 1)))
		for range quota.ActiveFor / time.Minute {
			require.Equal(t, 1, s.write(many("busy", 1)))
			require.Zero(t, s.write(many("new", 1)))
			time.Sleep(time.Minute + time.Second)
			s.counters["a"].Sweep()
		}
		require.Equal(t, 1, s.write(many("new", 2)))
	})
}

func TestARestartedCounterKnowsTheEstablishedSeries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, 100)
		require.Equal(t, 50, s.write(many("steady", 50)))
		s.start("a", 1<<30)
		require.Equal(t, 50, s.write(many("flood", 1000)))
		require.Equal(t, 50, s.write(many("steady", 50)))

		s.limit = 10
		s.start("a", 1<<30)
		require.Zero(t, s.write(many("more", 1000)))
		require.Equal(t, 50, s.write(many("steady", 50)), "a lower limit refuses only new series")
	})
}

func TestACounterThatWasAwayLearnsWhatOthersAdmitted(t *testing.T) {
	for _, away := range [][]quorum.NodeID{{"a"}, {"a", "b"}} {
		synctest.Test(t, func(t *testing.T) {
			s := newSite(t, 100)
			require.Equal(t, 2, s.write(many("steady", 2)))
			a := s.counters["a"]
			for _, n := range away {
				delete(s.counters, n)
			}
			require.Equal(t, 48, s.write(many("meanwhile", 48)))
			s.counters["a"] = a
			require.Equal(t, 50, s.write(many("flood", 90)))
			require.Equal(t, 48, s.write(many("meanwhile", 48)))
		})
	}
}

func TestSeriesThatCannotBeCountedAreAdmitted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, 10)
		s.unreadable = errors.New("no quorum")
		require.Equal(t, 100, s.write(many("first", 100)))
		synctest.Wait()
		s.unreadable = nil
		time.Sleep(2 * time.Second)
		s.write(many("first", 101)) // its new series sets off a reading
		synctest.Wait()
		require.Zero(t, s.write(many("second", 100)))

		s.start("a", 1000)
		require.Equal(t, 100, s.write(many("third", 100)), "the counter has no memory")
	})
}

func TestSeriesThatWereSavedWhileThereWasNoLimitAreEstablished(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, 10)
		require.Equal(t, 10, s.write(many("first", 20)))
		time.Sleep(time.Second)
		s.mu.Lock()
		for _, series := range many("unlimited", 10) {
			s.saved[series] = time.Now()
		}
		s.mu.Unlock()
		s.counters["a"].LimitsChanged()
		require.Equal(t, 10, s.write(many("unlimited", 10)))
		require.Zero(t, s.write(many("new", 10)))
	})
}

func TestACounterCatchesUpThoughItsReadingsOutlastEveryWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, 100)
		s.readTime = 10 * time.Second
		for i := range 5 {
			require.Equal(t, 10, s.write(many(fmt.Sprint("early", i), 10)))
		}
		require.Equal(t, 50, s.write(many("flood", 1000)))
		require.Equal(t, 10, s.write(many("early1", 10)))
	})
}

func TestARateIsSharedByAllClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		counter := newSite(t, 0).counters["a"]
		clients, admitted := []*quota.Client{counter.Direct(), counter.Direct(), counter.Direct()}, 0
		req := quota.Request{Tenant: "acme", RowsPerSecond: 100, BurstRows: 100, Rows: 10}
		for i := range 1000 {
			if !clients[i%3].Ask(t.Context(), req).OverRate {
				admitted += req.Rows
			}
			time.Sleep(10 * time.Millisecond)
		}
		require.InDelta(t, 1100, admitted, 10)
	})
}

// BenchmarkJudge asks about 2,000 of a million established series at a time.
func BenchmarkJudge(b *testing.B) {
	const total, each = 1_000_000, 2000
	s := newSite(b, 2*total)
	var requests []quota.Request
	for series := range slices.Chunk(many("up", total), each) {
		requests = append(requests, s.request(series))
	}
	live := func() float64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return float64(m.HeapAlloc)
	}
	before := live()
	for _, req := range requests {
		s.client.Ask(b.Context(), req)
	}
	held := live() - before
	for i := 0; b.Loop(); i++ {
		s.client.Ask(b.Context(), requests[i%len(requests)])
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*each), "ns/series")
	b.ReportMetric(held/total, "B/series")
}

func TestTheSeriesOfAlertsCountOnlyIfAClientSendsThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, 4)
		for _, fromRule := range slices.Concat(many("ALERTS", 9)[2:], many("ALERTS_FOR_STATE", 9)) {
			s.saved[fromRule] = time.Now()
		}
		require.Equal(t, 2, s.write(many("ALERTS", 2)))
		require.Equal(t, 2, s.write(many("up", 3)))
		require.Zero(t, s.write(many("ALERTS", 10)[9:]))

		s.start("a", 1<<30)
		s.limit = 2
		require.Equal(t, 2, s.write(many("ALERTS", 2)), "an established series has lost its place")
	})
}
