//go:build integration

package test

import (
	"context"
	"encoding/json"
	"errors"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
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
	b, err := bucket.Open(at, "", t.TempDir())
	f.must(err)
	newFiles := func() (names []string) {
		entries, err := b.List(f.ctx)
		f.must(err)
		for _, e := range entries {
			if strings.Contains(e.Name, "-h1") {
				names = append(names, e.Name)
			}
		}
		return names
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

	require.Empty(t, ask[place.Expired](f, "backup", "expire", at, "--keep=3").Backups, "the old release's backups stay")
	before := newFiles()
	require.NotEmpty(t, before)
	require.Equal(t, 3, strings.Count(succeed(t, old("backup", "expire", at, "--keep=1")), "Expired"))
	require.Equal(t, before, newFiles(), "the old expiry deletes nothing of the new history")
	var states []place.State
	for _, s := range ask[place.Backups](f, "backup", "verify", at).Backups {
		states = append(states, s.State)
	}
	require.Equal(t, []place.State{place.Whole, place.Whole, place.Whole, place.Intact}, states)

	succeed(t, f.operator("upgrade", "finish", "--wait=1m"))
	f.must(harness.Await(f.ctx, "the node to hear of it", 50*time.Millisecond, func(context.Context) error {
		if old("restore", at).Run() == nil {
			return errors.New("it still serves the old command")
		}
		return nil
	}))
	refuse(t, old("backup", "create", at), "install the cluster's release")
	refuse(t, old("restore", at), "install the cluster's release")
	backUp(f.operator)
}
