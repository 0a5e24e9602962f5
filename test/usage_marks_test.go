//go:build integration

package test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

// serveAndVanish has the fourth node save nine rows of acme after its first, die, and be forgotten. A round of the collector may come just in time.
// The nodes in restarted then restart cleanly.
func (c *customers) serveAndVanish(n *harness.Node, restarted ...*harness.Node) {
	c.converge()
	c.expect("acme", n, "/api/v1/import", numbered("m", 9), http.StatusNoContent)
	c.must(n.Kill(c.ctx))
	c.must(harness.Await(c.ctx, "control to miss it", 100*time.Millisecond, func(context.Context) error {
		return c.operator("forget", n.ID).Run()
	}))
	c.awaitStatus("three nodes", func(s adminapi.Status) bool { return s.Converged && len(s.Nodes) == 3 })
	for _, other := range restarted {
		c.expect("acme", other, "/api/v1/query?query=m", "", http.StatusOK)
		c.restart(other)
		c.converge()
	}
	b := c.bill()
	require.True(c.t, b.Usage[0].Rows == 10 || !b.Usage[0].Complete, "short with no mark")
	require.Contains(c.t, b.notes(), "may lack what "+n.ID)
}

func TestANodeThatDiesInItsFirstMinuteMarksTheUsage(t *testing.T) {
	f := start(t, harness.Config{Nodes: 4}, loadgen.Config{})
	c, n := newCustomers(f), f.Nodes[3]
	f.expect("acme", n, "/api/v1/import", numbered("m", 1), http.StatusNoContent)
	f.saveUsage()
	f.restart(n)
	c.serveAndVanish(n)
}

func TestANewNodeThatDiesInItsFirstMinuteMarksTheUsage(t *testing.T) {
	f := start(t, harness.Config{}, loadgen.Config{})
	c := newCustomers(f)
	f.expect("acme", f.victim, "/api/v1/import", numbered("m", 1), http.StatusNoContent)
	f.saveUsage()
	added, err := f.Grow(f.ctx, 1)
	f.must(err)
	c.serveAndVanish(added[0])
}

func TestANewNodeThatDiesMarksTheUsageAlthoughTheOthersRestart(t *testing.T) {
	f := start(t, harness.Config{}, loadgen.Config{})
	c := newCustomers(f)
	f.expect("acme", f.victim, "/api/v1/import", numbered("m", 1), http.StatusNoContent)
	f.saveUsage()
	added, err := f.Grow(f.ctx, 1)
	f.must(err)
	c.serveAndVanish(added[0], f.Nodes[:3]...)
}

// serveWithoutControl has a node start while control is down, answer a query and die. It comes back with what change leaves of its disk.
func serveWithoutControl(t *testing.T, change func(f *fixture, before string) error) {
	f := start(t, harness.Config{}, loadgen.Config{})
	c, n := newCustomers(f), f.victim
	c.send(f.Nodes...)
	c.settled()
	f.must(n.Stop(f.ctx))
	before := filepath.Join(t.TempDir(), "disk")
	f.must(n.Backup(before))
	for _, control := range f.Control {
		f.must(control.Kill(f.ctx))
	}
	f.must(n.Start())
	require.EventuallyWithT(t, func(t *assert.CollectT) { assert.NoError(t, n.Healthy(f.ctx)) }, time.Minute, 10*time.Millisecond)
	f.expect("acme", n, "/api/v1/query?query=m", "", http.StatusOK)
	f.must(n.Kill(f.ctx))
	f.must(change(f, before))
	for _, control := range f.Control {
		f.must(control.Start())
	}
	f.must(n.Run(f.ctx))
	f.converge()
	require.Contains(t, c.bill().notes(), "may lack what "+n.ID)
}

func TestANodeThatServesAndDiesWhileControlIsDownMarksTheUsage(t *testing.T) {
	serveWithoutControl(t, func(*fixture, string) error { return nil })
}

func TestANodeThatServesWithoutControlAndReturnsEmptyMarksTheUsage(t *testing.T) {
	serveWithoutControl(t, func(f *fixture, _ string) error { return f.victim.Wipe(f.ctx) })
}

func TestANodeThatServesWithoutControlAndIsRolledBackMarksTheUsage(t *testing.T) {
	serveWithoutControl(t, func(f *fixture, before string) error { return f.victim.RollBack(before) })
}

// Control gives the start that was lost and the next one the same number.
func TestANodeThatReturnsEmptyToAnOldControlMarksTheUsage(t *testing.T) {
	serveAndBeForgottenByControl(t, func(n *harness.Node, _ string) error { return errors.Join(n.Wipe(t.Context()), n.DropSeal()) })
}

func TestANodeThatIsRolledBackWithControlMarksTheUsage(t *testing.T) {
	serveAndBeForgottenByControl(t, func(n *harness.Node, before string) error { return errors.Join(n.RollBack(before), n.DropSeal()) })
}

// serveAndBeForgottenByControl has a node restart, serve and die. It comes back to a control from before, with what change leaves of its disk.
func serveAndBeForgottenByControl(t *testing.T, change func(n *harness.Node, before string) error) {
	f := start(t, harness.Config{}, loadgen.Config{})
	c, n, copies := newCustomers(f), f.victim, t.TempDir()
	whileControlIsDown := func(change func(dir, backup string) error) {
		for _, control := range f.Control {
			f.must(control.Kill(f.ctx))
		}
		for _, control := range f.Control {
			f.must(change(control.Dir, filepath.Join(copies, control.ID)))
			f.must(control.Start())
		}
	}
	c.send(f.Nodes...)
	c.settled()
	whileControlIsDown(func(dir, backup string) error { return os.CopyFS(backup, os.DirFS(dir)) })
	f.converge()
	before := filepath.Join(t.TempDir(), "disk")
	f.must(errors.Join(n.Stop(f.ctx), n.Backup(before), n.Run(f.ctx)))
	f.converge()
	c.send(n)
	f.must(n.Kill(f.ctx))
	whileControlIsDown(func(dir, backup string) error {
		return errors.Join(os.RemoveAll(dir), os.CopyFS(dir, os.DirFS(backup)))
	})
	f.must(change(n, before))
	f.must(n.Run(f.ctx))
	f.converge()
	require.Contains(t, c.bill().notes(), "may lack what "+n.ID)
}

func TestACleanStopBillsTheQueriesThatItCutsShort(t *testing.T) {
	const queries = 6
	f := start(t, harness.Config{}, loadgen.Config{})
	c, n := newCustomers(f), f.victim
	f.expect("acme", n, "/api/v1/import", numbered("m", 50), http.StatusNoContent)
	// Each answer is far larger than a connection holds, and nobody reads it.
	now := time.Now().Unix()
	url := fmt.Sprintf("%s/api/v1/query_range?query=last_over_time(m[1d])&start=%d&end=%d&step=1", n.URL, now, now+10_000)
	for range queries {
		request, err := http.NewRequestWithContext(f.ctx, http.MethodGet, url, nil)
		f.must(err)
		request.Header = http.Header{"X-Scope-Orgid": {"acme"}, "Accept-Encoding": {"identity"}}
		reply, err := http.DefaultClient.Do(request)
		f.must(err)
		defer reply.Body.Close()
		require.Equal(t, http.StatusOK, reply.StatusCode)
	}
	f.restart(n)
	f.converge()
	require.EqualValues(t, queries, c.bill().Usage[0].Queries)
}
