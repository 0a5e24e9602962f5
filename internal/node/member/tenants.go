package member

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/fxamacker/cbor/v2"

	"github.com/corvane-telemetry/stemma/internal/control"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// tellTenants asks a node for the tenants' rules that are newer than a version.
var tellTenants = rpc.NewMethod[quorum.Epoch, *tenant.News]("member.tenants")

// tenancy is a View's knowledge of the tenants' rules.
type tenancy struct {
	// told is what control has said. Only that erases rows, or is stored.
	told atomic.Pointer[tenant.Rules]
	// newest may be ahead of told, by the word of peers. It decides what clients can read and write.
	newest atomic.Pointer[tenant.Rules]
	// mu is held to change either.
	mu      sync.Mutex
	changed sched.Broadcast
	// stored is the version that the node would remember after a restart.
	stored  atomic.Uint64
	members memberWord
}

func rulesIn(p *atomic.Pointer[tenant.Rules]) tenant.Rules {
	if rules := p.Load(); rules != nil {
		return *rules
	}
	return tenant.Rules{}
}

// Tenants returns the newest rules that the node has heard, from control or a peer.
func (v *View) Tenants() tenant.Rules { return rulesIn(&v.tenancy.newest) }

// Tenant returns one of those rules, or one that hides nothing.
func (v *View) Tenant(name string) *tenant.Rule { return v.Tenants().Of(name) }

// ToldTenants returns the rules that control has told the node.
func (v *View) ToldTenants() tenant.Rules { return rulesIn(&v.tenancy.told) }

// TenantsChanged returns a channel that is closed when ToldTenants next changes.
func (v *View) TenantsChanged() <-chan struct{} { return v.tenancy.changed.Next() }

// OverhearTenants takes a peer's news, which may be nil.
func (v *View) OverhearTenants(news *tenant.News) {
	if news == nil {
		return
	}
	v.tenancy.mu.Lock()
	defer v.tenancy.mu.Unlock()
	v.tenancy.newest.Store(new(v.Tenants().Take(news).Beside(v.ToldTenants())))
}

// hearTenants takes control's news, which may be nil.
func (v *View) hearTenants(news *tenant.News) {
	if news == nil {
		return
	}
	t := &v.tenancy
	t.mu.Lock()
	defer t.mu.Unlock()
	told := v.ToldTenants()
	if news.Since == 0 && news.Version == told.Version {
		told = tenant.Rules{} // it may be another tenure's
	}
	told = told.Take(news)
	t.newest.Store(new(v.Tenants().Beside(told)))
	t.told.Store(&told)
	t.changed.Notify()
}

func (v *View) serveTenants(_ context.Context, since *quorum.Epoch) (**tenant.News, error) {
	return new(v.Tenants().After(*since)), nil
}

// askForTenants takes the newer rules of the peer at an address, if it answers.
func (v *View) askForTenants(ctx context.Context, addr string) {
	if news, err := tellTenants.Call(ctx, v.endpoint, addr, new(v.Tenants().Version)); err == nil {
		v.OverhearTenants(*news)
	}
}

// Tenants is View.Tenants.
func (r *Routes) Tenants() tenant.Rules { return r.view().Tenants() }

// OverhearTenants is View.OverhearTenants.
func (r *Routes) OverhearTenants(news *tenant.News) { r.view().OverhearTenants(news) }

// rememberTenants keeps the rules on the node's disk, so that control can be rebuilt from them.
func (s *Session) rememberTenants(ctx context.Context) {
	v, onDisk := s.View, s.rememberedTenants
	for ctx.Err() == nil {
		changed, rules := v.TenantsChanged(), v.ToldTenants()
		if !reflect.DeepEqual(rules, onDisk) {
			encoded, err := cbor.Marshal(rules)
			if err == nil {
				err = s.persevere(ctx, "store the tenants' rules", func() error { return s.storeTenants(ctx, encoded) })
			}
			if err != nil {
				return // the node is stopping
			}
		}
		if s.persevere(ctx, "update the seal", func() error { return s.Store.SealRules(rules.Version) }) != nil {
			return
		}
		onDisk = rules
		s.reportTenants(rules.Version)
		s.rt.Wait(ctx, changed, sched.Forever)
	}
}

func (s *Session) storeTenants(ctx context.Context, encoded []byte) error {
	err := s.Store.SetTenantRules(ctx, encoded)
	if disk.Full(err) { // memory must do, or full disks would keep off every deletion
		s.reportTenants(s.View.ToldTenants().Version)
	}
	return err
}

// reportTenants has the next heartbeat, which is sent at once, say that a version is stored.
func (s *Session) reportTenants(version quorum.Epoch) {
	if stored := &s.View.tenancy.stored; stored.Load() < uint64(version) {
		stored.Store(uint64(version))
		s.View.changed.Notify()
	}
}

// recallTenants reads the rules that an earlier start stored. They are only evidence: of
// history that control must not lack, and for its rebuild.
func (s *Session) recallTenants(encoded []byte) {
	var rules tenant.Rules
	s.remembered.TenantsVersion = 0
	if len(encoded) == 0 {
		return
	}
	if err := cbor.Unmarshal(encoded, &rules); err != nil || slices.Contains(rules.List, nil) {
		s.Log.Warn("ignoring the stored rules of tenants", "error", err)
		return
	}
	s.rememberedTenants, s.remembered.TenantsVersion = rules, rules.Version
	s.remembered.Seen = max(s.remembered.Seen, rules.Version)
}

// testifyAt gives the control process at an address this node's testimony.
// Failures need no handling: it is repeated with the call that asked for it.
func (s *Session) testifyAt(ctx context.Context, addr string) {
	t := s.testify()
	rules := s.rememberedTenants
	if t.Start > 0 {
		rules = s.View.ToldTenants()
	}
	t.TenantsVersion, t.Seen = rules.Version, max(t.Seen, rules.Version)
	if _, err := control.Testify.Call(ctx, s.View.endpoint, addr, t); errors.Is(err, control.ErrRulesWanted) {
		t.Tenants = &rules
		_, _ = control.Testify.Call(ctx, s.View.endpoint, addr, t)
	}
}
