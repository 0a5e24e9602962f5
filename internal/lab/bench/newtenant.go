package bench

import (
	"context"
	"errors"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

// newTenant starts a tenant at its full rate, and times how long it takes until its requests are all served promptly.
func (f *fleetRun) newTenant(ctx context.Context) error {
	const maxSeconds = 20
	rate := f.Newcomer * f.Live
	w := f.env.workload(loadgen.Config{Series: f.Series, Lone: "newcomer"}, stepsIn(2*f.Hold, rate, f.Series))
	d, err := f.c.Driver(w)
	if err != nil {
		return err
	}
	d.Sticky, d.TenantSenders = f.Sticky, tenantSenders
	f.env.say("a new tenant sends %.0f rows a second", rate)
	stop := d.Start(ctx, loadgen.Plan{Rate: rate}, f.Newcomer*f.Queries)
	sending := wait(ctx, f.Hold)
	if err := stop(); err != nil {
		return err
	}
	writes, queries := requestsOf(&d.Writes), requestsOf(&d.Queries)
	f.narrateRequests(writes, queries, sending)
	r, all := f.report, writes.in(sending)
	r.atMost("newcomer_troubled_seconds", troubledFor(writes, sending), maxSeconds)
	r.add("newcomer_query_troubled_seconds", troubledFor(queries, sending))
	r.add("newcomer_query_failed", float64(queries.in(sending).Failed))
	r.add("newcomer_saved_share", float64(all.Rows)/rate/sending.seconds())
	r.add("newcomer_failed", float64(all.Failed))
	r.add("newcomer_max_ms", all.Max)
	r.Headline = append(r.Headline, "newcomer_troubled_seconds", "newcomer_saved_share", "newcomer_failed", "newcomer_max_ms", "write_served_share")
	_, err = d.VerifySome(ctx, f.Verify)
	return err
}

// fullStart times the same for a new cluster, all of whose tenants have begun at their full rates.
func (f *fleetRun) fullStart(ctx context.Context) error {
	sending := wait(ctx, f.Hold)
	writes, queries := requestsOf(&f.d.Writes), requestsOf(&f.d.Queries)
	if len(writes) == 0 {
		return errors.New("no write has ended")
	}
	sending.from = writes[0].Due
	f.narrateRequests(writes, queries, sending)
	f.report.add("write_troubled_seconds", troubledFor(writes, sending))
	f.report.add("query_troubled_seconds", troubledFor(queries, sending))
	f.report.Headline = []string{"write_troubled_seconds", "query_troubled_seconds", "ingest_saved_share", "write_served_share", "query_served_share"}
	return nil
}

func (f *fleetRun) narrateRequests(writes, queries requests, sending window) {
	const step = 5 * time.Second
	for from := sending.from; from.Add(step).Before(sending.to); from = from.Add(step) {
		w, q := writes.in(window{from, from.Add(step)}), queries.in(window{from, from.Add(step)})
		f.env.say("  from %v: %d of %d writes failed, p99 %.0f ms; %d of %d queries failed, p99 %.0f ms %.150s",
			from.Sub(sending.from), w.Failed, w.Requests, w.P99, q.Failed, q.Requests, q.P99, q.FirstError)
	}
}

// troubledFor returns the seconds until the end of the last one in which a request failed, or their p99 was over a second.
func troubledFor(all requests, w window) float64 {
	const prompt = time.Second
	troubled := w.from
	for from := w.from; from.Before(w.to); from = from.Add(time.Second) {
		second := window{from, from.Add(time.Second)}
		if s := all.in(second); s.Failed > 0 || s.P99 > float64(prompt.Milliseconds()) {
			troubled = second.to
		}
	}
	return troubled.Sub(w.from).Seconds()
}
