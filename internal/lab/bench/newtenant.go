package bench

import (
	"context"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

// newTenant starts a tenant at its full rate, and times how long it takes until its writes are all served promptly.
func (f *fleetRun) newTenant(ctx context.Context) error {
	const prompt, maxSeconds = time.Second, 20
	rate := f.Newcomer * f.Live
	w := f.env.workload(loadgen.Config{Series: f.Series, Lone: "newcomer"}, stepsIn(2*f.Hold, rate, f.Series))
	d, err := f.c.Driver(w)
	if err != nil {
		return err
	}
	d.Sticky, d.TenantSenders = f.Sticky, tenantSenders
	f.env.say("a new tenant sends %.0f rows a second", rate)
	stop := d.Start(ctx, loadgen.Plan{Rate: rate}, 0)
	sending := wait(ctx, f.Hold)
	if err := stop(); err != nil {
		return err
	}
	writes, troubled := requestsOf(&d.Writes), sending.from
	for from := sending.from; from.Before(sending.to); from = from.Add(time.Second) {
		second := window{from, from.Add(time.Second)}
		if s := writes.in(second); s.Failed > 0 || s.P99 > float64(prompt.Milliseconds()) {
			troubled = second.to
		}
	}
	r, all := f.report, writes.in(sending)
	r.atMost("newcomer_troubled_seconds", troubled.Sub(sending.from).Seconds(), maxSeconds)
	r.add("newcomer_saved_share", float64(all.Rows)/rate/sending.seconds())
	r.add("newcomer_failed", float64(all.Failed))
	r.add("newcomer_max_ms", all.Max)
	r.Headline = append(r.Headline, "newcomer_troubled_seconds", "newcomer_saved_share", "newcomer_failed", "newcomer_max_ms", "write_served_share")
	_, err = d.VerifySome(ctx, f.Verify)
	return err
}
