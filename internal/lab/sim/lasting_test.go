package sim_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/quota"
	"github.com/corvane-telemetry/stemma/internal/node/ruler"
	"github.com/corvane-telemetry/stemma/internal/node/ruler/groups"
	"github.com/corvane-telemetry/stemma/internal/node/ruler/rulefile"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

// loseOnTwoDisks makes changes while c is away, and then wipes the other two.
func (s *story) loseOnTwoDisks(change func()) {
	s.c.Kill()
	change()
	for _, h := range []*sim.Host{s.a, s.b} {
		h.Kill()
		h.Wipe()
	}
	for _, h := range s.Hosts {
		h.AwaitServing()
	}
	s.Sleep(time.Minute)
}

func (s *story) acceptEverything() {
	s.NoError(s.Accept(s.c, adminapi.AcceptRequest{All: true}))
	s.Sleep(5 * time.Second)
}

func groupOf(name, expr string) []rulefile.Group {
	return []rulefile.Group{{Name: rulefile.Text(name), Rules: []rulefile.Rule{{Record: "copy", Expr: rulefile.Text(expr)}}}}
}

// library changes and reads groups of several namespaces.
type library struct {
	*story
	rulers *sim.Rulers
}

func playLibrary(t *testing.T, tell func(library), changes ...setting) {
	t.Helper()
	play(t, func(s *story) { tell(library{s, s.StartRulers()}) }, changes...)
}

func (l library) do(f func(context.Context, *ruler.Ruler) error) {
	l.NoError(l.rulers.Do(l.Hosts[slices.IndexFunc(l.Hosts, (*sim.Host).Serving)], f))
}

func (l library) put(namespace, name, expr string) {
	l.do(func(ctx context.Context, r *ruler.Ruler) error {
		return r.Put(ctx, sim.Ruled, namespace, groupOf(name, expr), 5)
	})
}

func (l library) remove(namespace, name string) {
	l.do(func(ctx context.Context, r *ruler.Ruler) error {
		return r.Delete(ctx, groups.ID{Tenant: sim.Ruled, Namespace: namespace, Name: name})
	})
}

func (l library) read() (texts []string, marked bool) {
	l.do(func(ctx context.Context, r *ruler.Ruler) error {
		groups, warnings, err := r.Groups(ctx, groups.ID{Tenant: sim.Ruled})
		for _, g := range groups {
			texts = append(texts, g.Namespace+"/"+g.ID.Name+" "+string(g.Rules[0].Expr))
		}
		marked = len(warnings) > 0
		return err
	})
	return texts, marked
}

func (l library) has(want ...string) {
	texts, _ := l.read()
	l.Equal(want, texts)
}

func TestALostChangeThatIsRestoredUndoesNoLaterOne(t *testing.T) {
	playLibrary(t, func(l library) {
		l.put("one", "reloaded", "old")
		l.Converge()
		at := l.NewPlace()
		l.loseOnTwoDisks(func() {
			l.remove("one", "reloaded")
			l.put("one", "unwanted", "lost")
			l.put("two", "unwanted", "lost")
			l.put("three", "wanted", "lost")
			l.backUp(l.a, at, place.Whole)
		})
		l.acceptEverything()
		l.put("one", "reloaded", "old")
		l.remove("one", "unwanted")
		l.remove("two", "")
		l.put("two", "later", "new")
		l.restore(l.c, at)
		l.has("one/reloaded old", "three/wanted lost", "two/later new")
		for range 120 { // more than the limit on changes allows, so none may be one
			l.put("one", "reloaded", "old")
		}
	}, noSeals)
}

func TestABackupListsWhatADoubtCoversOfGroupsAndLimits(t *testing.T) {
	playLibrary(t, func(l library) {
		listed := func(state place.State) {
			made, err := l.Backup(l.c, l.NewPlace())
			l.NoError(err)
			l.Equal(state, made.State)
			l.True(slices.ContainsFunc(made.Gaps, func(g place.Gap) bool { return g.MinTime == quorum.Lasting.MinTime }))
		}
		l.loseOnTwoDisks(func() { l.put("one", "g", "lost") })
		listed(place.Partial)
		l.acceptEverything()
		listed(place.Whole)
	}, noSeals)
}

func TestAnAbandonedChangeOfGroupsOrLimitsUndoesNoLaterOne(t *testing.T) {
	playLibrary(t, func(l library) {
		var ticket groups.Ticket
		l.put("one", "g", "kept")
		for _, later := range []string{"kept", "edited", ""} {
			l.do(func(ctx context.Context, r *ruler.Ruler) (err error) {
				ticket, err = r.PreparePut(ctx, sim.Ruled, "one", groupOf("g", "slow"), 5)
				return err
			})
			want := "slow"
			if later != "" {
				l.put("one", "g", later)
				want = later
			}
			l.do(func(ctx context.Context, r *ruler.Ruler) error {
				l.Error(r.FinishPut(ctx, sim.Ruled, "one", groupOf("g", "unannounced"), 5, ticket))
				return r.FinishPut(ctx, sim.Ruled, "one", groupOf("g", "slow"), 5, ticket)
			})
			l.has("one/g " + want)
		}
		id := groups.ID{Tenant: sim.Ruled, Namespace: "one"}
		l.do(func(ctx context.Context, r *ruler.Ruler) (err error) {
			ticket, err = r.PrepareDelete(ctx, id)
			return err
		})
		l.has("one/g slow")
		l.put("one", "g", "slow")
		l.do(func(ctx context.Context, r *ruler.Ruler) error { return r.FinishDelete(ctx, id, ticket) })
		l.has("one/g slow")

		limits := l.StartLimits()
		l.SetCommonSkew(time.Hour) // so that the clock does not order them
		l.Sleep(3 * time.Minute)
		late, err := limits.Prepare(l.a)
		l.NoError(err)
		l.SetCommonSkew(0)
		l.Sleep(3 * time.Minute)
		l.NoError(limits.Set(l.b))
		l.NoError(late())
		l.NoError(limits.Check(l.c))
	})
}

func TestTicketsDoNotPassTheLimitOnGroups(t *testing.T) {
	playLibrary(t, func(l library) {
		l.do(func(ctx context.Context, r *ruler.Ruler) error {
			g := groupOf("g", "up")
			first, err := r.PreparePut(ctx, sim.Ruled, "one", g, 1)
			l.NoError(err)
			second, err := r.PreparePut(ctx, sim.Ruled, "two", g, 1)
			l.NoError(r.FinishPut(ctx, sim.Ruled, "one", g, 1, first))
			l.NoError(r.FinishPut(ctx, sim.Ruled, "one", g, 1, first), "a repeat adds nothing")
			l.ErrorIs(r.FinishPut(ctx, sim.Ruled, "two", g, 1, second), groups.ErrTooManyGroups)
			return err
		})
		l.has("one/g up")
	})
}

func TestDeletionsDoNotCountAsChanges(t *testing.T) {
	playLibrary(t, func(l library) {
		for range 50 {
			l.put("one", "g", "up")
			l.remove("one", "g")
		}
		l.ErrorIs(l.rulers.Do(l.a, func(ctx context.Context, r *ruler.Ruler) error {
			return r.Put(ctx, sim.Ruled, "one", groupOf("g", "up"), 5)
		}), groups.ErrTooManyChanges)
	})
}

// The watch of one node hears the only replica that has the change so far, and its next readings hear the third.
func TestAChangeThatIsListedBeforeItIsSavedTakesEffect(t *testing.T) {
	playLibrary(t, func(l library) {
		running := func() (state ruler.GroupState) {
			l.Sleep(15 * time.Second)
			l.do(func(ctx context.Context, r *ruler.Ruler) error {
				states, _, err := r.Report(ctx, sim.Ruled)
				l.Len(states, 1)
				state = states[0]
				return err
			})
			return state
		}
		l.put("one", "g", "old")
		watcher := l.Host(running().Node)
		others := slices.DeleteFunc(slices.Clone(l.Hosts), func(h *sim.Host) bool { return h == watcher })
		first, third, announced, listed := others[0], others[1], l.rulers.AnnexWrites+1, false
		lift := l.delay(2*time.Second, func(p simnet.Packet) bool {
			if l.rulers.AnnexWrites <= announced {
				return false
			}
			listed = listed || p.Reply && p.From == first.Addr && p.To == watcher.Addr && p.Method == "query.read"
			unheard := map[bool]*sim.Host{false: third, true: first}[listed]
			return calls(first, "ingest.")(p) || strings.HasPrefix(p.Method, "repair.") || calls(watcher, "query.")(p) && p.To == unheard.Addr
		})
		l.NoError(l.rulers.Do(first, func(ctx context.Context, r *ruler.Ruler) error {
			return r.Put(ctx, sim.Ruled, "one", groupOf("g", "new"), 5)
		}))
		lift()
		l.Equal("new", running().Rules[0].Query)
	})
}

func (s *story) confirms(h *sim.Host) (confirmed bool) {
	s.NoError(h.Do(func(ctx context.Context, n *node.Node) error {
		confirmed = n.Quota.Confirm(ctx)
		return nil
	}))
	return confirmed
}

func TestANodeThatCannotReadTheLimitsConfirmsNone(t *testing.T) {
	play(t, func(s *story) {
		limits, rec := s.StartLimits(), s.Table().At(rows.TenantRange(rows.ClusterTenant).First)
		other := s.Hosts[slices.IndexFunc(s.Hosts, func(h *sim.Host) bool { return rec.Member(h.ID) == nil })]
		away := []*sim.Host{s.Host(rec.Members[0].Node), s.Host(rec.Members[1].Node)}
		s.NoError(limits.Set(other))

		lift := s.drop(func(p simnet.Packet) bool { return p.Method == "quota.reload" })
		s.NoError(limits.Set(away[0]))
		s.NoError(limits.Check(other), "it has missed the news")
		lift()

		s.drop(func(p simnet.Packet) bool { return p.Method == "quota.share" })
		for _, h := range away {
			h.Kill()
		}
		s.Sleep(2 * time.Second)
		s.False(s.confirms(other))
		s.Equal(quota.Old, other.Node.Quota.Standing())
		other.Kill()
		other.AwaitServing()
		s.False(s.confirms(other))
		s.Equal(quota.Old, other.Node.Quota.Standing())
		s.Equal(quota.Value("2"), other.Node.Quota.Settings().Values[sim.Ruled][quota.ActiveSeries], "it has its own copy")
		other.Kill()
		other.Disk.Delete(sim.DataDir, quota.FileName)
		other.AwaitServing()
		s.False(s.confirms(other))
		s.Equal(quota.Unread, other.Node.Quota.Standing())
		s.Converge()
		s.True(s.confirms(other), "the limits hold as soon as they can be read")
		s.NoError(limits.Check(other))
	}, nodes(6))
}

func TestTwoEmptyMembersConfirmNoLimits(t *testing.T) {
	play(t, func(s *story) {
		s.loseOnTwoDisks(func() { s.NoError(s.StartLimits().Set(s.a)) })
		for _, h := range s.Hosts {
			s.False(s.confirms(h))
		}
		s.NoError(s.Accept(s.c, adminapi.AcceptRequest{All: true}))
		s.Sleep(50 * time.Millisecond) // for the members to hear of it
		for _, h := range s.Hosts {
			s.True(s.confirms(h))
		}
	}, noSeals)
}

func TestLimitsSurviveStorms(t *testing.T) { runSeeds(t, *seedCount/10, sim.ExploreLimits) }

func TestTheMarkOfADoubtOnGroupsAndLimitsLastsUntilItIsSettled(t *testing.T) { settleALoss(t, noSeals) }

func TestTheMarkOfAHoleOnGroupsAndLimitsLastsUntilItIsSettled(t *testing.T) { settleALoss(t) }

func settleALoss(t *testing.T, changes ...setting) {
	t.Helper()
	playLibrary(t, func(l library) {
		limits, at := l.StartLimits(), l.NewPlace()
		l.put("one", "g", "old")
		l.Converge()
		l.loseOnTwoDisks(func() {
			l.save(l.a)
			l.remove("one", "g")
			l.NoError(limits.Set(l.a))
			l.backUp(l.a, at, place.Whole)
		})
		l.acceptEverything()
		_, marked := l.read()
		l.True(marked)
		l.ErrorContains(limits.Check(l.c), "may have been lost")
		l.NoError(limits.Set(l.c))

		l.NoError(l.c.Do(func(ctx context.Context, n *node.Node) error {
			_, err := n.Admin.Settle(ctx)
			return err
		}))
		l.Sleep(5 * time.Second)
		_, marked = l.read()
		l.False(marked)
		l.NoError(limits.Check(l.a))
		l.Error(l.QueryAll(l.a, false), "the rows stay marked")
		l.do(func(ctx context.Context, r *ruler.Ruler) error {
			states, _, err := r.Report(ctx, sim.Ruled)
			l.NoError(err)
			l.NotContains(strings.Join(states[0].Rules[0].Warnings, " "), "changes of rule groups")
			l.ErrorIs(r.Delete(ctx, groups.ID{Tenant: sim.Ruled, Namespace: "one", Name: "misspelt"}), groups.ErrNotFound)
			id := groups.ID{Tenant: sim.Ruled, Namespace: "misspelt"}
			ticket, err := r.PrepareDelete(ctx, id)
			l.ErrorIs(r.FinishDelete(ctx, id, ticket), groups.ErrNotFound)
			return err
		})
		l.put("one", "g", "old")
		l.restore(l.c, at)
		l.has("one/g old")
		l.NoError(limits.Check(l.a))
	}, changes...)
}

func TestTheMarkOfAHoleOnGroupsEndsWhenItIsRestored(t *testing.T) {
	playLibrary(t, func(l library) {
		at := l.NewPlace()
		l.loseOnTwoDisks(func() {
			l.put("one", "g", "lost")
			l.backUp(l.a, at, place.Whole)
		})
		l.acceptEverything()
		l.restore(l.c, at)
		l.has("one/g lost")
		l.Await("the mark has ended", func() bool {
			_, marked := l.read()
			return !marked
		})
	})
}

func TestGroupsAndLimitsStayMarkedWhenTheirDoubtExpires(t *testing.T) {
	playLibrary(t, func(l library) {
		limits := l.StartLimits()
		l.loseOnTwoDisks(func() {
			l.NoError(limits.Set(l.a))
			l.NoError(l.rulers.Load(l.a, "lost")) // last, since the narrowing below is wrong if the group records a row
		})
		old := l.World.Now().Add(-40 * oneDay)
		l.NoError(l.Accept(l.c, adminapi.AcceptRequest{All: true, From: old, To: old}))
		l.retain(7 * oneDay)
		l.Await("the loss's day is purged", func() bool { return l.a.Node.View.PurgeLine().Start() > old.UnixMilli() })
		l.a.Kill()
		l.Converge()
		_, err := l.rulers.Groups(l.a)
		l.ErrorContains(err, "an operator accepted their loss")
		l.ErrorContains(limits.Check(l.a), "may have been lost")
	}, noSeals, oneControl, hastyPurge)
}

func TestLimitsThatWereReadAsTheirLossWasAcceptedAreReadAgain(t *testing.T) {
	play(t, func(s *story) {
		limits, at := s.StartLimits(), s.NewPlace()
		s.NoError(limits.Set(s.a))
		s.backUp(s.a, at, place.Whole)
		s.Converge()
		s.loseOnTwoDisks(s.c.Wipe)
		var asked bool
		lift := s.delay(500*time.Millisecond, func(p simnet.Packet) bool {
			selected := p.To == s.a.Addr && p.Reply && p.Method == "quota.changes"
			asked = asked || selected
			return selected
		})
		for !asked {
			s.Sleep(10 * time.Millisecond)
		}
		s.NoError(s.Accept(s.c, adminapi.AcceptRequest{All: true}))
		s.Sleep(2 * time.Second)
		lift()
		s.restore(s.c, at)
		s.Sleep(time.Second)
		s.True(s.confirms(s.a))
		s.NotEmpty(s.a.Node.Quota.Settings().Values)
	})
}

func TestLimitsThatFillAnAcceptedHoleAreEnforced(t *testing.T) {
	play(t, func(s *story) {
		limits, at := s.StartLimits(), s.NewPlace()
		s.NoError(limits.Set(s.a))
		s.backUp(s.a, at, place.Whole)
		s.Converge()
		s.loseOnTwoDisks(s.c.Wipe)
		s.acceptEverything()
		s.restore(s.c, at)
		s.Sleep(time.Second)
		for _, h := range s.Hosts {
			s.True(s.confirms(h))
			s.NotEmpty(h.Node.Quota.Settings().Values)
		}
	})
}
