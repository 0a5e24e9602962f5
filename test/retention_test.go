package test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/lab/harness"
)

// retain restarts control with more flags, and waits until every node has the retention.
func (f *fixture) retain(days int, flags ...string) {
	period := fmt.Sprint(days, "d")
	for _, p := range f.Control {
		f.must(p.Kill(f.ctx))
	}
	for _, p := range f.Control {
		p.Command = slices.Concat(p.Command, []string{"--retention=" + period}, flags)
		f.must(p.Start())
	}
	for _, n := range f.Nodes {
		f.must(harness.Await(f.ctx, "the new retention", 50*time.Millisecond, func(ctx context.Context) error {
			status, err := n.Admin.Status(ctx)
			if err == nil && (status.Period != period || *status.Horizon != extent.DayOf(status.CommittedTime.AddDate(0, 0, -days).UnixMilli())) {
				err = fmt.Errorf("%+v", status.Retention)
			}
			return err
		}))
	}
}

// importAged imports one row of the given age through a node, and returns the reply's status.
func (f *fixture) importAged(n *harness.Node, days int) int {
	at := time.Now().AddDate(0, 0, -days).UnixMilli()
	line := fmt.Sprintf(`{"metric":{"__name__":"aged"},"values":[1],"timestamps":[%d]}`, at)
	status, _ := f.request(http.MethodPost, n.URL+"/api/v1/import", line)
	return status
}

func (f *fixture) request(method, url, body string) (status int, reply string) {
	req, err := http.NewRequestWithContext(f.ctx, method, url, strings.NewReader(body))
	f.must(err)
	resp, err := http.DefaultClient.Do(req)
	f.must(err)
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	f.must(err)
	return resp.StatusCode, string(text)
}

func TestARetentionCanBeLengthenedAndAShorteningUndone(t *testing.T) {
	f := start(t, harness.Config{}, uneven)
	n := f.Nodes[0]
	exported := func() string {
		status, rows := f.request(http.MethodGet, n.URL+"/api/v1/export?match[]=aged", "")
		require.Equal(t, http.StatusOK, status)
		return rows
	}
	require.Equal(t, http.StatusBadRequest, f.importAged(n, 200))
	f.retain(365)
	require.Equal(t, http.StatusNoContent, f.importAged(n, 200))
	f.settle(f.Nodes...)
	saved := exported()
	require.NotEmpty(t, saved)

	f.retain(2, "--shorten-retention")
	require.Empty(t, exported())
	require.Contains(t, strings.Join(f.converge().Warnings, "\n"), "will be deleted for good")
	f.retain(365)
	require.Equal(t, saved, exported())
}

func TestANodeThatWaitsForControlDoesNotJudgeByItsOwnClock(t *testing.T) {
	f := start(t, harness.Config{}, uneven)
	for _, p := range f.Control {
		f.must(p.Kill(f.ctx))
	}
	f.must(f.victim.Kill(f.ctx))
	f.must(harness.Each(f.peers, func(n *harness.Node) error { return n.Pause() })) // or they would tell it the cluster's time
	f.must(f.victim.Start())
	f.must(harness.Await(f.ctx, "its port", 10*time.Millisecond, func(ctx context.Context) error {
		_, err := f.victim.Counter(ctx, "go_goroutines")
		return err
	}))
	require.Equal(t, http.StatusServiceUnavailable, f.importAged(f.victim, -1))
	status, reply := f.request(http.MethodGet, f.victim.URL+"/api/v1/query?query=time()", "")
	require.Equal(t, http.StatusServiceUnavailable, status, reply)
	require.Contains(t, reply, "time is not known yet", "the paused peers would be another cause of a 503")

	// A node that has kept the time is sure of it.
	f.must(harness.Each(f.peers, func(n *harness.Node) error { return n.Resume() }))
	require.Equal(t, http.StatusBadRequest, f.importAged(f.peers[0], -1))
}
