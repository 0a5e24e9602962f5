package sim_test

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/node/admin"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/backup"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/ruler/groups"
)

// failOnA makes a change that saves its last rows only on a, and then another while a is down.
func (r *ruled) failOnA(failing, confirmed func() error) {
	announced := r.AnnexWrites + 1
	lift := r.drop(func(p simnet.Packet) bool {
		return r.AnnexWrites > announced && (calls(r.a, "ingest.", "repair.")(p) || calls(r.b, "repair.")(p) || calls(r.c, "repair.")(p))
	})
	r.Error(failing())
	r.a.Kill()
	r.NoError(confirmed())
	lift()
	r.a.AwaitServing()
	r.Converge()
}

func TestAConfirmedChangeOutranksOneThatFailedBeforeIt(t *testing.T) {
	playRuled(t, func(r *ruled) {
		kept := r.groups[0]
		reload := func() error { return r.LoadRevision(r.b, kept, 1) }
		stored := func() (count int) {
			r.NoError(r.b.Do(func(ctx context.Context, n *node.Node) error {
				answer, err := n.Reader.Select(ctx, query.Request{Tenant: rows.AnnexOf(sim.Ruled), MaxTime: math.MaxInt64})
				for _, s := range answer.Series {
					count += len(s.Times)
				}
				return err
			}))
			return count
		}
		for _, failing := range []func() error{
			func() error { return r.Delete(r.a, kept) },
			func() error { return r.Load(r.a, kept) },
		} {
			before := stored()
			for range 30 {
				r.Sleep(5 * time.Second)
				r.NoError(reload())
			}
			r.Equal(before, stored(), "an unchanged group adds no row")
			r.failOnA(failing, reload)
			r.Equal(r.groups, r.listed(r.a))
		}
		r.failOnA(func() error { return r.Load(r.a, "new") }, func() error { return r.Delete(r.b, "new") })
		r.Equal(r.groups, r.listed(r.a))
	})
}

func TestAnOldDiskAndAWrongClockRevivesNoGroup(t *testing.T) {
	playRuled(t, func(r *ruled) {
		image := r.a.Disk.Durable()
		r.SetCommonSkew(365 * oneDay)
		r.Sleep(3 * time.Minute)
		r.NoError(r.Load(r.a, r.groups[0]))
		r.NoError(r.Load(r.a, r.groups[1]))
		r.SetCommonSkew(0)
		r.Sleep(3 * time.Minute)
		r.NoError(r.Delete(r.a, r.groups[0]))
		r.NoError(r.Load(r.a, r.groups[1]))
		r.a.Kill()
		r.a.RollBack(image)
		r.a.AwaitServing()
		r.Equal(r.groups[1:], r.listed(r.a))
		r.Sleep(takeover)
		r.CheckCalm(r.groups[1:])
	})
}

func TestRuleGroupsAreRefusedInAHole(t *testing.T) { loseADeletion(t, "no replica holds some writes") }

func TestRuleGroupsAreRefusedInADoubt(t *testing.T) { loseADeletion(t, "in doubt", noSeals) }

func loseADeletion(t *testing.T, refusal string, changes ...setting) {
	t.Helper()
	playRuled(t, func(r *ruled) {
		r.c.Kill()
		r.NoError(r.Delete(r.a, r.groups[0]))
		for _, h := range []*sim.Host{r.a, r.b} {
			h.Kill()
			h.Wipe()
		}
		for _, h := range r.Hosts {
			h.AwaitServing()
		}
		r.Sleep(time.Minute)
		_, err := r.Groups(r.c)
		r.ErrorContains(err, refusal)
		r.Error(r.Load(r.c, r.groups[1]))

		r.NoError(r.Accept(r.c, adminapi.AcceptRequest{All: true}))
		r.Sleep(5 * time.Second)
		_, err = r.Groups(r.c)
		r.ErrorContains(err, "an operator accepted their loss")
		r.Sleep(time.Minute)
		r.CheckCalm(r.groups) // with the one whose deletion was lost, and a warning
	}, changes...)
}

func TestRuleGroupsAreRefusedWhileARestoreMayYetChangeThem(t *testing.T) {
	playRuled(t, func(r *ruled) {
		pending := &quorum.Unrestored{Restore: quorum.Restore{Source: 1, Backup: "1"}, Pending: true, Keys: extent.Ranges{extent.All}}
		mark := quorum.Loss{MinTime: extent.LastingDay.Start(), MaxTime: extent.LastingDay.End(), Unrestored: pending}
		_, err := r.a.Backups().Mark(context.Background(), &wire.MarkRequest{Add: []quorum.Loss{mark}})
		r.NoError(err)
		_, err = r.Groups(r.a)
		r.ErrorContains(err, "they are being restored")
		r.Error(r.Load(r.a, "late"))
		r.CheckCalm(r.groups)

		_, err = backup.Abandon(context.Background(), r.a.Backups(), "", false)
		r.NoError(err)
		r.Sleep(5 * time.Second)
		r.Equal(r.groups, r.listed(r.a))
	})
}

func TestRuleGroupsOutlastRetentionAndGoWithTheirTenant(t *testing.T) {
	playRuled(t, func(r *ruled) {
		r.NoError(r.SetRetention(sim.Ruled, oneDay))
		r.Sleep(3 * time.Minute)
		r.Equal(r.groups, r.listed(r.b))

		r.NoError(r.DeleteTenant(adminapi.DeleteRequest{Name: sim.Ruled}))
		r.ErrorIs(r.Load(r.b, "late"), groups.ErrTenantDeleted)
		r.Sleep(3 * time.Second)
		r.CheckCalm(nil)
		r.NoError(r.DeleteTenant(adminapi.DeleteRequest{Name: sim.Ruled, Undo: true}))
		r.Equal(r.groups, r.listed(r.b))
		r.Sleep(5 * time.Second)
		r.CheckCalm(r.groups)

		for range 2 { // the second time within the same minute
			r.ForgetChanges()
			r.NoError(r.DeleteTenant(adminapi.DeleteRequest{Name: sim.Ruled, Now: true}))
			r.NoError(r.Order(sim.Ruled, func(ctx context.Context, a *admin.Admin) (adminapi.Tenants, error) {
				return a.ReopenTenant(ctx, sim.Ruled)
			}))
			r.Empty(r.listed(r.c))
			r.NoError(r.Load(r.c, "again"))
			r.Equal([]string{"again"}, r.listed(r.a))
		}
		r.ForgetChanges()
		r.NoError(r.DeleteTenant(adminapi.DeleteRequest{Name: sim.Ruled, Now: true}))
		r.Sleep(time.Minute)
		r.Empty(r.Holders(rows.AnnexOf(sim.Ruled), math.MaxInt64))
	}, purgeInAMinute)
}

func TestRuleGroupsSurviveStorms(t *testing.T) { runSeeds(t, *seedCount/5, sim.ExploreRules) }
