package tenant_test

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
)

type policy = tenant.Policy

const (
	oldMachines, newMachines = 1, 2
	acme                     = "acme"
)

var (
	hidden, forGood = &tenant.Deletion{Stage: tenant.InGrace}, &tenant.Deletion{Stage: tenant.Hurried}
	// forked is the last table that both branches have.
	forked = settled(command(tenant.Policies{}, oldMachines, 5, policy{Deletion: hidden}))
)

// command returns a table after an operator has given acme a policy.
func command(rs tenant.Policies, tenure uint64, version quorum.Epoch, r policy) tenant.Policies {
	rs = rs.StampedBy(tenure, version)
	r.Name, r.Version, r.By = acme, version, rs.Stamp()
	return rs.With(version, []*policy{&r})
}

// upkeep returns a table after the old machines have raised the floor to 7, and perhaps purged.
func upkeep(rs tenant.Policies, purged int64) tenant.Policies {
	rs = rs.StampedBy(oldMachines, rs.Version+1)
	r := rs.Of(acme).Clone()
	r.Version, r.Deletion, r.Floor, r.Purged = rs.Version, forGood, 7, purged
	if purged > 0 {
		rs.Ancestry.Firm = rs.Stamp()
	}
	return rs.With(rs.Version, []*policy{r})
}

func settled(rs tenant.Policies) tenant.Policies {
	rs.Ancestry.Settled = rs.Stamp()
	return rs.StampedBy(rs.Ancestry.Writer, rs.Version+1)
}

func effect(r *policy) policy {
	return policy{Deletion: r.Deletion, Retention: r.Retention, Floor: r.Floor, Purged: r.Purged, Unconfirmed: r.Unconfirmed}
}

func TestAJoinKeepsEveryCommandThatSucceededOrLeavesItUnconfirmed(t *testing.T) {
	undone := command(forked, newMachines, 9, policy{})
	retained := command(forked, oldMachines, 20, policy{Deletion: hidden, Retention: 3})
	for name, c := range map[string]struct {
		one, other tenant.Policies
		want       policy
	}{
		"a table that has fallen behind":           {undone, forked, policy{}},
		"a higher version with no command":         {undone, forked.StampedBy(oldMachines, 20), policy{}},
		"an undo that two nodes are known to have": {settled(undone), retained, policy{}},
		"that, beside a purge that never began":    {settled(undone), upkeep(retained, 0), policy{}},
		"two commands that may have succeeded":     {undone, retained, policy{Unconfirmed: &tenant.Unconfirmed{Deletion: hidden, Retention: 3}}},
		"two that agree":                           {undone, command(forked, oldMachines, 20, policy{}), policy{}},
		"an undo beside the end of the grace":      {undone, upkeep(forked, 0), policy{Unconfirmed: &tenant.Unconfirmed{Deletion: forGood, Floor: 7}}},
		"a purge on a branch that was overruled": {
			settled(upkeep(forked, 0).StampedBy(newMachines, 9)),
			upkeep(upkeep(forked, 0), 7), policy{Deletion: forGood, Floor: 7, Purged: 7},
		},
	} {
		for _, tables := range [][]tenant.Policies{{c.one, c.other}, {c.other, forked, c.one}} {
			joined := tenant.Join(tables...)
			require.Equal(t, c.want, effect(joined.Of(acme)), name)
			require.False(t, slices.ContainsFunc(tables, func(o tenant.Policies) bool { return !joined.Covers(o) }), name)
		}
	}
}

func TestAPurgeThatOnlyControlHasWaitsUnlessANodeTurnsUpWithIt(t *testing.T) {
	purged, undone := upkeep(upkeep(forked, 0), 7), command(forked, newMachines, 9, policy{})
	require.Equal(t, purged, purged.WithdrawUnseenPurges([]tenant.Policies{forked}))

	rebuilt := tenant.Join(undone, purged.WithdrawUnseenPurges([]tenant.Policies{undone})).StampedBy(oldMachines, 100)
	require.Empty(t, rebuilt.Purges())
	require.False(t, rebuilt.Covers(purged))

	again := tenant.Join(purged, rebuilt)
	require.EqualValues(t, 7, again.Of(acme).Purged)
	require.True(t, again.Covers(purged))
}

func TestConfirmingASuspendedPolicyGivesItBack(t *testing.T) {
	for _, r := range []policy{{}, {Deletion: hidden}, {Deletion: forGood, Floor: 7}, {Deletion: forGood, Floor: 7, Purged: 7}, {Retention: 3, Horizon: 9, Floor: 4, Purged: 4}} {
		suspended := r.Suspended()
		require.Equal(t, r.From(), suspended.SureFrom())
		require.Equal(t, r.Purged, max(suspended.From(), 0), "only what is purged stays hidden")
		suspended.Confirm(0)
		require.Equal(t, effect(&r), effect(suspended))
	}
}

func TestOneDisksWordKeepsRowsAndHidesNone(t *testing.T) {
	undone := command(forked, oldMachines, 9, policy{})
	require.Equal(t, policy{}, effect(forked.ChangesToKeepRows(undone)[0]))
	doubted := undone.ChangesToKeepRows(upkeep(command(undone, oldMachines, 10, policy{Deletion: hidden}), 7))[0]
	require.Equal(t, policy{Unconfirmed: &tenant.Unconfirmed{Deletion: forGood, Floor: 7}}, effect(doubted))
	require.EqualValues(t, math.MaxInt64, doubted.SureFrom())
}

func TestANodeTakesFromControlOnlyATableThatCoversItsOwn(t *testing.T) {
	undone, rival := command(forked, newMachines, 9, policy{}), forked.StampedBy(oldMachines, 20)
	require.Equal(t, undone, undone.Take(rival.After(0)))
	require.Equal(t, undone, undone.Take(rival.After(undone.Version)))
	require.Equal(t, settled(undone), rival.Take(settled(undone).For(rival.Mark())))
}

func TestAHistoryIsBounded(t *testing.T) {
	rs := forked
	for tenure := range uint64(100) {
		rs = rs.StampedBy(10+tenure, rs.Version+1)
	}
	require.Len(t, rs.Ancestry.Stamps, 16)
	require.True(t, rs.Covers(forked))
	require.False(t, forked.Covers(rs))
}

func TestAFailedCommandThatANodeHasOverheardIsOverruledLater(t *testing.T) {
	failed, stamped := command(forked, oldMachines, 20, policy{}), forked.StampedBy(newMachines, 9)
	heard := tenant.Branches{stamped}.Overhear(failed.After(0))
	require.Nil(t, heard.Policies(stamped).Of(acme).Deletion)
	passedOn := tenant.Branches{}.Overhear(heard.For(tenant.Policies{}))
	require.Equal(t, tenant.Branches{settled(stamped)}, passedOn.Overhear(settled(stamped).After(stamped.Version)))
}
