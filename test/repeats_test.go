package test

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

// rolledBack is a site whose tenants each have the series m, with rows a millisecond apart from some time.
type rolledBack struct {
	*fixture
	backups string
	at      int64
}

func startRolledBack(t *testing.T, flags ...string) rolledBack {
	return rolledBack{start(t, harness.Config{NodeFlags: flags}, loadgen.Config{}), t.TempDir(), time.Now().Add(-2 * time.Hour).Truncate(time.Hour).UnixMilli()}
}

func (r rolledBack) send(name string, offset int64, values ...int) {
	for i, value := range values {
		row := fmt.Sprintf(`{"metric":{"__name__":"m","job":"repeated"},"values":[%d],"timestamps":[%d]}`, value, r.at+offset+int64(i))
		r.expect(name, r.peers[0], "/api/v1/import", row, http.StatusNoContent)
	}
}

func (r rolledBack) remove(name string) {
	r.tsdb(r.peers[0].URL, name, "delete_series", url.Values{"match[]": {"m"}}, http.StatusNoContent)
}

func (r rolledBack) purge(name string) {
	r.tsdb(r.peers[0].URL, name, "clean_tombstones", nil, http.StatusNoContent)
}

func (r rolledBack) requireValues(name, want string) {
	r.t.Helper()
	r.expect(name, r.peers[1], "/api/v1/export?match[]=m", "", http.StatusOK, `"values":[`+want+`]`)
}

func (r rolledBack) deletion(name string) adminapi.SeriesDeletion {
	return ask[adminapi.SeriesDeletions](r.fixture, "series", "list", "--tenant", name).Deletions[0]
}

func TestARepeatedDeletionSparesRowsThatWereSavedAfterTheFirst(t *testing.T) {
	r := startRolledBack(t)
	r.send("hidden", 0, 1, 666, 666)
	r.send("purged", 0, 1, 666, 666)
	putBack := r.copySite()
	r.remove("hidden")
	r.remove("hidden")
	r.remove("purged")
	r.purge("purged")
	succeed(t, r.operator("backup", "create", r.backups))

	putBack()
	r.send("hidden", 0, 1, 2)
	r.send("purged", 0, 1, 2)
	require.Contains(t, succeed(t, r.operator("series", "repeat", r.backups, "--tenant", "hidden")), "Repeated 2 deletions")
	succeed(t, r.operator("tenants", "repeat-purge", "purged", r.backups))
	require.Equal(t, "purged", r.deletion("purged").State)
	require.False(t, r.deletion("hidden").Held)
	for _, name := range []string{"hidden", "purged"} {
		r.requireValues(name, "1,2")
		r.purge(name)
		r.requireValues(name, "1,2")
	}
	r.converge()
	succeed(t, r.operator("verify"))
}

func TestARepeatedDeletionPurgesNoMergedRowThatMayBeNew(t *testing.T) {
	const later = int64(30 * time.Minute / time.Millisecond)
	r, names := startRolledBack(t, forgetLog), []string{"compared", "apart", "unknown"}
	r.send("compared", 0, 1, 666)
	succeed(t, r.operator("backup", "create", r.backups))
	r.send("apart", -later, 666)
	r.send("unknown", later, 666)
	putBack := r.copySite()
	for _, name := range names {
		r.remove(name)
		r.purge(name)
	}
	succeed(t, r.operator("backup", "create", r.backups))

	putBack()
	r.send("compared", 0, 1, 2)
	r.send("apart", 2*later, 3)
	r.send("unknown", later+1, 4)
	r.converge()
	r.settle(r.Nodes...)
	for _, n := range r.Nodes {
		r.must(harness.Await(r.ctx, "the log to go", 100*time.Millisecond, func(context.Context) error {
			if files := r.decodedFilesWith("repeated", n.Dir); slices.ContainsFunc(files, func(name string) bool { return strings.HasSuffix(name, ".log") }) {
				return fmt.Errorf("got %v", files)
			}
			return nil
		}))
	}
	succeed(t, r.operator("tenants", "repeat-purge", "apart", r.backups))
	r.requireValues("apart", "3")
	require.Equal(t, "purged", r.deletion("apart").State)

	for range 2 {
		refuse(t, r.operator("series", "repeat", r.backups), "may have been saved since the rollback")
		r.requireValues("compared", "2")
		require.True(t, r.deletion("compared").Held)
	}
	r.send("compared", 0, 1)
	r.requireValues("compared", "1,2")
	succeed(t, r.operator("series", "undo", r.deletion("unknown").ID.String()))
	r.requireValues("unknown", "666,4")
}
