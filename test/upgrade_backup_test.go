package test

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/peer/creds"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

// forEachReleaseWithBackups runs a test on the archive of every release but 0.2.0, which had no backups.
func forEachReleaseWithBackups(t *testing.T, test func(t *testing.T, archive string)) {
	t.Parallel()
	for release, archive := range releases(t) {
		if release != "0.2.0" {
			t.Run(release, func(t *testing.T) { test(t, archive) })
		}
	}
}

func TestAReleasedBackupRestoresWhole(t *testing.T) {
	forEachReleaseWithBackups(t, testRestoringAReleasedBackup)
}

func testRestoringAReleasedBackup(t *testing.T, archive string) {
	f := start(t, harness.Config{ControlFlags: []string{"--retention", "50y"}}, loadgen.Config{})
	root := t.TempDir()
	f.must(unpack(archive, root))
	expected := map[string][]string{}
	for _, name := range releasedTenants {
		export, err := os.ReadFile(filepath.Join(root, "expected", name+".jsonl"))
		f.must(err)
		expected[name] = rowsOf(t, string(export))
	}
	if export, err := os.ReadFile(filepath.Join(root, "expected", "fixed.jsonl")); err == nil {
		expected["fixed"] = rowsOf(t, string(export))
	}
	f.restoresExactly(filepath.Join(root, "backups"), expected)
	if want := (&upgraded{t: t, expected: filepath.Join(root, "expected")}); hasSettings(want.expected) {
		succeed(t, f.operator("restore", filepath.Join(root, "backups"), "--from", "9000-01-01"))
		require.YAMLEq(t, want.file("rules.yml"), succeed(t, f.operator("rules", "get", "--tenant", releasedTenants[0])))
		require.Equal(t, want.file("limits.txt"), strings.TrimSpace(succeed(t, f.operator("tenants", "limits"))))
		require.Empty(t, f.countsOf("gone"))
	}
}

func TestANewBackupFollowsAReleasedOneInItsPlace(t *testing.T) {
	forEachReleaseWithBackups(t, testFollowingAReleasedBackup)
}

// Each cluster has a test of its own, so that one's patience does not run on while the other waits for its turn.
func testFollowingAReleasedBackup(t *testing.T, archive string) {
	t.Parallel()
	backups := filepath.Join(t.TempDir(), "backups")
	var rows map[string][]string
	if !t.Run("first", func(t *testing.T) { // this returns only once its parallel test has ended
		t.Run("followed", func(t *testing.T) { rows = followAReleasedBackup(t, archive, backups) })
	}) {
		return
	}
	t.Run("restored", func(t *testing.T) {
		start(t, harness.Config{ControlFlags: []string{"--retention", "50y"}}, loadgen.Config{}).restoresExactly(backups, rows)
	})
}

// followAReleasedBackup adds a backup to a release's place, and moves that to kept. It returns each tenant's rows.
func followAReleasedBackup(t *testing.T, archive, kept string) map[string][]string {
	u := unpackReleased(t, archive, "stopped")
	u.start(slices.Concat(u.plan.Control, u.plan.Nodes)...)
	u.checkReplicas()
	u.addRows()

	root := filepath.Dir(u.expected)
	authority, backups := creds.Authority(filepath.Join(root, "secrets")), filepath.Join(root, "backups")
	token, _, err := authority.AddToken(creds.Backup, "")
	require.NoError(t, err)
	var output []byte
	u.await("a backup with the new token", func(ctx context.Context) (err error) {
		output, err = stemma(ctx, "backup", "create", backups, "--json", "--addr", u.plan.Nodes[0].URL,
			"--token", token, "--ca", filepath.Join(authority.NodeDir(), creds.CAFile)).Output()
		return err
	})
	var made place.Summary
	require.NoError(t, json.Unmarshal(output, &made))
	require.Equal(t, place.Whole, made.State)
	succeed(t, stemma(t.Context(), "backup", "expire", backups, "--keep=1"))
	if hasSettings(u.expected) { // such a release has histories too
		require.Less(t, made.Copied, made.Bytes, "it goes on from the release's files")
	} else {
		require.Equal(t, made.Bytes, made.Copied, "it uses none of the release's files")
		require.Contains(t, succeed(t, stemma(t.Context(), "backup", "list", backups)), string(place.Intact), "the release's backup stays")
	}
	require.NoError(t, u.plan.Stop())
	require.NoError(t, os.Rename(backups, kept))
	return u.rows
}

// restoresExactly restores the newest backup of a place, and requires each tenant's rows.
func (f *fixture) restoresExactly(backups string, expected map[string][]string) {
	succeed(f.t, stemma(f.ctx, "backup", "verify", backups))
	succeed(f.t, f.operator("restore", backups))
	f.converge()
	for name := range expected {
		request, err := http.NewRequestWithContext(f.ctx, http.MethodGet, f.peers[0].URL+"/api/v1/export?match[]=%7Bowner=~%22.%2B%22%7D", nil)
		f.must(err)
		request.Header.Set("X-Scope-OrgID", name)
		reply, err := http.DefaultClient.Do(request)
		f.must(err)
		export, err := io.ReadAll(reply.Body)
		f.must(errors.Join(err, reply.Body.Close()))
		require.Equal(f.t, http.StatusOK, reply.StatusCode, "%s", export)
		require.Equal(f.t, slices.Sorted(slices.Values(expected[name])), rowsOf(f.t, string(export)), name)
	}
}
