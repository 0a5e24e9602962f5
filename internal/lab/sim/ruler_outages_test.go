package sim_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
)

// queued is a story with a sender of real rows, one a second. It keeps those that are refused, backs off, and replays them in a drawn order.
type queued struct {
	*queried
	random *rand.Rand
	// backlog has the times of the rows that it has yet to deliver, and refusals counts its failed writes.
	backlog  []int64
	refusals int
	// order puts first the rows that it sends next, and burst is how many those are each second.
	order func([]int64)
	burst int
}

const (
	queuedGroups = 6
	queuedSum    = "sum(count_over_time(sent[2m])) or vector(0)"
)

func playQueued(t *testing.T, tell func(*queued)) {
	t.Helper()
	playLong(t, func(s *story) {
		tellQueried(s, func(q *queried) {
			u := &queued{queried: q, random: rand.New(rand.NewPCG(q.a.Process.Uint64(), 0)), order: slices.Sort[[]int64], burst: 4}
			stopped := false
			awaitSender := q.Go(func() { u.send(&stopped) })
			q.Sleep(40 * time.Second)
			for i := range queuedGroups {
				u.loadGroups(i, 0)
			}
			q.Sleep(20 * time.Second)
			tell(u)
			for len(u.backlog) > 1 {
				q.Sleep(time.Second)
			}
			q.Sleep(90 * time.Second)
			for i := range queuedGroups {
				values := q.valuesOf(fmt.Sprintf(`total{of="%d"}`, i))
				q.WithinDuration(q.World.Now(), time.UnixMilli(values[len(values)-1].T), 30*time.Second, "a group has not resumed")
				q.missingOf(values, 10*time.Second, 15*time.Second)
			}
			q.isPrometheuss("total", queuedSum)
			q.Empty(q.notices, "an alert has fired falsely")
			stopped = true
			awaitSender()
		})
	}, patientControl)
}

// loadGroups loads one that records, and one that only alerts. Their offset covers the time in which an outage is noticed.
func (u *queued) loadGroups(i, revision int) {
	u.load(`{name: records%d, interval: 10s, query_offset: 15s, limit: %d, rules: [{record: total, expr: '%s', labels: {of: %[1]d}}]}`, i, 10+revision, queuedSum)
	u.load(`{name: alerts%d, interval: 10s, query_offset: 15s, limit: %d, rules: [{alert: Gone, expr: 'absent_over_time(sent[10s])'}]}`, i, 10+revision)
}

func (u *queued) send(stopped *bool) {
	next, pause := u.World.Now().Truncate(time.Second), time.Second
	for ; !*stopped; u.Sleep(pause) {
		for ; !next.After(u.World.Now()); next = next.Add(time.Second) {
			u.backlog = append(u.backlog, next.UnixMilli())
		}
		u.order(u.backlog)
		var samples promql.Vector
		for _, at := range u.backlog[:min(u.burst, len(u.backlog))] {
			samples = append(samples, promql.Sample{Metric: labels.FromStrings(rows.MetricName, "sent"), T: at, F: 1})
		}
		if i := slices.IndexFunc(u.Hosts, (*sim.Host).Serving); i >= 0 && u.Send(u.Hosts[i], samples) == nil {
			u.backlog, pause = u.backlog[len(samples):], time.Second
		} else {
			u.refusals, pause = u.refusals+1, min(pause*3/2, 30*time.Second)
		}
	}
}

func newestFirst(times []int64) {
	slices.Sort(times)
	slices.Reverse(times)
}

// through runs an outage and its replay, in which slots may be missed.
func (u *queued) through(outage func()) {
	began := u.World.Now()
	outage()
	for len(u.backlog) > 1 {
		u.Sleep(time.Second)
	}
	u.faults.AddOutage(began, u.World.Now())
}

func (u *queued) failDisks(length time.Duration, faults simdisk.Faults, hosts ...*sim.Host) {
	for _, h := range hosts {
		h.Disk.SetFaults(faults)
	}
	u.Sleep(length)
	for _, h := range hosts {
		h.Disk.SetFaults(simdisk.Faults{})
	}
}

// outages are the ways in which a tenant's sender comes to have a backlog.
var outages = []struct {
	name   string
	befall func(u *queued, length time.Duration)
}{
	{"two slow disks", func(u *queued, length time.Duration) {
		u.failDisks(length, simdisk.Faults{SyncDelay: 4 * time.Second}, u.b, u.c)
	}},
	{"a node that returns after a hung disk", func(u *queued, length time.Duration) {
		u.kill(u.c)
		u.Sleep(15 * time.Second)
		u.failDisks(length, simdisk.Faults{Hung: true}, u.b)
		u.c.AwaitServing()
	}},
	{"writes that only their router knows to fail", func(u *queued, length time.Duration) {
		for _, h := range u.Hosts {
			u.drop(calls(h, "ingest."))
		}
		u.Sleep(length)
		u.heal()
	}},
	{"two nodes", func(u *queued, length time.Duration) { u.down(length, u.b, u.c) }},
	{"groups that change as all nodes return", func(u *queued, length time.Duration) {
		u.down(length, u.Hosts...)
		u.Await("a write is saved", func() bool { return u.Write(u.a, u.Scrape()) == nil })
		for i := range queuedGroups {
			u.loadGroups(i, 1+u.random.IntN(1000))
		}
		u.load(`{name: new%d, interval: 5s, query_offset: 15s, rules: [{alert: Gone, expr: 'absent_over_time(sent[10s])'}]}`, u.random.Int())
	}},
}

func TestRulesWaitForASenderThatQueuesAndBacksOff(t *testing.T) {
	for _, outage := range outages {
		t.Run(outage.name, func(t *testing.T) {
			playQueued(t, func(u *queued) { u.through(func() { outage.befall(u, 50*time.Second) }) })
		})
	}
}

func TestRulesStayRightThroughDrawnOutagesAndReplays(t *testing.T) {
	playQueued(t, func(u *queued) {
		shuffled := func(times []int64) {
			u.random.Shuffle(len(times), func(i, j int) { times[i], times[j] = times[j], times[i] })
		}
		for range 3 {
			u.order, u.burst = []func([]int64){slices.Sort[[]int64], newestFirst, shuffled}[u.random.IntN(3)], 2+u.random.IntN(4)
			u.through(func() {
				outages[u.random.IntN(len(outages))].befall(u, time.Duration(15+u.random.IntN(60))*time.Second)
			})
			u.Sleep(time.Duration(u.random.IntN(90)) * time.Second)
		}
	})
}

func TestABacklogBehindLiveRowsProlongsTheWait(t *testing.T) {
	playQueued(t, func(u *queued) {
		u.order, u.burst = newestFirst, 2
		u.through(func() { u.down(100*time.Second, u.b, u.c) })
	})
}

func TestAnAlertInAGroupOfItsOwnWaitsForAReplay(t *testing.T) {
	playQueued(t, func(u *queued) {
		u.burst = 2
		u.through(func() { u.down(2*time.Minute, u.Hosts...) })
	})
}

// moveAllSeats drains the first three nodes together.
func (u *queued) moveAllSeats() {
	old := slices.Clone(u.Hosts)
	for range old {
		u.AddHost().AwaitServing()
	}
	for _, h := range old {
		u.NoError(u.Drain(h.ID, false))
	}
	u.Await("the groups have moved", func() bool {
		node := u.stateOf("records0").Node
		return node != "" && !slices.Contains(old, u.Host(node))
	})
}

func TestMovingAllSeatsIsNoOutage(t *testing.T) {
	playQueued(t, func(u *queued) {
		for i := range 60 { // so that some are due at each step of the moves
			u.load(`{name: many%d, interval: 15s, rules: [{record: many, expr: vector(1), labels: {of: %[1]d}}]}`, i)
		}
		u.Sleep(takeover)
		u.moveAllSeats()
		u.Sleep(time.Minute)
		u.Zero(u.refusals)
		for i := range 60 {
			u.oneAtEverySlot(fmt.Sprintf(`many{of="%d"}`, i), 15*time.Second)
		}
	})
}

func TestAWaitOutlastsAMoveOfAllSeats(t *testing.T) {
	playQueued(t, func(u *queued) {
		u.burst = 2
		u.through(func() {
			u.failDisks(100*time.Second, simdisk.Faults{SyncDelay: 4 * time.Second}, u.b, u.c)
			u.Sleep(10 * time.Second)
			u.moveAllSeats()
		})
	})
}

func (q *queried) noneIsShort() {
	for _, v := range q.valuesOf("seen") {
		q.InDelta(10, v.F, 0, "a recording is short")
	}
}

func TestAWaitOutlastsARestartBesideARuleWithNoSelector(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.gauge("up", 1)
		q.load(`{name: g, interval: 5s, rules: [{record: seen, expr: 'sum(count_over_time(up[10s])) or vector(0)'}, {alert: Watchdog, expr: vector(1)}]}`)
		q.silenceInAnOutage()
		q.Sleep(12 * time.Second)
		q.down(0, q.Hosts...)
		q.Sleep(27 * time.Second)
		q.delivered = q.World.Now
		q.Sleep(time.Minute)
		q.noneIsShort()
	})
}

// A rule records the first 64 metrics, so only the last shows the replay.
func TestEveryMetricOfASelectorIsWatched(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.gauge(`up{job="j"}`, 1)
		rules := ""
		for i := range 64 {
			rules += fmt.Sprintf(`{record: m%d, expr: vector(0), labels: {job: j, of: "%[1]d"}}, `, i)
		}
		q.load(`{name: others, interval: 10s, rules: [%s]}`, rules)
		q.load(`{name: g, interval: 5s, rules: [{record: seen, expr: 'sum(sum_over_time({job="j"}[10s])) or vector(0)'}]}`)
		q.silenceInAnOutage()
		q.Sleep(q.replayAt(1.4) + time.Minute)
		q.noneIsShort()
	})
}

func TestAGroupThatIsReadLateStillWaitsForAReplay(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.gauge("up", 1)
		q.load(seenGroup)
		q.Sleep(20 * time.Second)
		for _, h := range q.Hosts {
			q.drop(calls(h, "query."))
		}
		stopped := q.World.Now()
		q.delivered = func() time.Time { return stopped }
		q.down(time.Minute, q.Hosts...)
		takes := q.replayAt(1.25)
		q.Sleep(70 * time.Second)
		q.heal()
		q.Sleep(takes)
		q.noneIsShort()
	})
}
