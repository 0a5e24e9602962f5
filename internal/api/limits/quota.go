package limits

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"time"

	"github.com/corvane-telemetry/stemma/internal/node/ingest"
	"github.com/corvane-telemetry/stemma/internal/node/quota"
)

// ActiveFor is how long a series counts as active after its last row.
const ActiveFor = quota.ActiveFor

// Quota is one request's view of its tenant. The zero Quota allows everything.
type Quota struct {
	quota.Limits
	// Confined says that the client may not learn of all the tenant's metrics.
	Confined bool
	tenant   string
	registry *Registry
	standing quota.Standing
	now      time.Time
	counters *quota.Client
	// own is set if the rate is that of the limits file, which each node counts for itself.
	own *quota.Bucket
}

// request returns one for the limits that the tenant's counter enforces, and whether there are any.
func (q Quota) request(rows int) (quota.Request, bool) {
	req := quota.Request{Tenant: q.tenant, SeriesPerMetric: q.SeriesPerMetric}
	if q.CountsSeries() {
		req.ActiveSeries = cmp.Or(q.ActiveSeries, math.MaxUint32)
	}
	if q.own == nil && q.RowsPerSecond != 0 {
		req.RowsPerSecond, req.BurstRows, req.Rows = q.RowsPerSecond, q.BurstRows, rows
	}
	return req, q.counters != nil && (req.ActiveSeries != 0 || req.RowsPerSecond != 0 || q.MayMerge())
}

// Wait returns how long the tenant is known to have no rows left.
func (q Quota) Wait() time.Duration {
	if q.own != nil {
		return q.own.Take(q.now, q.RowsPerSecond, q.BurstRows, 0)
	}
	if req, ok := q.request(0); ok && req.RowsPerSecond != 0 {
		return q.counters.Wait(&req)
	}
	return 0
}

// Admit counts a write's rows against the tenant's rate, and its series, from quota.AppendSeries, against its active ones.
// It also asks which of the claims, from quota.AppendClaim, would mix two series.
func (q Quota) Admit(ctx context.Context, rows int, series, claims []byte) quota.Verdict {
	if q.own != nil {
		if wait := q.own.Take(q.now, q.RowsPerSecond, q.BurstRows, rows); wait > 0 {
			return quota.Verdict{OverRate: true, Wait: wait}
		}
	}
	req, ok := q.request(rows)
	if req.Bytes, req.Claims = series, claims; !ok || req.Rows == 0 && len(series)+len(claims) == 0 {
		return quota.Verdict{}
	}
	defer ingest.Pause(ctx)() // the counter may need the tenant's only turn
	verdict := q.counters.Ask(ctx, req)
	if len(verdict.Refused) > 0 {
		verdict = q.review(ctx, req, verdict)
	}
	if q.Confined {
		verdict.Top = nil
	}
	return verdict
}

// review lets a refusal stand only by a limit that is confirmed, since senders drop such rows.
func (q Quota) review(ctx context.Context, req quota.Request, refusal quota.Verdict) quota.Verdict {
	req.Repeated = true // its rows are counted
	if !q.registry.Confirm(ctx) {
		return q.counters.Overrule(ctx, req)
	}
	latest, refusedBy := q.registry.Of(q.tenant), req
	req.ActiveSeries, req.SeriesPerMetric = cmp.Or(latest.ActiveSeries, math.MaxUint32), latest.SeriesPerMetric
	if req.ActiveSeries > refusedBy.ActiveSeries || req.SeriesPerMetric != refusedBy.SeriesPerMetric {
		return q.counters.Ask(ctx, req)
	}
	return refusal
}

// ConfirmRelabelling reports whether no command has changed the relabelling. A command overrides the file too.
func (q Quota) ConfirmRelabelling(ctx context.Context) bool {
	defer ingest.Pause(ctx)()
	return q.registry.Confirm(ctx) && q.Same(&q.registry.of(q.tenant).Relabelling)
}

// Unread reports whether the node knows nothing of the limits that commands have set.
func (q Quota) Unread() bool { return q.standing == quota.Unread }

// MayBeOld reports whether the node's last look for changes of the limits has failed.
func (q Quota) MayBeOld() bool { return q.standing != quota.Confirmed }

// ReturnRows gives back rows that could not be saved, so that the tenant does not pay for retries that the cluster caused.
func (q Quota) ReturnRows(ctx context.Context, rows int) {
	if q.own != nil {
		q.own.Return(rows)
	} else if req, ok := q.request(-rows); ok && req.Rows != 0 {
		req.ActiveSeries = 0
		q.counters.Ask(ctx, req)
	}
}

// Active returns the number of active series and the metrics with the most, largest first.
// The number is nil if the tenant has no limit on them, or if they cannot be counted.
func (q Quota) Active(ctx context.Context) (series *int, top []quota.MetricCount) {
	if !q.CountsSeries() || q.counters == nil {
		return nil, nil
	}
	v := q.counters.Ask(ctx, quota.Request{Tenant: q.tenant, ActiveSeries: cmp.Or(q.ActiveSeries, math.MaxUint32), Describe: true})
	if v.Uncounted {
		return nil, nil
	}
	return &v.Active, v.Top
}

// DescribeRate names the limit on rows for a refusal.
func (q Quota) DescribeRate() string {
	if q.own != nil {
		return fmt.Sprintf("rows_per_second=%d on this node", q.RowsPerSecond)
	}
	return fmt.Sprintf("rows_per_second=%d across the cluster", q.RowsPerSecond)
}
