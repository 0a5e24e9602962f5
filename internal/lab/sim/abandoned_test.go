package sim_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/node/admin"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/backup"
	"github.com/corvane-telemetry/stemma/internal/node/member"
)

// In these stories an operator gives up on a command, whose request a node takes up later.

const overtaken = "has changed since"

type (
	firstCall  func(*admin.Admin, context.Context) (adminapi.Basis, error)
	secondCall func(context.Context, *admin.Admin) error
)

// abandon makes a command's first call through a node, and returns a function that delivers the second.
func (s *story) abandon(via *sim.Host, first firstCall, second secondCall) (deliver func() error) {
	var basis adminapi.Basis
	s.Await("the first call is answered", func() bool {
		return via.Do(func(ctx context.Context, n *node.Node) (err error) {
			basis, err = first(n.Admin, ctx)
			return err
		}) == nil
	})
	return func() error {
		return via.Do(func(ctx context.Context, n *node.Node) error { return second(admin.WithBasis(ctx, basis), n.Admin) })
	}
}

func errorOf[T any](_ T, err error) error { return err }

func deleting(req adminapi.DeleteRequest) secondCall {
	req.Reason = "simulated"
	return func(ctx context.Context, a *admin.Admin) error { return errorOf(a.DeleteTenant(ctx, req)) }
}

func retaining(retention time.Duration) secondCall {
	return func(ctx context.Context, a *admin.Admin) error {
		return errorOf(a.SetRetention(ctx, []string{sim.Doomed}, retention, false))
	}
}

func drainOf(h *sim.Host, undo bool) secondCall {
	return func(ctx context.Context, a *admin.Admin) error { return errorOf(a.Drain(ctx, h.ID, undo)) }
}

func throttling(rate int64) secondCall {
	return func(ctx context.Context, a *admin.Admin) error { return errorOf(a.Throttle(ctx, rate)) }
}

// Commands are abandoned, confirmed and delivered at random, while control restarts and loses its data.
// One that is delivered after another about the same thing was confirmed must change nothing.
func TestNoAbandonedCommandUndoesALaterOne(t *testing.T) {
	for version, at := range versions {
		t.Run(version, func(t *testing.T) {
			var telling uint64
			playTenants(t, func(s *story) {
				telling++
				s.abandonAtRandom(rand.New(rand.NewPCG(*firstSeed, telling)))
			}, nodes(4), at)
		})
	}
}

// subject is something that operators give commands about.
type subject struct {
	// settings are the commands that may be abandoned, and confirm has one that changes nothing for good succeed.
	settings []secondCall
	confirm  func()
	state    func() string
}

func (s *story) subjects(random *rand.Rand) []subject {
	fleet := func() (o *wire.Overview) {
		s.NoError(s.Operate(func(ctx context.Context, n *node.Node) (err error) {
			o, err = member.CallControl(ctx, n.Session, wire.GetOverview, &wire.Empty{})
			return err
		}))
		return o
	}
	return []subject{{
		[]secondCall{deleting(hide), deleting(undo), deleting(deleteNow), retaining(2 * oneDay), retaining(0)},
		func() {
			if i := random.IntN(4); i < 2 {
				s.NoError(s.DeleteTenant([]adminapi.DeleteRequest{hide, undo}[i]))
			} else {
				s.NoError(s.SetRetention(sim.Doomed, time.Duration(i-2)*30*oneDay))
			}
		},
		func() string {
			r := s.a.Node.View.Tenant(sim.Doomed)
			return fmt.Sprint(r.Deletion == nil, r.Retention, r.Floor)
		},
	}, {
		[]secondCall{drainOf(s.Hosts[0], false), drainOf(s.Hosts[0], true)},
		func() { s.NoError(s.Drain(s.Hosts[0].ID, random.IntN(2) == 0)) },
		func() string {
			return fmt.Sprint(slices.ContainsFunc(fleet().Nodes, func(n wire.NodeOverview) bool { return n.Draining }))
		},
	}, {
		[]secondCall{throttling(1 << 30), throttling(2 << 30)},
		func() { s.throttleTo(s.a, (1+random.Int64N(2))<<30) },
		func() string { return fmt.Sprint(fleet().BulkBytesPerSecond) },
	}}
}

func (s *story) abandonAtRandom(random *rand.Rand) {
	s.NoError(s.SetRetention(sim.Doomed, 0)) // so that it has a policy
	for range 8 {
		for _, about := range s.subjects(random) {
			var late []func() error
			for _, second := range about.settings {
				late = append(late, s.abandon(s.Hosts[random.IntN(len(s.Hosts))], (*admin.Admin).ControlBasis, second))
			}
			about.confirm()
			if fate := random.IntN(6); fate < 2 {
				endsOfControl[[]string{"control restarts", "control loses its store"}[fate]](s)
				s.Sleep(30 * time.Second)
			}
			want := about.state()
			for _, i := range random.Perm(len(late)) {
				err := late[i]()
				s.Sleep(time.Second)
				s.Equal(want, about.state(), "an abandoned command has undone a later one, and returned %v", err)
			}
		}
	}
	s.NoError(s.Drain(s.Hosts[0].ID, true))
	s.NoError(s.DeleteTenant(undo))
}

func TestACommandIsCarriedOutOnItsBasisEvenIfItArrivesTwice(t *testing.T) {
	playTenants(t, func(s *story) {
		for _, second := range []secondCall{retaining(80 * oneDay), drainOf(s.c, false), drainOf(s.c, true), throttling(1 << 30)} {
			deliver := s.abandon(s.a, (*admin.Admin).ControlBasis, second)
			s.NoError(s.SetRetention(sim.Namesake, 0))
			s.NoError(s.Drain(s.b.ID, true))
			s.NoError(deliver())
			s.NoError(deliver())
		}
		s.Equal(80*oneDay, s.a.Node.View.Tenant(sim.Doomed).Retention)
	}, nodes(4))
}

func TestAnAbandonedForgetSparesANodeThatHasComeBack(t *testing.T) {
	play(t, func(s *story) {
		forget := func() func() error {
			s.c.Kill()
			s.Sleep(20 * time.Second)
			return s.abandon(s.a, func(a *admin.Admin, ctx context.Context) (adminapi.Basis, error) { return a.ForgetBasis(ctx, s.c.ID) },
				func(ctx context.Context, a *admin.Admin) error { return errorOf(a.Forget(ctx, s.c.ID, true)) })
		}
		late := forget()
		s.c.AwaitServing()
		s.Converge()
		timely := forget()
		s.ErrorContains(late(), overtaken)
		s.c.Destroy()
		s.NoError(timely())
		s.Forget(s.c.ID) // for the checks
	}, nodes(4))
}

func TestAnAbandonedCommandForAllSettlesNoLaterDoubt(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		accept := s.abandon(s.c, (*admin.Admin).AcceptBasis, func(ctx context.Context, a *admin.Admin) error {
			return errorOf(a.Accept(ctx, adminapi.AcceptRequest{All: true, Reason: "simulated"}))
		})
		dismissal := func(ctx context.Context, a *admin.Admin) error {
			return errorOf(a.Dismiss(ctx, adminapi.DismissRequest{All: true}))
		}
		dismiss := s.abandon(s.c, (*admin.Admin).DismissBasis, dismissal)
		s.cutPower()
		s.loseControl()
		s.awaitAllProven()
		s.Sleep(5 * time.Second)
		s.ErrorContains(dismiss(), overtaken)
		s.ErrorContains(accept(), overtaken)
		s.refused(s.c)
		s.NoError(s.abandon(s.c, (*admin.Admin).DismissBasis, dismissal)())
		s.whole(s.c)
	})
}

func TestAnAbandonedEndOfARestoreLiftsNoLaterMarks(t *testing.T) {
	playTenants(t, func(s *story) {
		began := s.World.Now()
		s.markDoomed(s.a)
		var basis adminapi.Basis
		s.NoError(s.a.Do(func(ctx context.Context, n *node.Node) (err error) {
			basis, err = n.Admin.ControlBasis(ctx)
			return err
		}))
		again := &wire.MarkRequest{Add: s.Table().At(s.Series[0].Key).Losses} // the restore is run again
		s.Equal(began.UnixMilli(), again.Add[0].MaxTime)
		s.NoError(errorOf(s.a.Backups().Mark(context.Background(), again)))
		late := &wire.MarkRequest{Abandon: true, Basis: new(quorum.Epoch(basis))}
		s.ErrorIs(errorOf(s.a.Backups().Mark(context.Background(), late)), wire.ErrLate)
		s.True(s.isMarked(s.b, sim.Doomed))
		s.NoError(errorOf(backup.Abandon(context.Background(), s.a.Backups(), "", false)))
	})
}

func TestAnUndoThatFindsNoDeletionStillOvertakesAnAbandonedOne(t *testing.T) {
	playTenants(t, func(s *story) {
		late := s.abandon(s.c, (*admin.Admin).ControlBasis, deleting(deleteNow))
		s.ErrorContains(try(s.a, undo), "has been deleted")
		s.ErrorContains(late(), overtaken)
	})
}
