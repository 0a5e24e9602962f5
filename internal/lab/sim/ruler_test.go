package sim_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/rulegaps"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/ruler"
	"github.com/corvane-telemetry/stemma/internal/node/ruler/rulefile"
)

// takeover is the longest that a group may go unevaluated when its node is lost.
const takeover = 30 * time.Second

// ruled is a story in which a tenant has enough groups that each of three nodes evaluates some.
type ruled struct {
	*story
	*sim.Rulers
	groups []string
	// faults are the times in which slots may be missed.
	faults rulegaps.Faults
}

func playRuled(t *testing.T, tell func(*ruled), changes ...setting) {
	t.Helper()
	play(t, func(s *story) {
		r := &ruled{story: s, Rulers: s.StartRulers()}
		for i := range 9 {
			r.groups = append(r.groups, fmt.Sprint("g", i))
			r.NoError(r.Load(s.a, r.groups[i]))
		}
		s.Sleep(15 * time.Second)
		r.CheckCalm(r.groups)
		tell(r)
	}, changes...)
}

// evaluator returns the host that has last evaluated the first group.
func (r *ruled) evaluator() *sim.Host {
	for _, e := range slices.Backward(r.Evaluations) {
		if e.Group == r.groups[0] {
			return r.Host(e.Node)
		}
	}
	r.Cluster.Failf("nobody has evaluated the group")
	return nil
}

func (r *ruled) othersThan(h *sim.Host) []*sim.Host {
	return slices.DeleteFunc(slices.Clone(r.Hosts), func(other *sim.Host) bool { return other == h })
}

func (r *ruled) listed(via *sim.Host) []string {
	groups, err := r.Groups(via)
	r.NoError(err)
	return groups
}

// firing requires that every alert fires, and has done so without a break.
func (r *ruled) firing() {
	for _, group := range r.groups {
		r.True(r.Firing(group), group)
		r.Equal(1, r.Alerts[group].Starts, group)
	}
}

// mayMiss lets slots be missed from now on, for some time.
func (r *ruled) mayMiss(length time.Duration) { r.faults.Add(r.World.Now(), r.World.Now().Add(length)) }

// recordedOutsideFaults requires one row for each slot of every group, up to the last that is due. One that a fault touches may be counted instead.
func (r *ruled) recordedOutsideFaults(via *sim.Host) {
	all := 0
	for _, group := range r.groups {
		times, _ := r.Recorded(via, group)
		r.WithinDuration(r.World.Now(), times[len(times)-1], sim.RuleInterval+time.Second)
		var slots []int64
		for _, at := range times {
			slots = append(slots, at.UnixMilli())
		}
		missing, err := r.faults.CheckSlots(slots, sim.RuleInterval)
		r.NoError(err, group)
		all += missing
	}
	r.GreaterOrEqual(r.Counted("iterations_given_up"), float64(all), "a missing slot is not counted")
}

func TestAnotherNodeTakesOverAGroupAndItsPendingAlert(t *testing.T) {
	playRuled(t, func(r *ruled) {
		began, lost := r.World.Now(), r.evaluator()
		r.Flip()
		r.Sleep(20 * time.Second)
		r.mayMiss(rulegaps.Takeover)
		lost.Kill()
		r.Sleep(takeover - 4*sim.RuleInterval)
		r.CheckCalm(r.groups)
		r.Sleep(20 * time.Second)
		r.firing()
		r.WithinDuration(began.Add(sim.RuleFor), r.Alerts[r.groups[0]].Heard, sim.RuleInterval+time.Second)

		lost.AwaitServing()
		r.Sleep(15 * time.Second)
		r.CheckCalm(r.groups)
		r.Equal(lost, r.evaluator())
		r.firing()
		r.recordedOutsideFaults(lost)
	})
}

// A shard's first groups go to the member that is ready first, and a moment later to those that they rank highest.
func TestAMemberThatIsReadyLastGoesOnFromWhatTheFirstHasDone(t *testing.T) {
	play(t, func(s *story) {
		r := &ruled{story: s, Rulers: s.StartRulers()}
		r.Interval, r.Slow = time.Second, 100*time.Millisecond
		r.Flip()
		for i := range 30 {
			r.groups = append(r.groups, fmt.Sprint("g", i))
			r.NoError(r.Load(s.a, r.groups[i]))
		}
		var lifts []func()
		for i, h := range r.Hosts {
			lifts = append(lifts, r.delay(time.Duration(1+4*i)*100*time.Millisecond, calls(h, "query.")))
		}
		r.Sleep(3 * time.Second)
		for _, lift := range lifts {
			lift()
		}
		r.Sleep(10 * time.Second)
		r.NoError(r.Do(r.a, func(ctx context.Context, own *ruler.Ruler) error {
			groups, _, err := own.Report(ctx, sim.Ruled)
			moved := false
			for _, g := range groups {
				first := r.Evaluations[slices.IndexFunc(r.Evaluations, func(e sim.Evaluation) bool { return e.Group == g.Name })]
				r.Equal(first.Slot.UnixMilli(), g.Rules[1].Alerts[0].ActiveAt, g.Name)
				moved = moved || first.Node != g.Node
			}
			r.True(moved)
			return err
		}))
	})
}

func TestATakeoverJustAfterAChangeOfScheduleKeepsTheAlerts(t *testing.T) {
	for name, change := range map[string]func(*ruled){
		"interval": func(r *ruled) { r.Interval += 7013 * time.Millisecond },
		"offset":   func(r *ruled) { r.Offset += 1300 * time.Millisecond },
	} {
		t.Run(name, func(t *testing.T) {
			playRuled(t, func(r *ruled) {
				r.Flip()
				r.Sleep(sim.RuleFor + 15*time.Second)
				group, lost := r.groups[0], r.evaluator()
				began := r.Alerts[group].ActiveAt
				for range 2 {
					change(r)
					r.NoError(r.Load(r.othersThan(lost)[0], group))
				}
				lost.Kill()
				r.Sleep(5 * time.Minute)
				r.firing()
				r.Equal(began, r.Alerts[group].ActiveAt)
			})
		})
	}
}

func TestAReportDuringTheTakeoverOfAnEditedGroupHasItsAlertOrIsRefused(t *testing.T) {
	playRuled(t, func(r *ruled) {
		r.Flip()
		r.Sleep(sim.RuleFor + 15*time.Second)
		lost := r.evaluator()
		via := r.othersThan(lost)[0]
		for _, group := range r.groups {
			r.NoError(r.Load(via, group))
		}
		lost.Kill()
		r.Await("a report is whole", func() (whole bool) {
			r.Sleep(200 * time.Millisecond)
			r.NoError(r.Do(via, func(ctx context.Context, own *ruler.Ruler) error {
				groups, doubts, err := own.Report(ctx, sim.Ruled)
				if whole = doubts.Refusal == nil; whole {
					r.Len(groups[0].Rules[1].Alerts, 1)
				}
				return err
			}))
			return whole
		})
	})
}

func TestEachSlotIsRecordedOrCountedWhenGroupsChangeHandsAgainAndAgain(t *testing.T) {
	playRuled(t, func(r *ruled) {
		for i := range 12 {
			h := r.Hosts[i%len(r.Hosts)]
			lift := r.delay(time.Second, calls(r.Hosts[(i+1)%len(r.Hosts)], "query."))
			r.mayMiss(rulegaps.Takeover + 3*time.Second) // a takeover makes three of those calls
			h.Kill()
			r.Sleep(time.Duration(i) * 700 * time.Millisecond)
			h.AwaitServing()
			for _, group := range r.groups[:i%2*len(r.groups)] {
				r.Refused = append(r.Refused, "signal:"+group)
			}
			if len(r.Refused) > 0 {
				r.mayMiss(10 * time.Second)
			}
			r.Sleep(10 * time.Second)
			r.Refused = nil
			lift()
		}
		r.Sleep(takeover)
		r.recordedOutsideFaults(r.a)
	})
}

func TestAnEvaluationIsFinishedWhenItsGroupMoves(t *testing.T) {
	playRuled(t, func(r *ruled) {
		for i := range 20 { // these save rows half way, so their next evaluator takes the slot for done
			on := rulefile.Text(fmt.Sprint("on:chained", i))
			r.NoError(r.LoadRules(r.a, string(on), rulefile.Rule{Record: on, Expr: "signal"}, rulefile.Rule{Alert: "Chained", Expr: on}))
		}
		for _, lost := range r.Hosts {
			lost.Kill()
			r.Sleep(takeover)
			r.Evaluations, r.Slow = nil, sim.RuleInterval/3
			lost.AwaitServing()
			r.Sleep(takeover)
			last := map[string]time.Time{}
			slices.SortFunc(r.Evaluations, func(a, b sim.Evaluation) int { return a.Slot.Compare(b.Slot) })
			for _, e := range r.Evaluations {
				r.True(last[e.Group].IsZero() || e.Slot.Sub(last[e.Group]) <= sim.RuleInterval, "%s after %v", e.Group, last[e.Group])
				last[e.Group] = e.Slot
			}
		}
	})
}

func TestAGroupMovesOnceEachWayAndMissesNoSlotWhenAStandInComesAndGoes(t *testing.T) {
	play(t, func(s *story) {
		r := &ruled{story: s, Rulers: s.StartRulers()}
		r.Interval = 15 * time.Second // longer than a takeover
		for i := range 60 {
			r.groups = append(r.groups, fmt.Sprint("g", i))
			r.NoError(r.Load(s.a, r.groups[i]))
		}
		r.Sleep(takeover)
		lost := r.evaluator()
		r.Evaluations = nil
		r.Sleep(r.Interval)
		lost.Kill()
		r.Await("a stand-in is seated", func() bool {
			return r.othersThan(lost)[0].Node.View.Shards(rows.TenantRange(sim.Ruled))[0].Awaits(lost.ID)
		})
		r.Sleep(takeover)
		lost.AwaitServing()
		r.Sleep(2 * takeover)
		r.Equal(lost, r.evaluator())
		last, nodes := map[string]time.Time{}, map[quorum.NodeID]bool{}
		for _, e := range r.Evaluations {
			r.True(last[e.Group].IsZero() || e.Slot.Sub(last[e.Group]) <= r.Interval, "%s after %v", e.Group, last[e.Group])
			last[e.Group], nodes[e.Node] = e.Slot, true
		}
		r.Len(nodes, quorum.Replicas)
	}, nodes(6), patient)
}

func TestGroupsWaitForEachOtherWhileQueriesAreSlow(t *testing.T) {
	playRuled(t, func(r *ruled) {
		for len(r.groups) < 150 {
			r.groups = append(r.groups, fmt.Sprint("g", len(r.groups)))
			r.NoError(r.Load(r.a, r.groups[len(r.groups)-1]))
		}
		r.Slow = 3 * sim.RuleInterval
		r.mayMiss(2 * r.Slow) // the last slow query may begin at its end
		r.Sleep(r.Slow)
		r.Less(r.Running, 100)
		r.Slow = 0
		r.Sleep(takeover)
		r.CheckCalm(r.groups)
		r.recordedOutsideFaults(r.a)
	})
}

func TestARuleCountsTheRecordingsThatThereAre(t *testing.T) {
	playQueried(t, func(q *queried) {
		const counting = "count_over_time(beat[1m])"
		q.gauge("signal", 1)
		q.load(`{name: g, interval: 5s, rules: [{record: beat, expr: signal}, {record: beats, expr: '%s'}]}`, counting)
		q.Sleep(2 * time.Minute)
		for _, away := range [][]*sim.Host{{q.a}, {q.b}, {q.c}, {q.a, q.b}} {
			q.down(takeover, away...)
			q.Sleep(takeover)
		}
		q.refuseQueries("signal")
		q.mayMiss(takeover)
		q.Sleep(takeover)
		q.onAnswer = nil
		q.Sleep(takeover)
		q.Equal(q.oneAtEverySlot("beat", 5*time.Second), q.oneAtEverySlot("beats", 5*time.Second))
		q.isPrometheuss("beats", counting)
	})
}

func TestWhatOneRuleMissesIsCountedThroughTakeovers(t *testing.T) {
	playRuled(t, func(r *ruled) {
		r.NoError(r.LoadRules(r.a, "two", rulefile.Rule{Record: "beat", Expr: "signal"}, rulefile.Rule{Record: "copy:two", Expr: "past"}))
		r.Sleep(takeover)
		r.Refused, r.groups = []string{"past"}, append(r.groups, "two")
		began := r.World.Now()
		for _, h := range r.Hosts {
			r.Sleep(takeover)
			h.Kill()
			h.AwaitServing()
		}
		r.faults.Add(began, r.World.Now().Add(rulegaps.Takeover))
		r.Refused = nil
		r.Sleep(takeover)
		r.recordedOutsideFaults(r.a)
	})
}

func TestADeletedGroupsSeriesEndUnlessAnotherGroupGoesOnWithThem(t *testing.T) {
	playRuled(t, func(r *ruled) {
		renamed, ended := r.groups[0], r.groups[1]
		r.NoError(r.LoadRules(r.a, "new", rulefile.Rule{Record: rulefile.Text("copy:" + renamed), Expr: "signal"}))
		r.Sleep(takeover)
		r.NoError(r.Delete(r.a, renamed))
		r.NoError(r.Delete(r.a, ended))
		r.Sleep(takeover)
		_, markers := r.Recorded(r.a, renamed)
		r.Empty(markers)
		times, markers := r.Recorded(r.a, ended)
		r.Len(markers, 1)
		r.WithinRange(markers[0], times[len(times)-1], times[len(times)-1].Add(2*sim.RuleInterval))
	})
}

func TestRulesThatShareAPollMissNoSavedRow(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.drop(fetches(s.c))
		s.drop(calls(s.c, "repair."))
		for _, h := range []*sim.Host{s.a, s.b} {
			s.drop(func(p simnet.Packet) bool { return p.To == s.c.Addr && calls(h, "ingest.", "repair.")(p) })
		}
		s.save(s.a)
		now := s.World.Now().UnixMilli()
		req := query.Request{Tenant: s.Series[0].Tenant, MinTime: now - 60_000, MaxTime: now}
		s.NoError(s.QueryAsRules(s.c, req, req))

		var polls int
		s.heal()
		s.Converge()
		defer s.Intercept(func(p simnet.Packet) (time.Duration, bool) {
			if calls(s.c, "query.")(p) {
				polls++
			}
			return 0, false
		})()
		s.NoError(s.QueryAsRules(s.c, req, req, req))
		s.Equal(1, polls)
	})
}

func TestAnAlertThatEndsDuringATakeoverIsResolved(t *testing.T) {
	playRuled(t, func(r *ruled) {
		r.Flip()
		r.Sleep(sim.RuleFor + 2*sim.RuleInterval)
		r.firing()
		lost := r.evaluator()
		lost.Kill()
		r.Flip()
		r.Sleep(takeover)
		r.False(slices.ContainsFunc(r.groups, r.Firing))
		lost.AwaitServing()
	})
}

func TestAlertsStayAsTheyAreWhileQueriesAreRefusedAndMissedSlotsAreCounted(t *testing.T) {
	playRuled(t, func(r *ruled) {
		r.Flip()
		r.Sleep(sim.RuleFor + 2*sim.RuleInterval)
		began := r.World.Now()
		r.b.Kill()
		r.c.Kill()
		r.Sleep(8 * time.Minute)
		r.firing()
		r.NoError(r.Do(r.a, func(ctx context.Context, own *ruler.Ruler) error {
			groups, doubts, err := own.Report(ctx, sim.Ruled)
			r.Error(doubts.Refusal)
			r.Len(groups, len(r.groups))
			for _, g := range groups {
				r.Contains(g.Rules[1].Error, "fewer than two proven members")
				r.Len(g.Rules[1].Alerts, 1)
			}
			return err
		}))
		r.b.AwaitServing()
		r.c.AwaitServing()
		r.faults.AddOutage(began, r.World.Now())
		r.Sleep(2 * time.Minute)
		r.firing()
		r.recordedOutsideFaults(r.a)
	})
}

func TestARefusedQueryResolvesNoAlert(t *testing.T) {
	playRuled(t, func(r *ruled) {
		r.Flip()
		r.Sleep(sim.RuleFor + 2*sim.RuleInterval)
		for _, h := range r.Hosts {
			r.drop(calls(h, "query."))
		}
		r.faults.AddOutage(r.World.Now(), r.World.Now().Add(6*time.Minute))
		r.Sleep(6 * time.Minute)
		r.firing()
		r.heal()
		r.Sleep(2 * time.Minute)
		r.firing()
		r.recordedOutsideFaults(r.a)
	}, patientControl)
}

func TestTwoEvaluatorsAtOnceRecordEachSlotOnce(t *testing.T) {
	playRuled(t, func(r *ruled) {
		first := r.evaluator()
		second := r.othersThan(first)[0]
		r.Flip()
		r.mayMiss(rulegaps.Takeover)
		r.cut(first, second) // each still has a quorum with the third
		r.Sleep(sim.RuleFor + takeover)
		slots := map[sim.Evaluation]bool{}
		for _, e := range r.Evaluations {
			slots[sim.Evaluation{Group: e.Group, Slot: e.Slot}] = true
		}
		r.Len(r.Evaluations, len(slots), "none is evaluated twice")
		r.Greater(r.Held(), len(r.groups), "some have two nodes that take them for their own")
		r.heal()
		r.Sleep(takeover)
		r.CheckCalm(r.groups)
		r.firing()
		r.recordedOutsideFaults(first)
	}, patientControl)
}

func TestANodeThatWasCutOffLearnsThatItsAlertHasResolvedAndBegunAgain(t *testing.T) {
	playRuled(t, func(r *ruled) {
		r.Flip()
		r.Sleep(20 * time.Second)
		away := r.evaluator()
		r.cut(away, r.othersThan(away)...)
		r.Sleep(15 * time.Second)
		r.Flip()
		r.Sleep(15 * time.Second)
		r.Flip()
		began := r.World.Now()
		r.Sleep(10 * time.Second)
		r.heal()
		r.Sleep(sim.RuleFor)
		r.Equal(away, r.evaluator())
		r.firing()
		r.WithinDuration(began.Add(sim.RuleFor), r.Alerts[r.groups[0]].Heard, sim.RuleInterval+time.Second)
	}, patientControl)
}

func TestRulesGoOnAndChangeWithoutControl(t *testing.T) {
	playRuled(t, func(r *ruled) {
		r.Control.Kill()
		lost := r.evaluator()
		lost.Kill()
		via := r.othersThan(lost)[0]
		r.NoError(r.Delete(via, r.groups[1]))
		r.NoError(r.Load(via, "new"))
		r.Sleep(takeover)
		r.CheckCalm(r.listed(via))
		r.Control.Wipe()
		r.Control.Start()
		lost.Start()
		r.Converge()
		r.Len(r.listed(lost), len(r.groups))
	})
}
