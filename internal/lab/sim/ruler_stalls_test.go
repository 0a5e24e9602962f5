package sim_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	promrules "github.com/prometheus/prometheus/rules"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
)

func (q *queried) loadWatchersOfUp() {
	q.gauge("up", 1)
	q.load(`{name: g, interval: 5s, query_offset: 6s, rules: [{record: seen, expr: 'sum(count_over_time(up[10s])) or vector(0)'}]}`)
	for i := range 6 {
		q.load(`{name: gone%d, interval: 2s, rules: [{alert: Gone, expr: 'absent_over_time(up[15s])'}]}`, i)
		q.load(`{name: there%d, interval: 2s, rules: [{alert: There, expr: 'present_over_time(up[15s])'}]}`, i)
	}
	q.Sleep(20 * time.Second)
	stopped := q.World.Now()
	q.delivered = func() time.Time { return stopped }
}

func TestRulesWaitWhileQueriesWorkAndNothingIsSaved(t *testing.T) {
	for name, faults := range map[string]simdisk.Faults{"failing disks": {SyncError: 1}, "hung disks": {Hung: true}} {
		t.Run(name, func(t *testing.T) {
			playQueried(t, func(q *queried) {
				q.loadWatchersOfUp()
				began := q.World.Now()
				q.a.Disk.SetFaults(faults)
				q.b.Disk.SetFaults(faults)
				q.Error(q.Write(q.c, q.Scrape()))
				q.Sleep(35 * time.Second)
				q.a.Disk.SetFaults(simdisk.Faults{})
				q.b.Disk.SetFaults(simdisk.Faults{})
				q.Sleep(20 * time.Second)
				q.save(q.c)
				q.delivered = q.World.Now
				q.faults.Add(began, q.World.Now().Add(lookEvery+45*time.Second)) // late rows begin the wait again
				q.Sleep(90 * time.Second)
				q.Equal([]string{`{alertname="There"}`}, q.sentAs(promrules.StateFiring))
				q.Empty(q.sentAs(promrules.StateInactive))
				q.Empty(q.stateOf("gone0").Rules[0].Error)
				values := q.valuesOf("seen")
				q.InDelta((q.World.Now().UnixMilli()-6000-values[0].T)/5000, len(values)+q.missingOf(values, 5*time.Second, 6*time.Second), 1)
				for _, v := range values {
					q.InDelta(10, v.F, 0, "a recording is short")
				}
			})
		})
	}
}

func TestRulesGoOnBesideOneFailingDiskAndASlowOne(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.loadWatchersOfUp()
		q.a.Disk.SetFaults(simdisk.Faults{SyncError: 1})
		q.b.Disk.SetFaults(simdisk.Faults{SyncDelay: 300 * time.Millisecond})
		q.Sleep(20 * time.Second)
		for i := range 6 {
			q.Len(q.stateOf(fmt.Sprint("gone", i)).Rules[0].Alerts, 1)
		}
		q.a.Disk.SetFaults(simdisk.Faults{})
		q.b.Disk.SetFaults(simdisk.Faults{})
	})
}

func TestARuleThatFailsIsNotHealthyAfterATakeover(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.onAnswer = func(context.Context, *sim.Host, string) error { return errors.New("a mistake") }
		q.load(`{name: g, interval: 2m, rules: [{alert: Ahead, expr: last}, {alert: Plain, expr: up}, {record: last, expr: up}]}`)
		for q.stateOf("g").Evaluated == 0 {
			q.Sleep(5 * time.Second)
		}
		q.Sleep(5 * time.Second)
		q.evaluatorOf("g").Kill()
		q.Sleep(takeover)
		for i, want := range []string{"failed", "a mistake", "a mistake"} {
			q.Contains(q.stateOf("g").Rules[i].Error, want)
		}
	})
}
