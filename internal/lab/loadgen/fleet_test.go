package loadgen_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

// takeAll serves a store that takes every request, once hold has returned.
func takeAll(t *testing.T, hold func(*http.Request)) string {
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		hold(r)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestAStuckTenantHoldsUpNoOther(t *testing.T) {
	stuck := make(chan struct{})
	release := sync.OnceFunc(func() { close(stuck) })
	url := takeAll(t, func(r *http.Request) {
		if r.Header.Get("X-Scope-OrgID") == "tenant-0" {
			<-stuck
		}
	})
	t.Cleanup(release)
	d := loadgen.NewDriver(loadgen.New(loadgen.Config{Series: 20, Tenants: 2, Even: true, Start: start}), loadgen.NewClient(nil, url))
	d.TenantSenders, d.Timeout = 2, time.Hour
	stop := d.Start(t.Context(), loadgen.Plan{Rate: 10_000}, 0)
	require.Eventually(t, func() bool { return len(d.Writes.All()) > 100 }, time.Minute, time.Millisecond)

	stopped := make(chan error)
	go func() { stopped <- stop() }()
	unsent := func() bool { return d.Writes.Summarize(func(r loadgen.Request) bool { return r.Largest }).Failed > 50 }
	require.Eventually(t, unsent, time.Minute, time.Millisecond, "what never left must count as failed")
	release()
	require.NoError(t, <-stopped)
}

func TestOnlyTheAgentsOfALostNodeMove(t *testing.T) {
	var urls []string
	var last atomic.Pointer[sync.Map] // the host that each tenant wrote to
	for range 3 {
		urls = append(urls, takeAll(t, func(r *http.Request) { last.Load().Store(r.Header.Get("X-Scope-OrgID"), "http://"+r.Host) }))
	}
	d := loadgen.NewDriver(loadgen.New(loadgen.Config{Series: 100, Tenants: 100, Start: start}), loadgen.NewClient(nil, urls...))
	d.Sticky = true
	step := func(urls ...string) *sync.Map {
		last.Store(&sync.Map{})
		d.Client.Use(urls...)
		require.NoError(t, d.Advance(t.Context(), 1, loadgen.Plan{}))
		return last.Load()
	}
	before, during := step(urls...), step(urls[1:]...)
	moved := 0
	for tenant, home := range before.Range {
		if now, _ := during.Load(tenant); now != home {
			assert.Equal(t, urls[0], home)
			moved++
		}
	}
	assert.Positive(t, moved)
}

func TestClientsFailOverFromASilentNodeAndReturn(t *testing.T) {
	var silent atomic.Bool
	sound := takeAll(t, func(*http.Request) {})
	lost := takeAll(t, func(r *http.Request) {
		if silent.Load() {
			<-r.Context().Done()
		}
	})
	client := loadgen.NewClient(nil, sound, lost)
	uses := func(url string) bool {
		return slices.Contains([]string{client.Writes.Next(), client.Writes.Next()}, url)
	}
	outages := client.FailOver(t.Context(), 100*time.Millisecond)

	caught := loadgen.Request{Due: time.Now(), Took: time.Hour, URL: lost, Err: context.DeadlineExceeded}
	silent.Store(true)
	require.Eventually(t, func() bool { return !uses(lost) }, time.Minute, time.Millisecond)
	assert.True(t, outages.Caught(caught))
	passedOn := loadgen.Request{Due: caught.Due, Took: time.Hour, URL: sound, WaitedFor: lost}
	assert.True(t, outages.Caught(passedOn))
	passedOn.Err = context.DeadlineExceeded
	assert.False(t, outages.Caught(passedOn), "a failure at the next URL is the store's")
	caught.Due = time.Now().Add(time.Hour)
	assert.False(t, outages.Caught(caught), "a failure at another time is the store's")
	silent.Store(false)
	require.Eventually(t, func() bool { return uses(lost) }, time.Minute, time.Millisecond)
}
