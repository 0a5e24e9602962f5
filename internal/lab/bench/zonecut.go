package bench

import (
	"context"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

// cutZone cuts a zone off, and watches its return for half a hold beyond convergence, in which seats still move.
// One survivor flushes in the middle of the cut, as each would every few minutes. The zone's clients come back to each of its nodes once that is ready.
func (f *fleetRun) cutZone(ctx context.Context) error {
	const maxSeconds = 15
	cut := window{from: time.Now()}
	flushed := make(chan error, 1)
	go func() {
		wait(ctx, f.Hold/2)
		flushed <- f.c.Nodes[0].Admin.Flush(ctx)
	}()
	err := f.cutOff(ctx, false, func(ctx context.Context, reconnect func() error) error {
		sheet := startTimeSheet(ctx, f.c, islandZone)
		defer sheet.stop()
		if err := reconnect(); err != nil {
			return err
		}
		cut.to = time.Now()
		admitted := admit(ctx, f.c, f.d.Client, f.c.InZone(islandZone), "ready")
		if _, err := threeCopies.everySecond().seenBy(sheet.note).timedIn(&f.statuses).await(ctx, f.c.Nodes[0].Admin); err != nil {
			return err
		}
		heal := window{cut.to, time.Now()}
		f.report.atMost("three_copies_seconds", heal.seconds(), maxSeconds)
		sheet.end(f.env, f.report, "return", heal)
		if _, err := converged.everySecond().timedIn(&f.statuses).await(ctx, f.c.Nodes[0].Admin); err != nil {
			return err
		}
		f.report.atMost("converge_seconds", time.Since(cut.to).Seconds(), maxConvergeSeconds)
		_, err := admitted()
		return err
	})
	if err != nil {
		return err
	}
	f.phases = []phase{{"cut", cut}, {"return", window{cut.to, wait(ctx, f.Hold/2).to}}}
	return <-flushed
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
	r.Headline = append(r.Headline, "refused", "failed", "three_copies_seconds", "converge_seconds", "stand_ins",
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
