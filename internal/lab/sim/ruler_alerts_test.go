package sim_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	promrules "github.com/prometheus/prometheus/rules"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/ruler"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

var errStoryRefuses = &ruler.RefusedError{Err: errors.New("the story refuses it")}

// slowQueries makes the queries that have a word take some time.
func (q *queried) slowQueries(word string, length time.Duration) {
	q.onAnswer = func(ctx context.Context, h *sim.Host, text string) error {
		if strings.Contains(text, word) && !sched.Sleep(ctx, h.Process, length) {
			return errStoryRefuses
		}
		return nil
	}
}

func (q *queried) refuseQueries(word string) {
	q.onAnswer = func(_ context.Context, _ *sim.Host, text string) error {
		if strings.Contains(text, word) {
			return errStoryRefuses
		}
		return nil
	}
}

func (q *queried) refuseWrites() {
	q.onRecord = func(context.Context, *sim.Host, promql.Vector) error { return errStoryRefuses }
}

func TestAGroupResolvesOnlyItsOwnAlerts(t *testing.T) {
	playQueried(t, func(q *queried) {
		groups, mend := queriedPlace.InStep(6, 5*time.Second), func(float64) {}
		for _, g := range groups {
			mend = q.gauge(fmt.Sprintf(`up{service=%q}`, g), 0)
			q.load(`{name: %[1]s, interval: 5s, rules: [{alert: Down, expr: 'up{service=%[1]q} == 0'}]}`, g)
		}
		q.Sleep(20 * time.Second)
		q.downInTurn()
		q.Len(q.sentAs(promrules.StateFiring), len(groups))
		q.Empty(q.sentAs(promrules.StateInactive))

		q.evaluatorOf(groups[5]).Kill()
		mend(1)
		q.Sleep(takeover)
		q.Len(q.sentAs(promrules.StateInactive), 1)
		for _, n := range q.notices {
			q.Contains(n.Expr, fmt.Sprintf("%q", n.Labels.Get("service")))
		}
	})
}

func TestANodeThatIsCutOffDoesNotRepeatThatAnAlertHasResolved(t *testing.T) {
	playQueried(t, func(q *queried) {
		set := q.gauge("errors", 1)
		q.load(`{name: g, interval: 5s, rules: [{alert: Errors, expr: errors > 0}]}`)
		q.Sleep(20 * time.Second)
		set(0)
		q.Sleep(10 * time.Second)
		q.NotEmpty(q.sentAs(promrules.StateInactive))
		away := q.evaluatorOf("g")
		q.cut(away, q.besides(away)...)
		set(1)
		q.notices = nil
		q.Sleep(90 * time.Second)
		q.NotEmpty(q.sentAs(promrules.StateFiring))
		q.Empty(q.sentAs(promrules.StateInactive))
	})
}

func TestANodeThatIsOutvotedSendsNoAlerts(t *testing.T) {
	playQueried(t, func(q *queried) {
		set := q.gauge("errors", 1)
		for i := range 12 {
			q.load(`{name: g%d, interval: 5s, rules: [{alert: Errors%[1]d, expr: errors > 0}]}`, i)
		}
		q.Sleep(20 * time.Second)
		q.cut(q.a, q.b)
		q.notices = nil
		q.Sleep(20 * time.Second)
		set(0)
		q.Sleep(90 * time.Second)
		q.Len(q.sentAs(promrules.StateInactive), 12)
		q.Empty(q.sentAs(promrules.StateFiring))
	})
}

func TestARuleOverItsLimitOnTemplateQueriesKeepsItsAlerts(t *testing.T) {
	playQueried(t, func(q *queried) {
		var last func(float64)
		for i := range 65 {
			last = q.gauge(fmt.Sprintf(`up{host="%d"}`, i), float64(i/64))
		}
		q.load(`{name: g, interval: 5s, rules: [{alert: Down, expr: up == 0, labels: {team: '%s'}}]}`,
			`{{ range $i := 16 }}{{ printf "vector(%s + %d)" $labels.host $i | query | first | value }}{{ end }}`)
		q.Sleep(15 * time.Second)
		before := q.stateOf("g").Rules[0]
		q.Len(before.Alerts, 64)
		last(0)
		q.Sleep(10 * time.Second)
		after := q.stateOf("g").Rules[0]
		q.Contains(after.Error, "over the limit")
		q.Equal(before.Alerts, after.Alerts)
	})
}

func TestAQueryDuringWhichATenantWasDeletedFiresNoAlert(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.gauge("up", 1)
		for i := range 9 {
			q.load(`{name: g%d, interval: 1s, rules: [{alert: Gone, expr: absent(up)}]}`, i)
		}
		q.Sleep(10 * time.Second)
		q.slowQueries("up", 400*time.Millisecond)
		for range 8 {
			q.NoError(q.DeleteTenant(adminapi.DeleteRequest{Name: sim.Ruled}))
			q.Sleep(150 * time.Millisecond)
			q.NoError(q.DeleteTenant(adminapi.DeleteRequest{Name: sim.Ruled, Undo: true}))
			q.Sleep(2300 * time.Millisecond)
		}
		q.Empty(q.notices)
	})
}

func TestAfterAnOutageARuleWithNoAlertWaitsForSenders(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.gauge("up", 1)
		q.load(`{name: g, interval: 5s, rules: [{alert: Gone, expr: 'absent_over_time(up[2m])'}]}`)
		q.load(`{name: copying, interval: 10s, rules: [{record: copy, expr: up}]}`)
		q.load(`{name: reading, interval: 1s, rules: [{alert: NoCopy, expr: absent(copy)}]}`)
		q.Sleep(30 * time.Second)
		stopped := q.World.Now()
		q.delivered, q.notices = func() time.Time { return stopped }, nil
		q.down(6*time.Minute, q.Hosts...)
		q.Sleep(40 * time.Second)
		q.delivered = q.World.Now
		q.Sleep(2*lookEvery + time.Minute) // late rows begin the wait again
		q.Empty(q.notices)
		q.Empty(q.stateOf("g").Rules[0].Error)
	})
}

func TestARefusedRuleHoldsUpOnlyTheRulesThatReadIt(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.gauge("up", 0)
		q.refuseQueries("latency")
		q.load(`{name: g, interval: 5s, rules: [{record: worst, expr: latency, labels: {of: pods}},
			{alert: Unrelated, expr: up == 0, annotations: {peers: '{{ query "up" | len }}'}},
			{alert: OtherLabels, expr: 'absent(worst{of="nodes"})'},
			{alert: InTemplate, expr: up == 0, labels: {peers: '{{ query "worst" | len }}'}},
			{alert: InQuery, expr: absent(worst)}]}`)
		q.Sleep(20 * time.Second)
		q.Equal([]string{`{alertname="OtherLabels", of="nodes"}`, `{alertname="Unrelated"}`}, q.sentAs(promrules.StateFiring))
	})
}

func TestAnAlertOfAGroupThatTakesMinutesFires(t *testing.T) {
	playQueried(t, func(q *queried) {
		set := q.gauge("up", 1)
		q.slowQueries("latency", 140*time.Second)
		q.load(`{name: g, interval: 10s, rules: [{alert: Down, expr: up == 0}, {record: a, expr: latency}, {record: b, expr: latency}]}`)
		q.Sleep(time.Minute)
		set(0)
		q.Sleep(250 * time.Second) // until its second evaluation has begun
		q.NotEmpty(q.sentAs(promrules.StateFiring))
	})
}

func TestAChangeOrADeletionEndsASlowEvaluation(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.gauge("latency", 1)
		q.slowQueries("latency", time.Minute)
		for _, g := range []string{"changed", "deleted"} {
			q.load(`{name: %s, interval: 2s, rules: [{record: old, expr: latency}, {alert: Old, expr: vector(1)}]}`, g)
		}
		q.Sleep(takeover)
		q.load(`{name: changed, interval: 2s, rules: [{alert: New, expr: vector(1)}]}`)
		q.deleteGroup("deleted")
		for _, wait := range []time.Duration{5 * time.Second, time.Minute} {
			q.Sleep(wait)
			q.Equal([]string{`{alertname="New"}`}, q.sentAs(promrules.StateFiring))
		}
		q.Empty(q.rowsOf("old"))
	})
}

func TestATakeoverKeepsTheWaitAndTheTextOfAnAlertThatIsKeptFiring(t *testing.T) {
	playQueried(t, func(q *queried) {
		set := q.gauge("errors", 7)
		q.load(`{name: g, interval: 5s, rules: [{alert: Errors, expr: errors > 0, keep_firing_for: 2m, annotations: {count: '{{ $value }}'}}]}`)
		q.Sleep(20 * time.Second)
		set(0)
		ended := q.World.Now()
		q.downInTurn()
		q.Sleep(time.Minute)
		for _, n := range q.notices {
			q.Equal("7", n.Annotations.Get("count"))
		}
		q.WithinRange(q.notices[len(q.notices)-1].ResolvedAt, ended.Add(2*time.Minute), ended.Add(2*time.Minute+6*time.Second))
	})
}

func TestAnAlertThatWasSentAsResolvedDoesNotReturnWithATakeover(t *testing.T) {
	playQueried(t, func(q *queried) {
		set := q.gauge("errors", 1)
		q.load(`{name: g, interval: 5s, rules: [{record: first, expr: latency}, {alert: Errors, expr: errors > 0}]}`)
		q.Sleep(20 * time.Second)
		q.refuseWrites()
		set(0)
		q.Sleep(10 * time.Second)
		q.evaluatorOf("g").Kill()
		q.onRecord = nil
		q.slowQueries("latency", 15*time.Second)
		q.Sleep(time.Minute)
		resolved := false
		for _, n := range q.notices {
			q.False(resolved && n.State == promrules.StateFiring)
			resolved = n.State == promrules.StateInactive
		}
		q.True(resolved)
	})
}

// doubtBesideC has the other two nodes lose their disks, and return after a while.
func (q *queried) doubtBesideC(away time.Duration) {
	for _, h := range q.besides(q.c) {
		h.Kill()
		h.Wipe()
	}
	q.down(away, q.a, q.b)
	q.Sleep(takeover)
	_, err := q.Groups(q.c)
	q.ErrorContains(err, "in doubt")
}

func TestRunningGroupsGoOnInADoubt(t *testing.T) {
	playQueried(t, func(q *queried) {
		var own []string
		for i := range 12 {
			q.load(`{name: g%d, interval: 5s, rules: [{record: g%[1]d, expr: vector(1)}]}`, i)
		}
		q.Sleep(20 * time.Second)
		for i := range 12 {
			if g := fmt.Sprint("g", i); q.evaluatorOf(g) == q.c {
				own = append(own, g)
			}
		}
		q.NotEmpty(own)
		q.doubtBesideC(10 * time.Second)
		for _, g := range own {
			q.WithinDuration(q.World.Now(), time.UnixMilli(q.stateOf(g).Evaluated), 10*time.Second, g)
		}
	}, noSeals)
}

func TestADeletedTenantsAlertsStopInADoubt(t *testing.T) {
	playQueried(t, func(q *queried) {
		for i := range 12 {
			q.load(`{name: g%d, interval: 5s, rules: [{alert: A%[1]d, expr: vector(1)}]}`, i)
		}
		q.Sleep(20 * time.Second)
		q.doubtBesideC(0)
		q.NoError(q.DeleteTenant(adminapi.DeleteRequest{Name: sim.Ruled}))
		q.Sleep(2 * time.Second)
		q.notices = nil
		q.Sleep(150 * time.Second)
		q.Empty(q.notices)
	}, noSeals)
}

func TestAlertsGoOnFiringWhileTheClocksAreSetBack(t *testing.T) {
	playRuled(t, func(r *ruled) {
		r.Flip()
		r.Sleep(sim.RuleFor + 2*sim.RuleInterval)
		for _, skew := range []time.Duration{-10 * time.Minute, 0} {
			for _, h := range r.Hosts {
				h.Process.SetSkew(skew)
			}
			r.Sleep(time.Minute)
			_, doubt := r.a.Now()
			r.True(skew == 0 || doubt != nil)
			r.cut(r.a, r.b) // so that groups are recalled meanwhile
			r.Sleep(skew.Abs() / 2)
			r.firing()
		}
	}, patientControl)
}

func TestAGroupThatIsCreatedAgainBeginsItsAlertsAgain(t *testing.T) {
	playQueried(t, func(q *queried) {
		const group = `{name: g, interval: 20s, rules: [{alert: One, expr: vector(1), for: %s}]}`
		q.load(group, "0s")
		q.Sleep(2 * time.Minute)
		q.deleteGroup("g")
		q.Sleep(5 * time.Second)
		q.notices = nil
		q.load(group, "80s")
		q.Sleep(time.Minute)
		q.Empty(q.notices)
		q.Equal(1, current(q.rowsOf("ALERTS"), q.World.Now().UnixMilli()))
	})
}

func TestALoneNodeWithoutControlKeepsTheOthersAlertsFiring(t *testing.T) {
	playRuled(t, func(r *ruled) {
		r.Flip()
		r.Sleep(sim.RuleFor + 2*sim.RuleInterval)
		r.Control.Kill()
		r.b.Kill()
		r.c.Kill()
		r.Sleep(6 * time.Minute)
		r.firing()
		r.Control.Start()
	})
}

func TestAlertsGoOnFiringBesideOneMemberThatKeepsRestarting(t *testing.T) {
	playRuled(t, func(r *ruled) {
		r.Flip()
		r.Sleep(sim.RuleFor + 2*sim.RuleInterval)
		r.b.Kill()
		for range 75 {
			r.c.Kill()
			r.c.AwaitServing()
			r.Sleep(4 * time.Second)
		}
		r.firing()
	}, patientControl)
}
