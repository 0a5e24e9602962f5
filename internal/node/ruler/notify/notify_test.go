package notify_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/rules"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/node/ruler/notify"
)

// notifierFor sends to an Alertmanager at each path of one server, with the path as its user.
func notifierFor(t *testing.T, handle http.HandlerFunc, paths ...string) *notify.Notifier {
	server := httptest.NewServer(handle)
	t.Cleanup(server.Close)
	cfg := notify.Config{MemoryBytes: 16 << 20, Log: slog.New(slog.DiscardHandler)}
	for _, path := range paths {
		cfg.Alertmanagers = append(cfg.Alertmanagers, &url.URL{Scheme: "http", Host: server.Listener.Addr().String(), Path: path, User: url.User(path)})
	}
	return notify.New(cfg)
}

func firing(rule, count int) (alerts []*rules.Alert) {
	for i := range count {
		alerts = append(alerts, &rules.Alert{Labels: labels.FromStrings("rule", fmt.Sprint(rule), "host", fmt.Sprint(i)), FiredAt: time.Now()})
	}
	return alerts
}

func TestEveryAlertOfABurstArrives(t *testing.T) {
	const count, each = 40, 800
	var arrived atomic.Int64
	allQueued := make(chan struct{})
	n := notifierFor(t, func(_ http.ResponseWriter, r *http.Request) {
		<-allQueued
		var batch []any
		assert.NoError(t, json.NewDecoder(r.Body).Decode(&batch))
		arrived.Add(int64(len(batch)))
	}, "")
	for rule := range count {
		n.Notify("shop", "up", firing(rule, each))
	}
	close(allQueued)
	require.Eventually(t, func() bool { return arrived.Load() == count*each }, time.Minute, 10*time.Millisecond)
}

func TestAFloodForAHungAlertmanagerIsBoundedAndCostsNoOtherTenant(t *testing.T) {
	var ofShop atomic.Int64
	resumed := make(chan struct{})
	n := notifierFor(t, func(_ http.ResponseWriter, r *http.Request) {
		<-resumed
		if r.Header.Get("X-Scope-OrgID") == "shop" {
			var batch []any
			assert.NoError(t, json.NewDecoder(r.Body).Decode(&batch))
			ofShop.Add(int64(len(batch)))
		}
	}, "")
	n.Notify("shop", "up", firing(0, 2000))
	for rule := range 100 {
		alerts := firing(rule, 100)
		for _, a := range alerts {
			a.Annotations = labels.FromStrings("runbook", strings.Repeat("x", 16<<10))
		}
		n.Notify("flood", "up", alerts)
	}
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	close(resumed)
	require.Less(t, stats.HeapAlloc, uint64(64<<20))
	require.Eventually(t, func() bool { return ofShop.Load() == 2000 }, time.Minute, 10*time.Millisecond)
}

func TestEachAlertmanagerGetsItsOwnLogin(t *testing.T) {
	got := make(chan string, 2)
	notifierFor(t, func(_ http.ResponseWriter, r *http.Request) {
		user, _, _ := r.BasicAuth()
		got <- user + " at " + r.URL.Path
	}, "/am-dr", "/am").Notify("shop", "up", firing(0, 1))
	require.ElementsMatch(t, []string{"/am at /am/api/v2/alerts", "/am-dr at /am-dr/api/v2/alerts"}, []string{<-got, <-got})
}

func TestALongExpressionMakesNoLargeRequest(t *testing.T) {
	var arrived atomic.Int64
	notifierFor(t, func(_ http.ResponseWriter, r *http.Request) {
		assert.Less(t, r.ContentLength, int64(512<<10))
		var batch []any
		assert.NoError(t, json.NewDecoder(r.Body).Decode(&batch))
		arrived.Add(int64(len(batch)))
	}, "").Notify("shop", strings.Repeat("x", 100_000), firing(0, 50))
	require.Eventually(t, func() bool { return arrived.Load() == 50 }, time.Minute, 10*time.Millisecond)
}

func TestARedirectDeliversTheAlertsOrIsAFailure(t *testing.T) {
	for _, code := range []int{http.StatusMovedPermanently, http.StatusFound, http.StatusPermanentRedirect} {
		var arrived atomic.Int64
		n := notifierFor(t, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/new" {
				http.Redirect(w, r, "/new", code)
			} else if r.ContentLength > 0 {
				arrived.Add(1)
			}
		}, "")
		logged, log := io.Pipe()
		n.Log = slog.New(slog.NewTextHandler(log, nil))
		n.Notify("shop", "up", firing(0, 1))
		if code == http.StatusPermanentRedirect {
			require.Eventually(t, func() bool { return arrived.Load() == 1 }, time.Minute, 10*time.Millisecond)
			continue
		}
		silence := time.AfterFunc(20*time.Second, func() { _ = log.Close() })
		line, err := bufio.NewReader(logged).ReadString('\n')
		silence.Stop()
		require.NoError(t, err, "the loss is not reported")
		require.Contains(t, line, http.StatusText(code))
	}
}
