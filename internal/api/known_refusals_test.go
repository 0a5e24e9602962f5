package api_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/api"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
)

func TestOnlyARenewedRetentionRejectsARow(t *testing.T) {
	policy := tenant.Policy{Horizon: now - 7*24*time.Hour.Milliseconds()}
	renew := func() { policy.Horizon = now - 30*24*time.Hour.Milliseconds() }
	f := newFront(api.Config{
		Tenant:        func(string) *tenant.Policy { return &policy },
		RenewPolicy:   func(context.Context, *rows.Batch) error { renew(); return nil },
		RenewDeletion: func(context.Context, string) error { renew(); return nil },
	})
	reply := f.write(v1(t, one(now-10*24*time.Hour.Milliseconds(), "up")))
	requireReply(t, reply, http.StatusServiceUnavailable)
	requireReply(t, f.write(v1(t, one(now-10*24*time.Hour.Milliseconds(), "up"))), http.StatusNoContent)
	requireReply(t, f.write(v1(t, one(now-40*24*time.Hour.Milliseconds(), "up"))), http.StatusBadRequest)
}

func TestABacklogKeepsPodsThatFollowEachOther(t *testing.T) {
	f := limitedFront(t, "default: {drop_labels: [pod]}")
	at := now - time.Hour.Milliseconds()
	for _, pod := range []string{"a", "b", "c"} {
		at += 10 * time.Minute.Milliseconds()
		requireReply(t, f.write(v1(t, one(at, "up", "pod", pod))), http.StatusNoContent)
	}
}

func TestAListKeepsBothServersOfAPair(t *testing.T) {
	f := limitedFront(t, "default: {metric_relabel_configs: [{action: labelkeep, regex: __name__|job}]}")
	requireReply(t, f.write(v1(t, one(now, "up", "__replica__", "a"))), http.StatusNoContent)
	requireReply(t, f.write(v1(t, one(now+1, "up", "__replica__", "b"))), http.StatusNoContent)
}

func TestAFilesEntryHoldsWhateverItsTenantsName(t *testing.T) {
	for _, name := range []string{"1001", "null"} {
		f := limitedFront(t, "default: {drop_series: [up]}\ntenants:\n  <<: {1001: {drop_series: [up]}}\n  1001: {drop_series: []}\n  null: {drop_series: []}")
		requireReply(t, f.write(v1(t, one(now, "up")), "X-Scope-OrgID", name), http.StatusNoContent)
		require.NotEmpty(t, f.saved, "%s: its row was dropped", name)
	}
}

func TestARowOfADroppedSeriesIsNotRejected(t *testing.T) {
	f := limitedFront(t, `default: {drop_series: ['{email!=""}']}`)
	requireReply(t, f.write(v1(t, one(now+time.Hour.Milliseconds(), "up", "email", "ann"))), http.StatusNoContent)
}
