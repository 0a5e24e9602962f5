package query

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/node/query/pushdown"
	"github.com/corvane-telemetry/stemma/internal/node/query/scan"
)

// A rule's window moves at each evaluation, so its result is of no use to the next. A long one is therefore cut into fixed
// chunks of time. Their summaries are cached like the steps of any plan, and only the two ends are read again.

const (
	// A plan whose rows cannot be summarized is not tried again for unsummarizedFor. A node remembers maxUnsummarized of those.
	unsummarizedFor, maxUnsummarized = time.Hour, 4096
)

// fromSummaries fills the table, and reports false if the plan must be evaluated from its rows after all.
func (ru *rollup) fromSummaries(ctx context.Context) (gaps Gaps, done bool, _ error) {
	parts := ru.plan.Summaries()
	if len(parts) == 0 || ru.req.NoCache {
		return Gaps{}, false, nil
	}
	key := ru.key()
	if until, _ := ru.unsummarized.Get(key); ru.rt.Uptime() < until {
		return Gaps{}, false, nil
	}
	ctx = AsOneRead(ctx)
	var (
		mu     sync.Mutex
		held   scan.Cost
		tables []*pushdown.Accumulator
	)
	req := ru.req
	req.Charge = func(cost scan.Cost) error {
		mu.Lock()
		held.Add(cost)
		large := held.Points*pushdown.AggregateBytes > ru.results.MaxBytes/2
		mu.Unlock()
		if ru.req.charge(scan.Cost{Bytes: cost.Bytes}) != nil || large {
			return pushdown.ErrDeclined
		}
		return nil
	}
	defer func() { _ = ru.req.charge(scan.Cost{Bytes: -held.Bytes}) }()
	for _, plan := range parts {
		req.NoCache = plan.Steps == 1
		table, more, err := ru.Rollup(ctx, req, plan)
		if errors.Is(err, pushdown.ErrDeclined) {
			ru.unsummarized.Put(key, ru.rt.Uptime()+unsummarizedFor, 1)
			return Gaps{}, false, nil
		}
		if gaps.Merge(more); err != nil {
			return gaps, true, err
		}
		tables = append(tables, table)
	}
	series, err := ru.table.AddSummaries(tables)
	if err != nil {
		ru.table = pushdown.NewAccumulator(ru.plan)
		return Gaps{}, false, nil
	}
	return gaps, true, cmp.Or(ru.req.charge(scan.Cost{Series: series}), ru.chargeGrowth())
}
