package member

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/fxamacker/cbor/v2"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// tellTenants asks a node for the tenants' policies that are newer than a version.
var tellTenants = rpc.NewMethod[quorum.Epoch, *tenant.News]("member.tenants")

// tenancy is a View's knowledge of the tenants' policies.
type tenancy struct {
	// told is what control has said. Only that erases rows, or is stored.
	told atomic.Pointer[tenant.Policies]
	// heard may be ahead of told, by the word of peers. newest follows from it, and decides what clients can read and write.
	heard  atomic.Pointer[tenant.Branches]
	newest atomic.Pointer[tenant.Policies]
	// mu is held to change any of them.
	mu      sync.Mutex
	changed sched.Broadcast
	// stored names the table that the node would remember after a restart.
	stored  atomic.Pointer[tenant.Stamp]
	members memberWord
	// spared says that the start has ended because control keeps rows that it may have erased.
	spared atomic.Bool
}

func policiesIn(p *atomic.Pointer[tenant.Policies]) tenant.Policies {
	if policies := p.Load(); policies != nil {
		return *policies
	}
	return tenant.Policies{}
}

// Tenants returns the newest policies that the node has heard, from control or a peer.
func (v *View) Tenants() tenant.Policies { return policiesIn(&v.tenancy.newest) }

// Tenant returns one of those policies, or one that hides nothing. What only
// the peers of another tenure than the node's have said to be hidden is unconfirmed.
func (v *View) Tenant(name string) *tenant.Policy {
	told, newest := v.ToldTenants(), v.Tenants()
	policy := newest.Of(name)
	if told.Has(policy.Commanded()) {
		return policy
	}
	v.mu.RLock()
	followed := cmp.Or(v.tenure.ID, told.Ancestry.Writer) // a borrowed view follows none
	v.mu.RUnlock()
	if newest.Ancestry.Writer == followed {
		return policy
	}
	return told.Of(name).WithUnconfirmed(policy)
}

// ToldTenants returns the policies that control has told the node.
func (v *View) ToldTenants() tenant.Policies { return policiesIn(&v.tenancy.told) }

// TenantsChanged returns a channel that is closed when ToldTenants next changes.
func (v *View) TenantsChanged() <-chan struct{} { return v.tenancy.changed.Next() }

// OverhearTenants takes a peer's news, which may be nil.
func (v *View) OverhearTenants(news *tenant.News) {
	if news == nil || news.Version == 0 && len(news.Rivals) == 0 {
		return
	}
	v.tenancy.mu.Lock()
	defer v.tenancy.mu.Unlock()
	v.tenancy.note(v.tenancy.branches().Overhear(news), v.ToldTenants())
}

func (t *tenancy) branches() tenant.Branches {
	if heard := t.heard.Load(); heard != nil {
		return *heard
	}
	return nil
}

// note takes up what has been heard. The caller holds t.mu.
func (t *tenancy) note(heard tenant.Branches, told tenant.Policies) {
	t.heard.Store(&heard)
	t.newest.Store(new(heard.Policies(told)))
}

// TenantNews returns the policies that the holder of another table lacks, or nil.
func (v *View) TenantNews(asker tenant.Policies) *tenant.News {
	return v.tenancy.branches().For(asker)
}

// hearTenants takes control's news, which may be nil.
func (v *View) hearTenants(news *tenant.News) {
	if news == nil {
		return
	}
	t := &v.tenancy
	t.mu.Lock()
	defer t.mu.Unlock()
	told := v.ToldTenants().Take(news)
	if v.Active() && len(told.Spared(v.ToldTenants())) > 0 {
		t.spared.Store(true) // only a start can be sure that no erasing is under way
		v.end()
		return
	}
	t.note(t.branches().With(told).Overhear(news), told) // a borrowed view is told by peers
	t.told.Store(&told)
	t.changed.Notify()
}

func (v *View) serveTenants(_ context.Context, since *quorum.Epoch) (**tenant.News, error) {
	if len(v.tenancy.branches()) > 1 {
		return new(v.TenantNews(tenant.Policies{})), nil
	}
	return new(v.Tenants().After(*since)), nil
}

// askForTenants takes the newer policies of the peer at an address, if it answers.
func (v *View) askForTenants(ctx context.Context, addr string) {
	if news, err := tellTenants.Call(ctx, v.endpoint, addr, new(v.Tenants().Version)); err == nil {
		v.OverhearTenants(*news)
	}
}

// Tenants is View.Tenants.
func (r *Routes) Tenants() tenant.Policies { return r.view().Tenants() }

// Tenant is View.Tenant.
func (r *Routes) Tenant(name string) *tenant.Policy { return r.view().Tenant(name) }

// TenantNews is View.TenantNews.
func (r *Routes) TenantNews(asker tenant.Policies) *tenant.News { return r.view().TenantNews(asker) }

// OverhearTenants is View.OverhearTenants.
func (r *Routes) OverhearTenants(news *tenant.News) { r.view().OverhearTenants(news) }

// rememberTenants keeps the policies on the node's disk, so that control can be rebuilt from them.
func (s *Session) rememberTenants(ctx context.Context) {
	// Encodings are compared, since queries fill in parts of a policy as they use it.
	v := s.View
	onDisk, _ := cbor.Marshal(s.rememberedTenants) // without it, they are stored again
	for ctx.Err() == nil {
		changed, policies := v.TenantsChanged(), v.ToldTenants()
		encoded, err := cbor.Marshal(policies)
		if err == nil && !bytes.Equal(encoded, onDisk) {
			err = s.persevere(ctx, "store the tenants' policies", func() error { return s.storeTenants(ctx, encoded) })
		}
		if err != nil {
			return // the node is stopping
		}
		if s.persevere(ctx, "update the seal", func() error { return s.Store.SealPolicies(policies.Version) }) != nil {
			return
		}
		onDisk = encoded
		s.reportTenants(policies.Stamp())
		s.rt.Wait(ctx, changed, sched.Forever)
	}
}

func (s *Session) storeTenants(ctx context.Context, encoded []byte) error {
	err := s.Store.SetTenantPolicies(ctx, encoded)
	if disk.Full(err) { // memory must do, or full disks would keep off every deletion
		s.reportTenants(s.View.ToldTenants().Stamp())
	}
	return err
}

// reportTenants has the next heartbeat, which is sent at once, say that a table is stored.
func (s *Session) reportTenants(stamp tenant.Stamp) {
	if old := s.View.storedTenants(); old != stamp && old.Version <= stamp.Version {
		s.View.tenancy.stored.Store(&stamp)
		s.View.changed.Notify()
	}
}

func (v *View) storedTenants() tenant.Stamp {
	if stamp := v.tenancy.stored.Load(); stamp != nil {
		return *stamp
	}
	return tenant.Stamp{}
}

// overhearsTenants reports whether peers have told the node of policies that control has not.
func (v *View) overhearsTenants() bool { return !v.ToldTenants().Covers(v.Tenants()) }

var errSpared = errors.New("control has taken back a purge, so this node has to fetch the rows that it has erased")

// loseErased gives up the writes from which the disk may have erased rows that control's policies keep.
// It must end before those are stored, since the remembered ones are the only evidence.
func (s *Session) loseErased(ctx context.Context, told tenant.Policies) error {
	spared := told.Spared(s.rememberedTenants)
	if len(spared) == 0 {
		return nil
	}
	s.Log.Warn("this disk has purged rows that the cluster keeps, and will fetch them again", "purges", len(spared), "first_tenant", spared[0].Tenant)
	return s.persevere(ctx, "give up the erased rows", func() error { return s.Store.LoseErased(spared) })
}

// RememberedTenants returns the policies that an earlier start stored.
func (s *Session) RememberedTenants() tenant.Policies { return s.rememberedTenants }

// recallTenants reads the policies that an earlier start stored. They are only evidence: of
// history that control must not lack, and for its rebuild.
func (s *Session) recallTenants(encoded []byte) {
	var policies tenant.Policies
	s.remembered.SetTenants(policies)
	if len(encoded) == 0 {
		return
	}
	if err := cbor.Unmarshal(encoded, &policies); err != nil || slices.Contains(policies.List, nil) {
		s.Log.Warn("ignoring the stored policies of tenants", "error", err)
		return
	}
	s.rememberedTenants = policies
	s.remembered.SetTenants(policies)
	s.remembered.Seen = max(s.remembered.Seen, policies.Version)
}

// testifyAt gives the control process at an address this node's testimony.
// Failures need no handling: it is repeated with the call that asked for it.
func (s *Session) testifyAt(ctx context.Context, addr string) {
	t := s.testify()
	policies := s.rememberedTenants
	if t.Start > 0 {
		policies = s.View.ToldTenants()
	}
	t.SetTenants(policies)
	t.Seen = max(t.Seen, policies.Version)
	if _, err := wire.Testify.Call(ctx, s.View.endpoint, addr, t); errors.Is(err, wire.ErrPoliciesWanted) {
		t.Tenants = &policies
		_, _ = wire.Testify.Call(ctx, s.View.endpoint, addr, t)
	}
}

// PresentTenants returns what a table lacks of the policies that control has now, or nil.
func (s *Session) PresentTenants(ctx context.Context, own tenant.Policies) (*tenant.News, error) {
	news, err := CallControl(ctx, s, wire.PresentTenants, &own.Version)
	if err == nil && *news != nil && (*news).Since != 0 && !own.Take(*news).Covers((*news).Policies) { // the table is of another branch
		news, err = CallControl(ctx, s, wire.PresentTenants, new(tenant.Policies{}.Version))
	}
	if err != nil {
		return nil, err
	}
	return *news, nil
}
