//go:build integration

package test

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/api/rulesapi"
	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/storage/wal"
)

func TestAnOutageBesideTheLastPatchFiresNoAlert(t *testing.T) {
	alertmanager, sent := fakeAlertmanager(t)
	f := start(t, harness.Config{NodeFlags: []string{"--alertmanager-url", alertmanager}}, oneTenant)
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
	f.Nodes[1].Command[0] = releasedBuild(t, lastPatch)
	for _, n := range f.Nodes[:2] {
		f.must(n.Start())
	}
	require.Never(t, func() bool { return len(sent()) > 0 }, 25*time.Second, 200*time.Millisecond, "an alert has fired falsely")
}

func TestGoingBackToTheLastPatchErasesTheNotesOnAlerts(t *testing.T) {
	f := start(t, harness.Config{}, oneTenant)
	succeed(t, f.operator("rules", "load", "--tenant=acme", ruleFile(t, "{name: g, interval: 1s, rules: [{alert: One, expr: vector(1)}]}")))
	notes := func() []string {
		found, _ := filepath.Glob(filepath.Join(f.victim.Dir, "alerts*")) // the pattern is valid
		return found
	}
	require.Eventually(t, func() bool { return len(slices.DeleteFunc(notes(), wal.IsUnfinished)) > 0 }, patience, 200*time.Millisecond)
	f.must(f.victim.Kill(f.ctx))
	f.victim.Command[0] = releasedBuild(t, lastPatch)
	f.must(f.victim.Run(f.ctx))
	require.Empty(t, notes())
}
