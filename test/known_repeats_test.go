package test

import (
	"fmt"
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/known"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

func TestKnownARepeatedDeletionSparesRowsThatWereSavedAfterTheFirst(t *testing.T) {
	known.Fails(t, "repeated-delete-takes-new-rows", "the corrected row is gone", func(t *testing.T) {
		const name, export = "acme", "/api/v1/export?match[]=m"
		f, backups, at := start(t, harness.Config{}, loadgen.Config{}), t.TempDir(), time.Now().Add(-time.Hour).UnixMilli()
		send := func(value int, at int64) {
			row := fmt.Sprintf(`{"metric":{"__name__":"m"},"values":[%d],"timestamps":[%d]}`, value, at)
			f.expect(name, f.peers[0], "/api/v1/import", row, http.StatusNoContent)
		}
		send(666, at)
		putBack := f.copySite()
		f.tsdb(f.peers[0].URL, name, "delete_series", url.Values{"match[]": {"m"}}, http.StatusNoContent)
		succeed(t, f.operator("backup", "create", backups))

		putBack()
		send(2, at+1)
		f.expect(name, f.peers[1], export, "", http.StatusOK, `"values":[666,2]`)
		require.Contains(t, succeed(t, f.operator("series", "repeat", backups)), "Repeated 1 deletion")
		left := f.expect(name, f.peers[1], export, "", http.StatusOK)
		require.NotContains(t, left, `"values":[666`)
		require.Contains(t, left, `"values":[2]`, "the corrected row is gone")
	})
}
