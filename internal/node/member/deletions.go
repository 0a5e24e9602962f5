package member

import (
	"context"
	"errors"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// A purge erases a deleted tenant's rows up to 11 minutes past its own time. A node that was paused or cut off would go on
// taking later ones, which nothing erases. So it takes a row only as far ahead of the moment for which it knows the rules.

// ruleReach is how far ahead that is: the ten minutes that any row may be, and half of the purge's margin.
const ruleReach = 10*time.Minute + 30*time.Second

var errOldRules = errors.New("this node has long heard neither from control nor from two members, so the tenant may have been deleted")

// memberWord has, for each shard, the uptime at which two members were last asked for the rules, and answered.
type memberWord struct {
	mu    sync.Mutex
	asked map[extent.Range]time.Duration
}

func (w *memberWord) of(shard extent.Range) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.asked[shard]
}

func (w *memberWord) note(shard extent.Range, asked time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.asked == nil {
		w.asked = map[extent.Range]time.Duration{}
	}
	maps.DeleteFunc(w.asked, func(_ extent.Range, at time.Duration) bool { return asked-at > ruleReach })
	w.asked[shard] = max(w.asked[shard], asked)
}

// RenewRule returns once Tenant is new enough to judge a batch of one tenant's rows by: any deletion that it misses will purge them.
// If control has been silent for too long, it asks the members of one of the batch's shards. Two of those have stored any deletion.
func (v *View) RenewRule(ctx context.Context, batch *rows.Batch) error {
	if batch.Len() == 0 {
		return nil
	}
	now, _ := v.Clock.Now() // a time that is in doubt has passed, which only asks sooner
	uptime := v.rt.Uptime()
	_, newest := batch.Bounds()
	reaches := func(asked time.Duration) bool { return newest < now.Add(asked-uptime+ruleReach).UnixMilli() }
	if reaches(v.Clock.lastAsked()) {
		return nil
	}
	rec := v.Table().At(batch.Series[0].Key)
	if rec == nil || reaches(v.tenancy.members.of(rec.Keys)) { // without routes, the write fails by itself
		return nil
	}
	ctx, cancel := v.rt.WithTimeout(ctx, borrowTimeout)
	defer cancel()
	var answers atomic.Int64
	members := rec.Voters()
	_ = sched.Each(v.rt, len(members), len(members), func(i int) error {
		if v.askForTenants(ctx, v.Addr(members[i])) && answers.Add(1) == 2 {
			cancel()
		}
		return nil
	})
	if answers.Load() < 2 {
		v.Refresh()
		return errOldRules
	}
	v.tenancy.members.note(rec.Keys, uptime)
	return nil
}
