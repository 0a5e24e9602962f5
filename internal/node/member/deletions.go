package member

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/calendar"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// A purge erases a deleted tenant's rows up to 11 minutes past its own time. A node that was paused or cut off would go on
// taking later ones, which nothing erases. So it takes a row only as far ahead of the moment for which it knows the policies.

// policyReach is how far ahead that is: the ten minutes that any row may be, and half of the purge's margin.
const policyReach = 10*time.Minute + 30*time.Second

// DeletionLease is how long a node goes on saying that a tenant is deleted, from the moment for which it knows that.
// A command that ends a deletion, or sets a retention, outwaits it.
const DeletionLease = 2 * time.Second

var errOldPolicies = errors.New("this node has heard neither from control nor from two members, so the tenant may have been deleted, brought back or given a longer retention")

// tellShardPolicies asks a member for the tenants' policies, and for the records of a shard, that are newer than the asker's.
var tellShardPolicies = rpc.NewMethod[policyQuestion, policyAnswer]("member.tenants.shard")

type policyQuestion struct {
	Shard    quorum.Ref      `cbor:"1,keyasint"`
	Tenants  quorum.Epoch    `cbor:"2,keyasint"`
	Ancestry tenant.Ancestry `cbor:"3,keyasint,omitzero"`
}

type policyAnswer struct {
	Tenants *tenant.News     `cbor:"1,keyasint,omitempty"`
	Later   []*quorum.Record `cbor:"2,keyasint,omitempty"`
	Lines   calendar.Lines   `cbor:"3,keyasint,omitzero"`
}

// memberWord has, for each shard, the uptime at which two members were last asked for the policies, and answered.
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
	maps.DeleteFunc(w.asked, func(_ extent.Range, at time.Duration) bool { return asked-at > policyReach })
	w.asked[shard] = max(w.asked[shard], asked)
}

// RenewPolicy returns once Tenant is new enough to judge a batch of one tenant's rows by: any deletion that it misses will purge them.
func (v *View) RenewPolicy(ctx context.Context, batch *rows.Batch) error {
	if batch.Len() == 0 {
		return nil
	}
	now, _ := v.Clock.Now() // a time that is in doubt has passed, which only asks sooner
	_, newest := batch.Bounds()
	return v.renewPolicies(ctx, batch.Series[0].Key, func(age time.Duration) bool { return newest < now.Add(policyReach-age).UnixMilli() })
}

// RenewDeletion returns once Tenant is new enough to refuse a tenant's rows for good: it has any undo, reopening or longer retention that has succeeded.
func (v *View) RenewDeletion(ctx context.Context, name string) error {
	return v.renewPolicies(ctx, rows.TenantRange(name).First, func(age time.Duration) bool { return age < DeletionLease })
}

// renewPolicies asks the members of a key's shard for the policies, unless the last word from them or from control is recent.
// Two of those have stored any change to the policy of the key's tenant.
func (v *View) renewPolicies(ctx context.Context, key extent.Key, recent func(age time.Duration) bool) error {
	uptime := v.rt.Uptime()
	if recent(uptime - v.Clock.lastAsked()) {
		return nil
	}
	ctx, cancel := v.rt.WithTimeout(ctx, borrowTimeout)
	defer cancel()
	for tried := (quorum.Ref{}); ; {
		rec := v.Table().At(key)
		switch {
		case rec == nil || recent(uptime-v.tenancy.members.of(rec.Keys)): // without routes, the write fails by itself
			return nil
		case rec.Ref() == tried:
			v.Refresh()
			return errOldPolicies
		case v.askMembers(ctx, rec):
			v.tenancy.members.note(rec.Keys, uptime)
			return nil
		}
		tried = rec.Ref()
	}
}

// askMembers takes the policies of a shard's members, and reports whether two answered that know of no later record.
// If one does, this node takes that: former members have not been told of deletions.
func (v *View) askMembers(ctx context.Context, rec *quorum.Record) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var answers atomic.Int64
	members, own := rec.Voters(), v.Tenants()
	question := &policyQuestion{rec.Ref(), own.Version, own.Ancestry}
	_ = sched.Each(v.rt, len(members), len(members), func(i int) error {
		answer, err := tellShardPolicies.Call(ctx, v.endpoint, v.Addr(members[i]), question)
		if err != nil || slices.Contains(answer.Later, nil) {
			return nil
		}
		v.OverhearTenants(answer.Tenants)
		v.OverhearLines(answer.Lines)
		v.Adopt(answer.Later...)
		if len(answer.Later) > 0 || answers.Add(1) == 2 {
			cancel()
		}
		return nil
	})
	return answers.Load() >= 2
}

func (v *View) serveShardPolicies(_ context.Context, q *policyQuestion) (*policyAnswer, error) {
	later := slices.DeleteFunc(slices.Clone(v.Shards(q.Shard.Keys)), func(r *quorum.Record) bool { return r.Epoch <= q.Shard.Epoch })
	return &policyAnswer{v.TenantNews(tenant.Policies{Version: q.Tenants, Ancestry: q.Ancestry}), later, v.Lines()}, nil
}
