package sim_test

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"github.com/corvane-telemetry/stemma/internal/lab/drawn"
	"github.com/corvane-telemetry/stemma/internal/lab/rulegaps"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/node/ruler"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// changesOf describes the first notice of each firing and each resolution before a time.
func changesOf(notices []drawn.Notice, until time.Time) map[string]string {
	changes := map[string]string{}
	for _, n := range slices.Backward(notices) {
		if n.FiredAt.Before(until) && n.ResolvedAt.Before(until) {
			changes[fmt.Sprint(n.Expr, n.Labels, n.ActiveAt, n.FiredAt, n.ResolvedAt)] = fmt.Sprint(n.Value, n.Annotations)
		}
	}
	return changes
}

// compared is a story in which the cluster has evaluated drawn groups.
type compared struct {
	*queried
	t      *testing.T
	groups *drawn.Groups
	// It is compared with Prometheus up to until.
	until time.Time
}

func playDrawn(t *testing.T, n int, meanwhile func(*queried, *rand.Rand), check func(compared)) {
	t.Helper()
	playLong(t, func(s *story) {
		tellQueried(s, func(q *queried) {
			random, begin := rand.New(rand.NewPCG(q.a.Process.Uint64(), 0)), q.World.Now().Add(25*time.Second)
			groups := drawn.Draw(random, queriedPlace, n)
			q.inputs, groups.Begin, groups.Changing = groups.Inputs, begin, time.Hour
			q.load("%s", groups.File)
			q.Sleep(begin.Sub(q.World.Now()))
			meanwhile(q, random)
			check(compared{q, t, groups, q.World.Now().Add(-5 * time.Second)})
		})
	}, patientControl)
}

func TestDrawnRulesRecordAndSendWhatPrometheusDoes(t *testing.T) {
	playDrawn(t, 200, func(q *queried, _ *rand.Rand) { q.Sleep(time.Minute) }, func(d compared) {
		reference := d.groups.RunPrometheus(t, d.World.Now())
		d.NoError(reference.CheckRows(d.rowsOf(`{__name__=~".+"}`), d.until))
		d.Zero(d.Counted("iterations_given_up"))
		d.NoError(drawn.Same(changesOf(reference.Notices, d.until), changesOf(d.notices, d.until)))
	})
}

// disturb has one thing go wrong for a while.
func (q *queried) disturb(random *rand.Rand, kind int) {
	h, length := q.Hosts[random.IntN(len(q.Hosts))], time.Duration(3000+random.IntN(22_000))*time.Millisecond
	q.mayMiss(rulegaps.Takeover)
	switch kind {
	case 0:
		q.down(length, h)
	case 1:
		q.down(length, q.Hosts[random.IntN(2):]...)
		waited := q.faults[len(q.faults)-1][1]
		q.faults.Add(waited, waited.Add(drawn.ReadersWait))
	case 2:
		h.Process.Pause()
		defer h.Process.Resume()
		q.Sleep(length)
	case 3, 4:
		q.cut(h, q.besides(h)[kind-3:]...)
		q.Sleep(length)
		q.heal()
	case 5:
		q.onRecord = func(_ context.Context, _ *sim.Host, samples promql.Vector) error {
			if samples[0].Metric.Has(labels.AlertName) || random.IntN(2) == 0 {
				return nil
			}
			return &ruler.RefusedError{Err: errStoryRefuses, Limit: true}
		}
		began := q.World.Now()
		q.down(length, h)
		q.onRecord = nil
		q.faults.Add(began, q.World.Now())
	}
}

func TestDrawnRulesStayRightThroughFaults(t *testing.T) {
	playDrawn(t, 40, func(q *queried, random *rand.Rand) {
		for _, kind := range random.Perm(6) {
			q.Sleep(time.Duration(random.IntN(25_000)) * time.Millisecond)
			q.disturb(random, kind)
		}
		q.Sleep(2 * time.Minute)
	}, compared.checkTheSlotsThatRan)
}

func TestDrawnRulesStayRightThoughWritesAreLateOrLost(t *testing.T) {
	playDrawn(t, 20, func(q *queried, random *rand.Rand) {
		q.Sleep(takeover)
		away, healed := q.Hosts[random.IntN(len(q.Hosts))], false
		q.onRecord = func(_ context.Context, h *sim.Host, samples promql.Vector) error {
			if h == away && samples[0].Metric.Has(labels.AlertName) {
				return errStoryRefuses
			}
			for h == away && !healed {
				sched.Sleep(context.Background(), h.Process, time.Second)
			}
			return nil
		}
		q.mayMiss(4*time.Second + rulegaps.Takeover)
		q.Sleep(4 * time.Second)
		q.cut(away, q.besides(away)...)
		q.Sleep(25 * time.Second)
		q.heal()
		q.onRecord, healed = nil, true
		q.Sleep(time.Minute)
	}, compared.checkTheSlotsThatRan)
}

func (d compared) checkTheSlotsThatRan() {
	var sent []drawn.Sent
	for _, n := range d.notices {
		sent = append(sent, drawn.Sent{Labels: n.Labels, Annotations: n.Annotations, FiredAt: n.FiredAt, ResolvedAt: n.ResolvedAt})
	}
	reference, missed, err := d.groups.Follow(d.t, drawn.Outcome{Rows: d.rowsOf(`{__name__=~".+"}`), Until: d.until, Sent: sent, Faults: d.faults}, d.World.Now())
	d.NoError(err)
	d.areCounted(missed)
	d.NoError(reference.CheckAlerts(sent, d.World.Now()))
	d.checkHighAlerts(reference)
}

// checkHighAlerts checks what Alertmanager is not told: each alert's rule, its value, and since when it has been pending.
func (d compared) checkHighAlerts(reference *drawn.Reference) {
	starts := map[string]time.Time{}
	for _, n := range d.notices {
		service := n.Labels.Get("service")
		if d.Contains(n.Expr, fmt.Sprintf("%q", service)); n.Labels.Get(labels.AlertName) != "High" {
			continue
		}
		high := func(at time.Time) bool {
			_, holds := reference.Cause(n.Labels, at)
			return holds
		}
		d.Equal(fmt.Sprint(strings.ToUpper(service), " is at ", n.Value), n.Annotations.Get("summary"))
		d.True(n.Value > 5 && high(n.ActiveAt), "%+v has fired", n.Alert)
		at := cmp.Or(starts[n.Labels.String()], n.ActiveAt)
		if starts[n.Labels.String()] = n.ActiveAt; at.Equal(n.ActiveAt) {
			continue
		}
		for at.Before(n.ActiveAt) && high(at) {
			at = at.Add(time.Second)
		}
		d.True(at.Before(n.ActiveAt), "%+v has begun again", n.Alert)
	}
	d.NotEmpty(starts)
}
