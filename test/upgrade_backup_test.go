package test

import (
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

func TestAReleasedBackupRestoresWhole(t *testing.T) {
	f := start(t, harness.Config{ControlFlags: []string{"--retention", "50y"}}, loadgen.Config{})
	root := t.TempDir()
	f.must(unpack("testdata/upgrade/d3e39d4.tar.zst", root))
	backups := filepath.Join(root, "backups")
	succeed(t, stemma(f.ctx, "backup", "verify", backups))
	succeed(t, f.operator("restore", backups))
	f.converge()

	for _, name := range releasedTenants {
		expected, err := os.ReadFile(filepath.Join(root, "expected", name+".jsonl"))
		f.must(err)
		request, err := http.NewRequestWithContext(f.ctx, http.MethodGet, f.peers[0].URL+"/api/v1/export?match[]=%7Bowner=~%22.%2B%22%7D", nil)
		f.must(err)
		request.Header.Set("X-Scope-OrgID", name)
		reply, err := http.DefaultClient.Do(request)
		f.must(err)
		export, err := io.ReadAll(reply.Body)
		f.must(errors.Join(err, reply.Body.Close()))
		require.Equal(t, http.StatusOK, reply.StatusCode, "%s", export)
		require.Equal(t, rowsOf(t, string(expected)), rowsOf(t, string(export)), name)
	}
}
