//go:build integration

package test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/api/rulesapi"
	"github.com/corvane-telemetry/stemma/internal/lab/harness"
)

func TestAnOutageBesideThePreviousReleaseFiresNoAlert(t *testing.T) {
	alertmanager, sent := fakeAlertmanager(t)
	previous := previousRelease(t)
	f := start(t, harness.Config{Binary: previous, OtherBuild: true, NodeFlags: []string{"--alertmanager-url", alertmanager}}, oneTenant)
	// The upgrade is not finished, so a node can go back.
	f.everyProcess(func(p harness.Process) error { return p.Stop(f.ctx) })
	f.everyProcess(func(p harness.Process) error {
		p.Command[0] = binary
		return p.Start()
	})
	f.converge()

	succeed(t, f.operator("rules", "load", "--tenant=acme", "--namespace=source", ruleFile(t, "groups: [{name: g, interval: 2s, rules: [{record: seen, expr: 'max(up) or vector(1)'}]}]")))
	f.awaitGroup("acme", f.victim, "a recording", func(g rulesapi.Group) bool { return g.Rules[0].Health == "ok" })
	var readers strings.Builder
	for i := range 12 {
		fmt.Fprintf(&readers, "- {name: g%d, interval: 2s, rules: [{alert: Unseen%[1]d, expr: 'absent_over_time(seen[20s])'}]}\n", i)
	}
	succeed(t, f.operator("rules", "load", "--tenant=acme", "--namespace=readers", ruleFile(t, "groups:\n"+readers.String())))
	time.Sleep(8 * time.Second)
	require.Empty(t, sent())

	for _, n := range f.Nodes[:2] {
		f.must(n.Kill(f.ctx))
	}
	time.Sleep(12 * time.Second)
	f.Nodes[1].Command[0] = previous
	for _, n := range f.Nodes[:2] {
		f.must(n.Start())
	}
	require.Never(t, func() bool { return len(sent()) > 0 }, 25*time.Second, 200*time.Millisecond, "an alert has fired falsely")

	// The groups may still be waiting, which would prove nothing.
	since := time.Now()
	f.must(harness.Await(f.ctx, "every rule to run again", 200*time.Millisecond, func(ctx context.Context) error {
		state, err := rulesapi.Client{Node: f.victim.Admin, Tenant: "acme"}.State(ctx)
		if err != nil {
			return err
		}
		running := 0
		for _, g := range state.Data.Groups {
			if r := g.Rules[0]; r.Health == "ok" && r.LastEvaluation.After(since) {
				running++
			}
		}
		if running != 13 {
			return fmt.Errorf("%d groups of 13 run", running)
		}
		return nil
	}))
	require.Never(t, func() bool { return len(sent()) > 0 }, 4*time.Second, 200*time.Millisecond, "an alert has fired falsely")
}
