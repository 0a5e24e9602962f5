//go:build integration

package test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/api/rulesapi"
	"github.com/corvane-telemetry/stemma/internal/lab/drawn"
	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/lab/patience"
	"github.com/corvane-telemetry/stemma/internal/lab/rulegaps"
)

func TestDrawnRulesStayRightInAlertmanagerThroughFaults(t *testing.T) {
	const faultLasts, changing = 12 * time.Second, 90 * time.Second
	const limitsSpread = 3 * time.Second // for a change to reach every node
	groupCount := 200
	if race {
		groupCount = 80
	}
	cuts, done := inOwnNetwork(t)
	if done {
		return
	}
	groups := drawn.Draw(rand.New(rand.NewPCG(1, 0)), drawn.Home{Tenant: "acme", Namespace: "app"}, groupCount)
	alertmanager, told := runAlertmanager(t.Context(), t)
	witness, posted := fakeAlertmanager(t) // the real one hides a start that moves
	limits := filepath.Join(t.TempDir(), "limits.yml")
	require.NoError(t, os.WriteFile(limits, []byte("tenants: {acme: {labels_per_series: 5}}\n"), 0o600)) // too few for any alert
	f := start(t, harness.Config{Edit: harness.Island(island), NodeFlags: []string{"--alertmanager-url", "http://" + alertmanager, "--alertmanager-url", witness, "--limits", limits}}, oneTenant)

	succeed(t, f.operator("rules", "load", "--tenant", "acme", ruleFile(t, groups.File)))
	begin := time.Now().Add(12 * time.Second)
	groups.Begin, groups.Changing = begin, changing
	f.writeInputs(groups.Inputs.In(begin.UnixMilli(), begin.Add(patience.Whole).UnixMilli(), nil))
	succeed(t, f.operator("tenants", "limits", "acme", "--active-series", fmt.Sprint(groups.MostSeries())))
	loadgen.Sleep(f.ctx, time.Until(begin.Add(faultLasts)))

	var (
		faults  rulegaps.Faults
		counted float64
	)
	suffer := func(mend func() error) {
		loadgen.Sleep(f.ctx, faultLasts)
		f.must(mend())
		f.converge()
		loadgen.Sleep(f.ctx, faultLasts*2/3)
	}
	// strike begins a fault of one node, whose groups may miss slots until they are taken over.
	strike := func(fault func() error) {
		began := time.Now()
		f.must(fault())
		faults.Add(began, time.Now().Add(rulegaps.Takeover))
	}
	kill := func(n *harness.Node) {
		strike(func() error { counted += f.givenUp(n); return n.Kill(f.ctx) })
	}
	kill(f.peers[0])
	suffer(f.peers[0].Start)
	strike(f.peers[1].Pause)
	suffer(f.peers[1].Resume)
	if cuts {
		var reconnect func() error
		strike(func() (err error) { reconnect, err = f.CutOff(f.ctx, island); return err })
		suffer(reconnect)
	}
	limited := time.Now()
	succeed(t, f.operator("tenants", "limits", "acme", "--rows-per-second", "10", "--burst-rows", "10"))
	kill(f.peers[1])
	suffer(f.peers[1].Start)
	succeed(t, f.operator("tenants", "limits", "acme", "--rows-per-second", "default", "--burst-rows", "default"))
	faults.Add(limited, time.Now().Add(limitsSpread))

	until := time.Now().Add(2 * limitsSpread)
	f.awaitEvaluations(until)
	sent, recorded := asSent(posted()), f.exported(`{__name__=~".+", __name__!="load"}`)
	reference, missed, err := groups.Follow(t, drawn.Outcome{Rows: recorded, Until: until, Sent: sent, Faults: faults}, begin.Add(max(time.Since(begin), changing+time.Minute)))
	f.must(err)
	f.must(reference.CheckAlerts(sent, time.Now()))
	t.Logf("%d slots were missed, and %v counted", missed, counted+f.givenUp(f.Nodes...))
	require.GreaterOrEqual(t, counted+f.givenUp(f.Nodes...), float64(missed), "a missing slot is not counted")
	require.EventuallyWithT(t, func(t *assert.CollectT) { assert.NoError(t, agrees(told("acme"), asSent(posted()), reference)) }, patience.Whole/2, time.Second)
}

// agrees requires that Alertmanager has resolved only what it was told to, and has all that Prometheus leaves firing.
func agrees(told map[string][]string, sent []drawn.Sent, reference *drawn.Reference) error {
	ends, lasts := map[string]int{}, map[string]bool{}
	for _, a := range sent {
		if !a.ResolvedAt.IsZero() {
			ends[fmt.Sprint(a.Labels.Map())]++
		}
	}
	for _, n := range reference.Notices {
		lasts[fmt.Sprint(n.Labels.Map())] = n.ResolvedAt.IsZero()
	}
	for alert, firing := range lasts {
		history := strings.Join(told[alert], " ")
		if strings.Count(history, "resolved") > ends[alert] || (firing && strings.LastIndex(history, "firing") <= strings.LastIndex(history, "resolved")) {
			return fmt.Errorf("of %s, its receiver has heard %q", alert, history)
		}
	}
	return nil
}

func asSent(posted []sentAlert) (all []drawn.Sent) {
	for _, a := range posted {
		set := maps.Clone(a.Labels)
		delete(set, "tenant")
		sent := drawn.Sent{Labels: labels.FromMap(set), Annotations: labels.FromMap(a.Annotations), FiredAt: a.StartsAt}
		if !a.EndsAt.After(a.Arrived) {
			sent.ResolvedAt = a.EndsAt
		}
		all = append(all, sent)
	}
	return all
}

func (f *fixture) writeInputs(inputs []promql.Series) {
	series := make([]prompb.TimeSeries, len(inputs))
	for i, in := range inputs {
		series[i].Labels = prompb.FromLabels(in.Metric, nil)
		for _, p := range in.Floats {
			series[i].Samples = append(series[i].Samples, prompb.Sample{Timestamp: p.T, Value: p.F})
		}
	}
	f.must(f.d.Client.WriteSeries(f.ctx, f.victim.URL, "acme", series))
}

// awaitEvaluations waits until acme's groups have saved their rows up to a time, or have missed them.
func (f *fixture) awaitEvaluations(until time.Time) {
	f.must(harness.Await(f.ctx, "the groups to be evaluated", time.Second, func(ctx context.Context) error {
		state, err := rulesapi.Client{Node: f.victim.Admin, Tenant: "acme"}.State(ctx)
		if err != nil {
			return err
		}
		for _, g := range state.Data.Groups {
			if g.Name != "anchors" && g.LastEvaluation.Before(until.Add(5*time.Second)) { // that one records nothing
				return fmt.Errorf("%s was last evaluated at %v", g.Name, g.LastEvaluation)
			}
		}
		return nil
	}))
}

// exported returns acme's rows with their markers. A row that was saved twice comes once.
func (f *fixture) exported(selector string) (all []promql.Series) {
	reply, err := f.d.Client.Get(f.ctx, f.victim.URL, "acme", "export", url.Values{"match[]": {selector}})
	f.must(err)
	for text := range bytes.Lines(reply) {
		var line struct {
			Metric     map[string]string
			Timestamps []int64
			Values     []*float64
		}
		f.must(json.Unmarshal(text, &line))
		if set := labels.FromMap(line.Metric); len(all) == 0 || !labels.Equal(set, all[len(all)-1].Metric) {
			all = append(all, promql.Series{Metric: set})
		}
		for i, at := range line.Timestamps {
			s := &all[len(all)-1]
			s.Floats = append(s.Floats, promql.FPoint{T: at, F: *cmp.Or(line.Values[i], new(math.Float64frombits(value.StaleNaN)))})
		}
	}
	return all
}
