package sim_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	promrules "github.com/prometheus/prometheus/rules"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/ruler/alertnote"
)

// loseNotes keeps each node's notes from the others.
func (q *queried) loseNotes() {
	for _, h := range q.Hosts {
		q.drop(calls(h, "ruler.notes"))
	}
}

func TestAnAlertWhoseRowsWereNeverSavedIsResolvedAfterATakeover(t *testing.T) {
	playQueried(t, func(q *queried) {
		set := q.gauge("errors", 0)
		q.load(`{name: g, interval: 5s, rules: [{alert: Errors, expr: errors > 0}]}`)
		q.Sleep(20 * time.Second)
		q.refuseWrites()
		set(1)
		q.Sleep(10 * time.Second)
		q.NotEmpty(q.sentAs(promrules.StateFiring))
		q.evaluatorOf("g").Kill()
		set(0)
		q.onRecord = nil
		q.Sleep(takeover)
		q.NotEmpty(q.sentAs(promrules.StateInactive))
	})
}

func TestAnAlertWhoseEndWasSavedAndNotSentIsResolvedAfterATakeover(t *testing.T) {
	for name, lastNoteIsLost := range map[string]bool{"by its note": false, "by its marker": true} {
		t.Run(name, func(t *testing.T) {
			playQueried(t, func(q *queried) {
				set := q.gauge("errors", 1)
				q.load(`{name: g, interval: 5s, rules: [{alert: Errors, expr: errors > 0}]}`)
				q.Sleep(20 * time.Second)
				lost, ended := q.evaluatorOf("g"), int64(0)
				if set(0); lastNoteIsLost {
					q.loseNotes()
				}
				q.onRecord = func(_ context.Context, _ *sim.Host, samples promql.Vector) error {
					if samples[0].F != 1 { // its write is stored, and never confirmed
						q.onRecord, ended = nil, samples[0].T
						q.drop(func(p simnet.Packet) bool { return p.To == lost.Addr })
					}
					return nil
				}
				q.Sleep(7 * time.Second)
				lost.Kill()
				q.Empty(q.sentAs(promrules.StateInactive))
				q.Sleep(takeover)
				q.Equal(ended, q.notices[len(q.notices)-1].ResolvedAt.UnixMilli())
			})
		})
	}
}

// keepSilentAlerts has some alerts fire for want of rows which then arrive, so that only keep_firing_for holds them.
func (q *queried) keepSilentAlerts(count int) {
	for i := range count {
		q.gauge(fmt.Sprintf(`beat{i="%d"}`, i), 1)
	}
	q.load(`{name: g, interval: 5s, rules: [{alert: Silent, expr: time() - timestamp(beat) > 10, keep_firing_for: 10m, annotations: {text: '{{ $value }}'}}]}`)
	stopped := q.World.Now()
	q.delivered = func() time.Time { return stopped }
	q.Sleep(25 * time.Second)
	q.delivered = q.World.Now
	q.Sleep(15 * time.Second)
	q.Len(q.stateOf("g").Rules[0].Alerts, count)
}

func TestARestartOfAllMembersKeepsTheTextOfAKeptAlert(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.keepSilentAlerts(1)
		before := q.stateOf("g").Rules[0].Alerts
		q.down(0, q.Hosts...)
		q.Sleep(takeover)
		q.Equal(before, q.stateOf("g").Rules[0].Alerts)
	})
}

func TestAMemberThatWasWipedGetsTheTextsOfManyKeptAlerts(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.keepSilentAlerts(300)
		before, lost := q.stateOf("g").Rules[0].Alerts, q.evaluatorOf("g")
		lost.Kill()
		lost.Wipe()
		for _, h := range q.besides(lost) { // so that it has to ask
			q.drop(calls(h, "ruler.notes"))
		}
		q.down(15*time.Second, lost)
		q.Sleep(takeover)
		q.Equal(lost, q.evaluatorOf("g"))
		q.Equal(before, q.stateOf("g").Rules[0].Alerts)
	})
}

func TestWithNoNotesATakeoverFindsTheWaitAndTheTextOfAKeptAlert(t *testing.T) {
	playQueried(t, func(q *queried) {
		set := q.gauge("errors", 0)
		q.loseNotes()
		q.load(`{name: g, interval: 5s, rules: [{alert: Errors, expr: errors > 0, keep_firing_for: 2m, annotations: {count: '{{ $value }}'}}]}`)
		for _, v := range []float64{0, 7, 0} {
			set(v)
			q.Sleep(20 * time.Second)
		}
		before := q.stateOf("g").Rules[0].Alerts
		q.Len(before, 1)
		q.evaluatorOf("g").Kill()
		q.Sleep(takeover)
		q.Equal(before, q.stateOf("g").Rules[0].Alerts)
	})
}

func TestWithNoNotesATakeoverFindsTheAlertsOfAFormerSchedule(t *testing.T) {
	playQueried(t, func(q *queried) {
		const group = `{name: g, interval: %s, rules: [{alert: Errors, expr: errors > 0}]}`
		set := q.gauge("errors", 0)
		q.loseNotes()
		q.load(group, "5s")
		q.Sleep(20 * time.Second)
		set(1)
		q.Sleep(20 * time.Second)
		before, lost := q.stateOf("g").Rules[0].Alerts, q.evaluatorOf("g")
		q.Len(before, 1)
		q.load(group, "12013ms")
		lost.Kill()
		q.Sleep(takeover)
		q.Equal(before, q.stateOf("g").Rules[0].Alerts)
	})
}

func TestAlertsThatALimitHasDroppedDoNotReturnWithATakeover(t *testing.T) {
	playQueried(t, func(q *queried) {
		sets := []func(float64){q.gauge(`up{i="a"}`, 1), q.gauge(`up{i="b"}`, 1)}
		mend := q.gauge(`up{i="old"}`, 0)
		q.load(`{name: g, interval: 1m, limit: 1, rules: [{alert: Down, expr: up == 0}]}`)
		q.Await("it fires", func() bool { return len(q.notices) > 0 })
		for _, set := range sets {
			set(0)
		}
		mend(1)
		for q.stateOf("g").Rules[0].Error == "" {
			q.Sleep(time.Second)
		}
		q.Sleep(3 * time.Second)
		q.notices = nil
		q.evaluatorOf("g").Kill()
		q.Sleep(takeover)
		q.Empty(q.notices)
		q.Empty(q.stateOf("g").Rules[0].Alerts)
	})
}

func TestAPurgeErasesTheNotesOnATenantsAlerts(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.load(`{name: g, interval: 5s, rules: [{alert: One, expr: vector(1)}]}`)
		q.Sleep(20 * time.Second)
		q.Contains(string(q.a.Disk.Bytes(sim.DataDir, alertnote.FileName)), sim.Ruled)
		q.ForgetChanges()
		q.NoError(q.DeleteTenant(adminapi.DeleteRequest{Name: sim.Ruled, Now: true}))
		q.Sleep(takeover)
		for _, h := range q.Hosts {
			q.NotContains(string(h.Disk.Bytes(sim.DataDir, alertnote.FileName)), sim.Ruled)
		}
	}, purgeInAMinute)
}

func TestATakeoverKeepsTheTimeAtWhichAnAlertFired(t *testing.T) {
	playQueried(t, func(q *queried) {
		for _, wait := range []string{"1h", "5s"} {
			q.load(`{name: g, interval: 5s, rules: [{alert: One, expr: vector(1), for: %s}]}`, wait)
			q.Sleep(takeover)
		}
		q.evaluatorOf("g").Kill()
		q.Sleep(takeover)
		q.Greater(len(q.notices), 1)
		q.Equal(q.notices[0].FiredAt, q.notices[len(q.notices)-1].FiredAt)
	})
}

func TestAnAlertWhoseMarkerAChangeHidesDoesNotReturnWithATakeover(t *testing.T) {
	const group = `{name: g, %s, rules: [{alert: Errors, expr: errors > %d}]}`
	for name, end := range map[string]func(*queried){
		"a longer offset": func(q *queried) { q.load(group, "interval: 1s, query_offset: 40s", 1) },
		"an offset that is taken back": func(q *queried) {
			q.load(group, "interval: 1s, query_offset: 50s", 1)
			q.Sleep(5 * time.Second)
			q.load(group, "interval: 1s", 1)
		},
		"an offset that is forgotten": func(q *queried) {
			for i := range 5 {
				q.load(group, "interval: 1s, query_offset: 50s", 1+i)
			}
		},
		"an interval that is forgotten": func(q *queried) {
			q.load(group, "interval: 1s", 1)
			q.Sleep(10 * time.Second)
			for i := range 5 {
				q.load(group, "interval: 20s", 2+i)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			playQueried(t, func(q *queried) {
				q.gauge("errors", 1)
				q.load(group, "interval: 1s", 0)
				q.Sleep(50 * time.Second)
				end(q)
				q.Sleep(25 * time.Second)
				q.NotEmpty(q.sentAs(promrules.StateInactive))
				q.notices = nil
				q.refuseQueries("errors")
				q.evaluatorOf("g").Kill()
				q.Sleep(takeover)
				q.Empty(q.notices)
				q.Empty(q.stateOf("g").Rules[0].Alerts)
			})
		})
	}
}

func TestANodeThatIsBrieflyCutOffRepeatsNoEndedAlert(t *testing.T) {
	playQueried(t, func(q *queried) {
		set := q.gauge("errors", 1)
		q.load(`{name: g, interval: 1s, rules: [{alert: Errors, expr: errors > 0}]}`)
		q.Sleep(20 * time.Second)
		away := q.besides(q.evaluatorOf("g"))[0]
		q.cut(away, q.besides(away)...)
		set(0)
		q.notices = nil
		q.Sleep(28 * time.Second)
		q.heal()
		q.NotEmpty(q.sentAs(promrules.StateInactive))
		q.Empty(q.sentAs(promrules.StateFiring))
	})
}

func TestATakeoverKeepsTheTextOfAnAlertThatHasTheLabelAlertstate(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.gauge(`beat{alertstate="firing"}`, 1)
		for limit := range 2 {
			q.load(`{name: g, interval: 5s, rules: [{alert: Beats, expr: beat > %d, keep_firing_for: 10m, annotations: {text: '{{ $value }}'}}]}`, limit)
			q.Sleep(20 * time.Second)
		}
		before := q.stateOf("g").Rules[0].Alerts
		q.Len(before, 1)
		q.evaluatorOf("g").Kill()
		q.Sleep(takeover)
		q.Equal(before, q.stateOf("g").Rules[0].Alerts)
	})
}

func TestTheNotesOnRulesThatAreGoneAreDropped(t *testing.T) {
	playQueried(t, func(q *queried) {
		for i := range 100 {
			q.gauge(fmt.Sprintf(`beat{i="%d"}`, i), 1)
		}
		var sizes []int
		for edit := range 6 {
			if edit < 5 {
				q.load(`{name: g, interval: 5s, rules: [{alert: Beats, expr: beat, labels: {edit: %d}}]}`, edit)
			} else {
				q.deleteGroup("g")
			}
			q.Sleep(20 * time.Second)
			sizes = append(sizes, len(q.a.Disk.Bytes(sim.DataDir, alertnote.FileName)))
		}
		q.Less(sizes[4], 2*sizes[0])
		q.Less(sizes[5], sizes[0]/2)
	})
}

func TestATakeoverAfterManyEditsToAFailingQueryKeepsTheAlertsAsTheyWere(t *testing.T) {
	playQueried(t, func(q *queried) {
		const group = `{name: g, interval: %s, rules: [{alert: Errors, expr: '%s', annotations: {text: '{{ $value }}'}}]}`
		q.gauge(`errors{of="lasting"}`, 7)
		set := q.gauge(`errors{of="ended"}`, 1)
		q.load(group, "1s", "errors > 0")
		q.Sleep(50 * time.Second)
		set(0)
		q.Sleep(3 * time.Second)
		before := q.stateOf("g").Rules[0].Alerts
		q.Len(before, 1)
		for i := range 5 {
			q.load(group, "20s", fmt.Sprint("errors + on () errors > ", i))
		}
		q.Sleep(25 * time.Second)
		q.NotEmpty(q.stateOf("g").Rules[0].Error)
		q.evaluatorOf("g").Kill()
		q.Sleep(takeover)
		q.Equal(before, q.stateOf("g").Rules[0].Alerts)
	})
}
