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
	other := f.another(3)
	for i, id := range made {
		succeed(t, other.operator("restore", at, "--backup", string(id)))
		other.requireRows(map[string]int{"acme": i + 1})
	}

	succeed(t, f.operator("upgrade", "finish", "--wait=1m"))
	backUp(f.operator)
	backups := ask[place.Backups](f, "backup", "verify", at).Backups
	require.Len(t, backups, len(made))
	for _, s := range backups {
		require.Equal(t, place.Whole, s.State, s.ID)
	}
}
