package bench

import (
	"context"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

// cutZone cuts a zone off, and watches its return for half a hold beyond convergence, in which seats still move.
// One survivor flushes in the middle of the cut, as each would every few minutes. The zone's clients come back to each of its nodes once that is ready.
func (f *fleetRun) cutZone(ctx context.Context) error {
	cut := window{from: time.Now()}
	flushed := make(chan error, 1)
	go func() {
		wait(ctx, f.Hold/2)
		flushed <- f.c.Nodes[0].Admin.Flush(ctx)
	}()
	err := f.cutOff(ctx, false, func(ctx context.Context, reconnect func() error) error {
		sheet := startTimeSheet(ctx, f.c, islandZone)
		defer sheet.stop()
		metered := sheet.meter(ctx)
		defer metered()
		if err := reconnect(); err != nil {
			return err
		}
		cut.to = time.Now()
		return f.watchReturn(ctx, cut.to, func(heal window) {
			metered()
			sheet.end(f.env, f.report, "return", heal)
		})
	})
	if err != nil {
		return err
	}
	f.phases = []phase{{"cut", cut}, {"return", window{cut.to, time.Now()}}}
	return <-flushed
}

// watchReturn asks for the status every second, from the moment that a zone is back, and calls healed at the first three copies.
// A fleet does not converge while a limping node is evicted, so with such nodes the guard's time stands for that.
func (f *fleetRun) watchReturn(ctx context.Context, back time.Time, healed func(window)) error {
	const maxSeconds = 15
	admitting, cancel := context.WithCancel(ctx)
	defer cancel()
	admitted := admit(admitting, f.c, f.d.Client, f.c.InZone(islandZone), "ready")
	var held spell
	await := func(g goal) error {
		reached := g.reached
		g.reached = func(s adminapi.AnyStatus) bool {
			if held.note(time.Now(), threeCopies.reached(s)) {
				f.env.say("  after %.1f s, three copies: %t. %s", time.Since(back).Seconds(), held.holds, s.Outlook.ThreeCopies)
			}
			return reached(s)
		}
		_, err := g.everySecond().timedIn(&f.statuses).await(ctx, f.c.Nodes[0].Admin)
		return err
	}
	if err := await(threeCopies); err != nil {
		return err
	}
	heal := window{back, time.Now()}
	f.report.atMost("three_copies_seconds", heal.seconds(), maxSeconds)
	healed(heal)
	if f.Limping > 0 {
		if err := await(threeCopies.notBefore(back.Add(maxConvergeSeconds * time.Second))); err != nil {
			return err
		}
	} else {
		if err := await(converged); err != nil {
			return err
		}
		f.report.atMost("converge_seconds", time.Since(back).Seconds(), maxConvergeSeconds)
		if _, err := admitted(); err != nil {
			return err
		}
	}
	err := await(threeCopies.notBefore(time.Now().Add(f.Hold / 2)))
	f.report.atMost("three_copies_for_good_seconds", held.since.Sub(back).Seconds(), maxSeconds)
	f.report.add("three_copies_lapses", float64(held.lapses))
	return err
}

// spell follows a state that may come and go.
type spell struct {
	holds bool
	// since is when it last began, and lapses counts the times that it has ended.
	since  time.Time
	lapses int
}

// note takes in a look at the state, and reports whether that has changed.
func (s *spell) note(now time.Time, holds bool) (changed bool) {
	if holds == s.holds {
		return false
	}
	if s.holds = holds; holds {
		s.since = now
	} else {
		s.lapses++
	}
	return true
}

// addZoneCut records the worst ten seconds of each phase, and of all together. Those of the calm show what chance alone gives.
func (r *Report) addZoneCut(t traffic, calm window, phases []phase) {
	const maxRatio = 2.5
	whole := window{phases[0].from, phases[len(phases)-1].to}
	r.addCalm(t, calm)
	for kind, rs := range t.kinds() {
		for _, p := range slices.Concat([]phase{{"calm", calm}}, phases) {
			p99, _ := rs.worst(p.window)
			r.add(p.name+"_"+kind+"_worst_p99_ms", p99)
		}
		r.addRefusals("event_"+kind, rs, whole)
		r.Headline = append(r.Headline, "event_"+kind+"_worst_p99_over_calm", "calm_"+kind+"_p99_ms", "event_"+kind+"_worst_served_share")
	}
	r.addFeltWithin(maxRatio, "event", t, whole, calm)
	writes, queries := t.writes.in(whole), t.queries.in(whole)
	r.add("refused", float64(writes.Refused+queries.Refused))
	r.add("failed", float64(writes.Failed+queries.Failed-writes.Refused-queries.Refused))
	r.Headline = append(r.Headline, "refused", "failed", "three_copies_seconds", "three_copies_for_good_seconds", "converge_seconds", "stand_ins",
		"cut_survivors_worst_cpu_over_calm", "return_survivors_worst_cpu_over_calm", "slowest_status_seconds", "calm_busy_share", "calm_rows_per_second")
	r.Timeline = t.timeline(slices.Concat([]phase{{"calm", calm}}, phases)...)
}

// addRefusals tells the requests of a window that were refused from those that failed in another way, and gives the times of the rest without them.
func (r *Report) addRefusals(prefix string, rs requests, w window) {
	all := rs.in(w)
	r.add(prefix+"_refused", float64(all.Refused))
	r.add(prefix+"_failed", float64(all.Failed-all.Refused))
	p99, _ := slices.DeleteFunc(rs.during(w), loadgen.Request.Refused).worst(w)
	r.add(prefix+"_unrefused_worst_p99_ms", p99)
	var slowest time.Duration
	for _, req := range rs.during(w) {
		if req.Refused() {
			slowest = max(slowest, req.First)
		}
	}
	r.atMost(prefix+"_slowest_refusal_seconds", slowest.Seconds(), 1)
}

// cpuAt is the CPU time that each of some nodes had used at one moment.
type cpuAt struct {
	at      time.Time
	seconds []float64
}

// cpuLog has such readings, in order.
type cpuLog []cpuAt

// startCPULog reads some nodes' CPU time until end is first called.
func startCPULog(ctx context.Context, nodes []*harness.Node) (end func() cpuLog) {
	const leastPause, pausePerNode = 200 * time.Millisecond, 2 * time.Millisecond
	var log cpuLog
	stop := inBackground(ctx, func(ctx context.Context) {
		for loadgen.Sleep(ctx, max(leastPause, time.Duration(len(nodes))*pausePerNode)) {
			now := cpuAt{at: time.Now()}
			for _, n := range nodes {
				now.seconds = append(now.seconds, harness.UsageOf(n.Pid()).CPUSeconds)
			}
			log = append(log, now)
		}
	})
	return func() cpuLog {
		stop()
		return log
	}
}

// cores returns what the nodes used on average, and what the busiest did, between the first and last readings in a window.
func (l cpuLog) cores(w window) (mean, busiest float64) {
	l = slices.DeleteFunc(slices.Clone(l), func(c cpuAt) bool { return c.at.Before(w.from) || c.at.After(w.to) })
	if len(l) < 2 {
		return 0, 0
	}
	first, last := l[0], l[len(l)-1]
	for i := range first.seconds {
		cores := (last.seconds[i] - first.seconds[i]) / last.at.Sub(first.at).Seconds()
		mean, busiest = mean+cores/float64(len(first.seconds)), max(busiest, cores)
	}
	return mean, busiest
}

// addSurvivors records the CPU of the nodes that stayed, over each phase and in its worst ten seconds.
func (r *Report) addSurvivors(log cpuLog, calm window, phases []phase) {
	const maxRatio = 1.65
	calmMean, calmBusiest := log.cores(calm)
	r.add("calm_survivors_cores_each", calmMean)
	r.add("calm_busiest_survivor_cores", calmBusiest)
	for _, p := range phases {
		var worst, worstBusiest float64
		for stretch := range p.stretches() {
			mean, busiest := log.cores(stretch)
			worst, worstBusiest = max(worst, mean), max(worstBusiest, busiest)
		}
		mean, _ := log.cores(p.window)
		r.add(p.name+"_survivors_cpu_over_calm", mean/calmMean)
		r.atMost(p.name+"_survivors_worst_cpu_over_calm", worst/calmMean, maxRatio)
		r.add(p.name+"_busiest_survivor_cores", worstBusiest)
	}
}

// addStatuses records the slowest call for a status in each phase, and in all.
func (r *Report) addStatuses(calls requests, phases []phase) {
	const maxSeconds = 3
	var slowest float64
	for _, p := range phases {
		seconds := calls.in(p.window).Max / 1000
		r.add(p.name+"_slowest_status_seconds", seconds)
		slowest = max(slowest, seconds)
	}
	r.atMost("slowest_status_seconds", slowest, maxSeconds)
}
