package bench

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

// Remote offers load to a store that is already running, and checks its answers.
type Remote struct {
	Plan     loadgen.Plan
	Queries  float64 // a second
	Duration time.Duration
	// Verify is the share of all rows to export and check at the end.
	Verify float64
	// Calm, if not zero, is the time at the start in which nothing fails. Its second half is what the rest is set against.
	Calm time.Duration
	// FailOver keeps clients away from URLs that fail a health check. Requests caught on one that gives no answer are not judged.
	FailOver bool
}

// Run sends until the plan or the duration ends. It fails on a wrong answer.
func (rm Remote) Run(ctx context.Context, env Env, d *loadgen.Driver) (*Report, error) {
	r := &Report{Name: "load"}
	sending, stop := context.WithTimeout(ctx, rm.Duration)
	defer stop()
	began := time.Now()
	asked := make(chan error, 1)
	go func() {
		var err error
		if rm.Queries > 0 {
			err = d.Ask(sending, rm.Queries)
		}
		asked <- err
	}()
	outages := &loadgen.Outages{}
	if rm.FailOver {
		outages = d.Client.FailOver(sending, time.Second)
	}
	go rm.narrate(sending, env, d)
	err := d.Send(sending, rm.Plan)
	w := window{began, time.Now()}
	stop()
	err = errors.Join(err, <-asked)

	r.add("rows", float64(d.Ledger.Rows()))
	r.add("rows_per_second", float64(d.Ledger.Rows())/w.seconds())
	r.add("next_step", float64(d.Ledger.End()))
	if rm.Plan.Rate > 0 {
		r.atLeast("ingest_saved_share", w.savedShare(d, rm.Plan.Rate), minIngestShare)
	}
	t := traffic{slices.DeleteFunc(requestsOf(&d.Writes), outages.Caught), slices.DeleteFunc(requestsOf(&d.Queries), outages.Caught)}
	r.addRequests("write", loadgen.Summarize(t.writes, nil), minServedShare)
	r.addRequests("query", loadgen.Summarize(t.queries, nil), minServedShare)
	if rm.FailOver {
		r.add("unreachable_urls", float64(outages.URLs()))
		r.add("requests_caught_on_them", float64(len(d.Writes.All())+len(d.Queries.All())-len(t.writes)-len(t.queries)))
	}
	r.addFailures(d)
	r.addTimeline(t, w, rm.Calm)
	if err != nil || rm.Verify == 0 {
		return r, err
	}
	rows, err := verifyRemote(ctx, env, d, rm.Verify)
	r.add("verified_rows", float64(rows))
	return r, err
}

// addTimeline records each second of a run and, if it began with a calm, the worst ten seconds after that.
func (r *Report) addTimeline(t traffic, whole window, calmFor time.Duration) {
	calm := window{whole.from.Add(calmFor / 2), whole.from.Add(calmFor)}
	if calmFor == 0 || !calm.to.Before(whole.to) {
		r.Timeline = t.timeline(phase{"", whole})
		return
	}
	event := window{calm.to, whole.to}
	r.addCalm(t, calm)
	r.addFelt("event", t, event, calm)
	r.Timeline = t.timeline(phase{"calm", calm}, phase{"event", event})
}

// verifyRemote checks a share of a driver's rows, and waits for a store that refuses to export them.
func verifyRemote(ctx context.Context, env Env, d *loadgen.Driver, share float64) (rows int64, err error) {
	env.say("checking rows")
	var wrong error
	err = harness.Await(ctx, "whole exports", time.Second, func(ctx context.Context) (err error) {
		rows, err = d.VerifySome(ctx, share)
		if err != nil && !loadgen.IsWrong(err) {
			env.say("%v", err)
			return err
		}
		wrong = err
		return nil
	})
	return rows, errors.Join(err, wrong)
}

// narrate reports progress until ctx ends.
func (rm Remote) narrate(ctx context.Context, env Env, d *loadgen.Driver) {
	const every = 10 * time.Second
	for w := wait(ctx, every); ctx.Err() == nil; w = wait(ctx, every) {
		writes, queries := d.Writes.Summarize(w.sawEnd), d.Queries.Summarize(w.sawEnd)
		env.say("%.0f rows/s; writes: %d of %d failed, p99 %.1f ms; queries: %d of %d failed, p99 %.1f ms %s",
			float64(writes.Rows)/w.seconds(), writes.Failed, writes.Requests, writes.P99,
			queries.Failed, queries.Requests, queries.P99, cmp.Or(writes.FirstError, queries.FirstError))
	}
}

// addFailures records, for each URL that failed a request, how many it got and failed.
func (r *Report) addFailures(d *loadgen.Driver) {
	requests, failed := map[string]int{}, map[string]int{}
	for _, req := range slices.Concat(d.Writes.All(), d.Queries.All()) {
		requests[req.URL]++
		if req.Err != nil {
			failed[req.URL]++
		}
	}
	for _, url := range slices.Sorted(maps.Keys(failed)) {
		r.add("requests_via_"+url, float64(requests[url]))
		r.add("failed_via_"+url, float64(failed[url]))
	}
}
