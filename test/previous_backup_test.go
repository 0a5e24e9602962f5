//go:build integration

package test

import (
	"encoding/json"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

func TestTwoReleasesShareAPlace(t *testing.T) { shareAPlace(t, t.TempDir()) }

// shareAPlace has both releases' commands back up both releases' nodes, through an upgrade, a rollback and the finish.
func shareAPlace(t *testing.T, at string) {
	previous := previousRelease(t)
	f := start(t, harness.Config{Binary: previous, OtherBuild: true}, loadgen.Config{})
	old := func(args ...string) *exec.Cmd {
		return exec.CommandContext(f.ctx, previous, append(args, "--addr", f.peers[0].URL)...)
	}
	runAs := func(build string) {
		f.everyProcess(func(p harness.Process) error { return p.Stop(f.ctx) })
		f.everyProcess(func(p harness.Process) error {
			p.Command[0] = build
			return p.Start()
		})
		f.converge()
	}

	// Each backup follows one more row, so the nth must have n.
	var made []place.ID
	backUp := func(command func(...string) *exec.Cmd) {
		f.saveRow("acme", 30+len(made))
		var s place.Summary
		f.must(json.Unmarshal([]byte(succeed(t, command("backup", "create", at, "--json"))), &s))
		made = append(made, s.ID)
	}
	for _, nodes := range []string{binary, previous, binary} {
		backUp(old)
		backUp(f.operator)
		runAs(nodes)
	}
	backUp(old)
	restoreFrom := func(first int) {
		other := f.another(3)
		for i := first; i < len(made); i++ {
			succeed(t, other.operator("restore", at, "--backup", string(made[i])))
			other.requireRows(map[string]int{"acme": i + 1})
		}
	}
	requireKept := func(want []place.ID) {
		var kept []place.ID
		for _, s := range ask[place.Backups](f, "backup", "verify", at).Backups {
			require.Equal(t, place.Whole, s.State, s.ID)
			kept = append(kept, s.ID)
		}
		require.Equal(t, want, kept)
	}
	restoreFrom(0)
	requireKept(made)

	// The old expiry deletes backups of both releases, and nothing that the others need.
	var expired place.Expired
	f.must(json.Unmarshal([]byte(succeed(t, old("backup", "expire", at, "--keep=3", "--json"))), &expired))
	require.Equal(t, made[:4], expired.Backups)
	requireKept(made[4:])
	restoreFrom(4)

	succeed(t, f.operator("upgrade", "finish", "--wait=1m"))
	backUp(f.operator)
	requireKept(made[4:])
}
