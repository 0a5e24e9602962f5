package sim_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/query"
)

const (
	oneDay  = 24 * time.Hour
	oneYear = 365 * oneDay
)

func oneControl(s *sim.Settings) { s.Controls = 1 }

// hastyPurge leaves only the horizon between a wrong clock and the rows.
func hastyPurge(s *sim.Settings) { s.PurgeAfter = time.Second }

// saveAged gives every host a part with rows of the given age.
func (s *story) saveAged(age time.Duration) extent.Day {
	at := s.World.Now().Add(-age)
	s.NoError(s.Write(s.a, s.NewRows(at, s.Series...)))
	s.Converge()
	for _, h := range s.Hosts {
		s.NoError(h.Flush())
	}
	return extent.DayOf(at.UnixMilli())
}

// onTime requires each of the hosts to be sure of the true time.
func (s *story) onTime(hosts ...*sim.Host) {
	for _, h := range hosts {
		now, doubt := h.Now()
		s.NoError(doubt)
		s.WithinDuration(s.World.Now(), now, time.Second)
	}
}

func (s *story) unsureOfTime(hosts ...*sim.Host) {
	for _, h := range hosts {
		_, doubt := h.Now()
		s.Error(doubt)
	}
}

// retain restarts control with another retention. The audit goes by the same setting.
func (s *story) retain(retention time.Duration) {
	s.Control.Kill()
	s.Retention, s.ShortenRetention = retention, true
	s.Control.Start()
	s.Sleep(5 * time.Second)
}

// visible counts the series that a query finds on a day.
func (s *story) visible(day extent.Day) (series int) {
	s.NoError(s.a.Do(func(ctx context.Context, n *node.Node) error {
		answer, err := n.Reader.Select(ctx, query.Request{Tenant: s.Series[0].Tenant, MinTime: day.Start(), MaxTime: day.End()})
		series = len(answer.Series)
		return err
	}))
	return series
}

func TestAMachineWithControlAndANodeBootsAYearAhead(t *testing.T) {
	play(t, func(s *story) {
		s.saveAged(89 * oneDay)
		s.Control.Kill()
		s.a.Kill()
		s.c.Kill() // so that the machine's two processes would be most of the clocks
		s.SetSkew(s.a.Addr, oneYear)
		s.SetSkew("c0", oneYear)
		s.Control.Start()
		s.a.AwaitServing()
		s.Sleep(12 * time.Minute)
		s.onTime(s.a, s.b)
		s.c.AwaitServing()
		s.unaided()
		s.onTime(s.Hosts...)
	}, oneControl, hastyPurge)
}

func TestAllClocksAreAYearAheadForTenSeconds(t *testing.T) {
	play(t, func(s *story) {
		s.saveAged(89 * oneDay)
		s.SetCommonSkew(oneYear)
		s.Sleep(10 * time.Second)
		s.unsureOfTime(s.Hosts...)
		s.SetCommonSkew(0)
		s.Sleep(10 * time.Second)
		s.onTime(s.Hosts...)
		s.whole(s.Hosts...)
	}, oneControl, hastyPurge)
}

// A step of under a minute is believed at once. The seconds before it must not count twice.
func TestClocksThatStepAheadGainNoMoreTimeThanHasPassedSince(t *testing.T) {
	const midnight = 20 * time.Second
	for step := 10 * time.Second; step < midnight; step += 2 * time.Second {
		t.Run(step.String(), func(t *testing.T) {
			play(t, func(s *story) {
				s.saveAged(oneDay)
				s.Sleep(step - s.World.Elapsed())
				s.SetCommonSkew(50 * time.Second)
				for s.World.Elapsed() < midnight {
					s.whole(s.a) // the audit knows when the day may expire
					s.Sleep(100 * time.Millisecond)
				}
			}, oneControl, func(s *sim.Settings) { s.Retention, s.ToMidnight = oneDay, midnight })
		})
	}
}

func TestAllMachinesBootAYearAhead(t *testing.T) {
	play(t, func(s *story) {
		s.saveAged(89 * oneDay)
		s.Control.Kill()
		for _, h := range s.Hosts {
			h.PowerCut()
		}
		s.SetCommonSkew(oneYear)
		s.Control.Start()
		for _, h := range s.Hosts {
			h.Start()
		}
		s.Sleep(5 * time.Minute)
		s.whole(s.Hosts...)
		s.Contains(s.Status(s.a).Warnings[0], "ahead of the committed time")
		s.WithinDuration(s.World.Now(), s.a.Node.View.Clock.Committed(), 6*time.Minute)
	}, oneControl, hastyPurge)
}

func TestANodeThatWaitsForControlHasNoTime(t *testing.T) {
	play(t, func(s *story) {
		s.Control.Kill()
		s.a.Stop()
		s.SetSkew(s.a.Addr, -time.Hour)
		s.a.Start()
		s.Sleep(5 * time.Second)
		s.unsureOfTime(s.a)
		s.onTime(s.b, s.c)
		s.Control.Start()
		s.a.AwaitServing()
		s.Sleep(time.Second)
		s.onTime(s.Hosts...)
	})
}

// To the node this looks like a suspension, during which its monotonic clock would have stood still.
func TestANodeWhoseClockJumpsIsUnsureUntilItHearsControl(t *testing.T) {
	play(t, func(s *story) {
		s.Control.Kill()
		s.Sleep(time.Second)
		s.SetSkew(s.a.Addr, time.Hour)
		s.unsureOfTime(s.a)
		s.Control.Start()
		s.Sleep(10 * time.Second)
		s.onTime(s.Hosts...)
	})
}

func TestAReplyThatWaitedForAPausedNodeDoesNotSetItsTimeBack(t *testing.T) {
	play(t, func(s *story) {
		s.Sleep(2 * time.Second)
		s.a.Process.Pause()
		s.Sleep(12 * time.Minute)
		s.Control.Kill()
		s.a.Process.Resume()
		s.Sleep(time.Second)
		now, _ := s.a.Now()
		s.WithinDuration(s.World.Now(), now, time.Second)
		s.Control.Start()
	})
}

func TestAShortenedRetentionCanBeUndone(t *testing.T) {
	play(t, func(s *story) {
		old := s.saveAged(80 * oneDay)
		s.retain(oneDay)
		s.Zero(s.visible(old))
		status := s.Status(s.a)
		s.Equal("1d", status.Period)
		s.Contains(status.Warnings[0], "will be deleted for good in 1d")

		// Hidden rows are still repaired.
		s.a.Wipe()
		s.a.AwaitServing()
		s.Converge()
		s.True(holdsAll(s.a, s.b))

		s.retain(90 * oneDay)
		s.Equal(len(s.Series), s.visible(old))
		s.Empty(s.Status(s.a).Warnings)
		s.whole(s.Hosts...)
	})
}

func TestALongerRetentionTakesOlderRowsUnlessTheirDayWasPurged(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.Sleep(time.Minute)
		s.retain(oneYear)
		old := s.saveAged(200 * oneDay)
		s.Equal(len(s.Series), s.visible(old))
		s.Nil(s.Status(s.a).PurgeLine)

		s.retain(90 * oneDay)
		s.Await("the day is purged", func() bool { return s.a.Node.Store.PurgeLine() > old })
		s.Purged = old + 1
		s.retain(oneYear)
		status := s.Status(s.a)
		s.Equal(old+1, *status.Horizon)
		s.Equal(old+1+365, *status.AppliesFrom)
	}, hastyPurge)
}

func TestAnOldCopyOfControlUndoesNoLongerRetention(t *testing.T) {
	for name, c := range map[string]struct {
		flag     time.Duration
		powerCut bool
	}{
		"with its old setting":              {flag: 90 * oneDay},
		"with it, and the whole site":       {flag: 90 * oneDay, powerCut: true},
		"with the present one":              {flag: oneYear},
		"with that one, and the whole site": {flag: oneYear, powerCut: true},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				s.save(s.a)
				s.Sleep(time.Minute)
				backup := s.Control.Backup()
				s.retain(oneYear)
				old := s.saveAged(200 * oneDay)
				if c.powerCut {
					s.cutPower()
				}
				s.Retention, s.ShortenRetention = c.flag, false
				s.Control.Restore(backup)
				s.Retention = oneYear // for the audit
				for _, h := range s.Hosts {
					h.Start()
				}
				for range 3000 {
					for _, h := range s.Hosts {
						s.False(h.Serving() && h.Node.View.Horizon() > old, "%s hides the older rows", h)
					}
					s.Sleep(time.Millisecond)
				}
				s.Sleep(time.Minute)
				s.Equal(len(s.Series), s.visible(old))
				s.unaided()
			}, hastyPurge)
		})
	}
}

func TestANodeThatMissedAShorterRetentionDoesNotUndoIt(t *testing.T) {
	play(t, func(s *story) {
		old := s.saveAged(80 * oneDay)
		s.c.Kill()
		s.retain(10 * oneDay)
		s.Control.Kill()
		s.ShortenRetention = false
		s.Control.Start()
		s.c.AwaitServing()
		s.Sleep(time.Minute)
		s.Zero(s.visible(old))
	})
}

func TestAnOldCopyOfControlDoesNotCutShortTheWaitOfRowsThatWereHiddenSince(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.Sleep(11 * time.Minute)
		backup := s.Control.Backup()
		s.retain(oneYear)
		old := s.saveAged(200 * oneDay)
		s.retain(90 * oneDay)
		s.Control.Restore(backup)
		s.Sleep(5 * time.Minute)
		s.retain(oneYear)
		s.Equal(len(s.Series), s.visible(old))
	}, func(s *sim.Settings) { s.PurgeAfter = 10 * time.Minute })
}

func TestADoubtDoesNotEndByControlsSlowClock(t *testing.T) {
	// The wiped nodes start soon after control, or so late that it has long had only the old members' word.
	for _, late := range []time.Duration{2 * time.Second, 20 * time.Second} {
		t.Run(late.String(), func(t *testing.T) { playDoubtUnderASlowClock(t, late) })
	}
}

func playDoubtUnderASlowClock(t *testing.T, late time.Duration) {
	play(t, func(s *story) {
		s.SetSkew("c0", -time.Hour)
		joiner := s.outsiders()[0]
		s.delay(time.Second, calls(joiner, "control.propose"))
		s.NoError(s.Drain(s.a.ID, false))
		s.Sleep(500 * time.Millisecond)
		s.a.Isolate()
		s.c.Isolate()
		s.Await("the joiner is seated", func() bool { return s.proven(joiner) })
		s.save(joiner)
		s.b.Wipe()
		joiner.Wipe()
		s.loseControl()
		s.heal()
		s.Sleep(late)
		s.b.Start()
		joiner.Start()
		s.awaitRebuilt(s.a)
		s.awaitRebuilt(s.c)
		s.Sleep(5 * time.Second)
		now := s.World.Now()
		s.True(s.Table().At(s.Series[0].Key).Halted())
		s.Error(s.Query(s.c, query.Request{
			Tenant: s.Series[0].Tenant, MinTime: now.Add(-5 * time.Minute).UnixMilli(), MaxTime: now.UnixMilli(),
		}))
		s.NoError(s.Accept(s.c, adminapi.AcceptRequest{All: true}))
		// The seals may have shown a hole too, which has its write's own times.
		doubts := slices.DeleteFunc(slices.Clone(s.Table().At(s.Series[0].Key).Losses), func(l quorum.Loss) bool { return !l.Extent.IsEmpty() })
		s.NotEmpty(doubts)
		for _, l := range doubts {
			s.WithinDuration(now.Add(10*time.Minute), time.UnixMilli(l.MaxTime), time.Minute)
		}
	}, nodes(4), oneControl)
}

// current requires that a query with no time, through each of the hosts, is of the true time or just after.
func (s *story) current(hosts ...*sim.Host) {
	for _, h := range hosts {
		at, doubt := h.Node.Session.Routes.Now()
		s.NoError(doubt)
		s.GreaterOrEqual(at.UnixMilli(), s.World.Now().Add(-5*time.Millisecond).UnixMilli(), "the time of %s trails", h)
		s.WithinDuration(s.World.Now(), at, time.Second)
	}
}

func TestLateRepliesFromControlDoNotDateAQueryInThePast(t *testing.T) {
	for _, skew := range []time.Duration{0, -40 * time.Second, 40 * time.Second, oneYear} {
		t.Run(fmt.Sprint("a clock that is off by ", skew), func(t *testing.T) {
			play(t, func(s *story) {
				s.a.Kill()
				s.SetSkew(s.a.Addr, skew)
				s.delay(2*time.Second, func(p simnet.Packet) bool {
					return p.To == s.a.Addr && p.Reply && strings.HasPrefix(p.Method, "control.")
				})
				s.a.AwaitServing()
				for range 30 {
					s.current(s.a)
					s.Sleep(time.Second)
				}
				s.Control.Kill()
				s.Sleep(time.Minute)
				s.current(s.a)
				s.Control.Start()
			}, oneControl)
		})
	}
}

func TestLateHeartbeatsDoNotDateAQueryInThePast(t *testing.T) {
	play(t, func(s *story) {
		s.Sleep(10 * time.Second)
		for _, h := range []*sim.Host{s.b, s.c} {
			s.delay(2*time.Second, calls(h, "control.beat"))
		}
		for range 2 { // the second control has only ever had late ones
			s.Sleep(30 * time.Second)
			s.a.Kill()
			s.a.AwaitServing()
			s.current(s.Hosts...)
			lift := s.delay(2*time.Second, calls(s.a, "control.beat"))
			s.Control.Kill()
			s.Control.Start()
			s.Sleep(10 * time.Second)
			lift()
		}
	}, oneControl)
}
