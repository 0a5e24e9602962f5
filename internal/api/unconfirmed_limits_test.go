package api_test

import (
	"context"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/api"
	"github.com/corvane-telemetry/stemma/internal/api/limits"
	"github.com/corvane-telemetry/stemma/internal/node/quota"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// laggard is a node whose settings become the cluster's only when it confirms them.
type laggard struct {
	loneCounter
	standing    quota.Standing
	own, latest map[quota.Limit]quota.Value
}

func (l *laggard) Settings() *quota.Settings {
	return &quota.Settings{Values: map[string]map[quota.Limit]quota.Value{quota.Defaults: l.own}}
}

func (l *laggard) Standing() quota.Standing { return l.standing }

func (l *laggard) Confirm(context.Context) bool {
	if l.standing == quota.Confirmed {
		l.own = l.latest
	}
	return l.standing == quota.Confirmed
}

func laggingFront(t *testing.T, file string) (*front, *laggard) {
	path := filepath.Join(t.TempDir(), "limits.yml")
	require.NoError(t, os.WriteFile(path, []byte(file), 0o600))
	registry, err := limits.Load(path, slog.New(slog.DiscardHandler), nil)
	require.NoError(t, err)
	f := newFront(api.Config{Limits: registry})
	node := &laggard{loneCounter: loneCounter{quota.NewCounter(t.Context(), sched.Real, f.readActive, 1<<30).Direct()}}
	registry.Cluster = node
	return f, node
}

func TestOnlyAConfirmedLimitRejectsASeries(t *testing.T) {
	f, node := laggingFront(t, "default: {active_series: 10}")
	node.standing = quota.Unread
	requireReply(t, f.write(v1(t, many("up", 11)...)), http.StatusServiceUnavailable)
	node.standing = quota.Old
	requireReply(t, f.write(v1(t, many("up", 12)...)), http.StatusNoContent)
	node.standing = quota.Confirmed
	requireReply(t, f.write(v1(t, many("up", 13)...)), http.StatusBadRequest, "saved 12 rows")
	node.latest = map[quota.Limit]quota.Value{quota.ActiveSeries: "20"}
	requireReply(t, f.write(v1(t, many("up", 21)...)), http.StatusBadRequest, "saved 20 rows")
}

func TestALimitOnLabelsThatIsNotConfirmedCostsNoRow(t *testing.T) {
	f, node := laggingFront(t, "default: {labels_per_series: 1}")
	for standing, status := range map[quota.Standing]int{
		quota.Confirmed: http.StatusBadRequest, quota.Old: http.StatusNoContent, quota.Unread: http.StatusServiceUnavailable,
	} {
		node.standing = standing
		requireReply(t, f.write(v1(t, one(now, "up", "job", "a"))), status)
	}
}

func TestARateThatIsNotConfirmedCostsNoRow(t *testing.T) {
	f, node := laggingFront(t, "default: {rows_per_second: 1}")
	requireReply(t, f.write(v1(t, many("up", 1000)...)), http.StatusNoContent)
	for standing, status := range map[quota.Standing]int{
		quota.Confirmed: http.StatusTooManyRequests, quota.Old: http.StatusServiceUnavailable, quota.Unread: http.StatusServiceUnavailable,
	} {
		node.standing = standing
		requireReply(t, f.write(v1(t, many("up", 1)...)), status)
	}
}

func TestARejectionNamesNoMetricToAConfinedClient(t *testing.T) {
	f := limitedFront(t, "default: {active_series: 2}")
	requireReply(t, f.write(v1(t, many("secret", 2)...)), http.StatusNoContent)
	requireReply(t, f.write(v1(t, one(now, "up"))), http.StatusBadRequest, "secret")
	reply := f.post("/api/v1/write?extra_label=team=blue", v1(t, one(now, "up")))
	requireReply(t, reply, http.StatusBadRequest, "active_series=2")
	require.NotContains(t, reply.Body.String(), "secret")
}
