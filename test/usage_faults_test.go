//go:build integration

package test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

func (b bill) rows() map[string]int64 {
	rows := map[string]int64{}
	for _, l := range b.Usage {
		if l.Rows > 0 {
			rows[l.Tenant] += l.Rows
		}
	}
	return rows
}

func (b bill) notes() string { return fmt.Sprint(b.Incomplete) }

// send has each tenant write through each of some nodes. Every request has a bad row too.
func (c *customers) send(nodes ...*harness.Node) {
	for _, n := range nodes {
		for _, name := range []string{"acme", "globex", "-A1"} {
			count := 1 + rand.N(50)
			status, text := c.as(name, n, "/api/v1/import", numbered("m", count)+`{"metric":{"__name__":"m"},"values":[1],"timestamps":[1]}`)
			if status == http.StatusBadRequest {
				require.Contains(c.t, text, fmt.Sprintf("saved %d rows", count))
				c.saved[name] += int64(count)
			} else {
				require.Equal(c.t, http.StatusServiceUnavailable, status, text)
			}
		}
	}
}

// settled requires a bill of just what was saved, that doubts none of the requests.
func (c *customers) settled() {
	c.t.Helper()
	b := c.bill()
	require.Equal(c.t, c.saved, b.rows())
	require.NotContains(c.t, b.notes(), "may lack")
}

func TestUsageIsWhatClientsCountThroughFaultsAndARestore(t *testing.T) {
	cuts, done := inOwnNetwork(t)
	if done {
		return
	}
	cfg := harness.Config{}
	if cuts {
		cfg.Edit = harness.Island("c")
	}
	f := start(t, cfg, loadgen.Config{})
	c := newCustomers(f)
	c.send(f.Nodes...)
	c.settled()

	c.send(f.Nodes...)
	for _, n := range f.Nodes { // a rolling restart loses nothing
		f.must(n.Stop(f.ctx))
		f.must(n.Run(f.ctx))
		f.converge()
		c.send(n)
	}
	c.settled()

	away := func(begin func() (end func() error)) {
		c.send(f.Nodes...)
		end := begin()
		c.send(f.peers...)
		b := c.bill()
		require.Contains(t, b.notes(), f.victim.ID+" did not answer")
		require.False(t, b.Usage[0].Complete)
		f.must(end())
		f.converge()
		c.settled()
	}
	away(func() func() error { f.must(f.victim.Pause()); return f.victim.Resume })
	if cuts {
		away(func() func() error {
			reconnect, err := f.CutOff(f.ctx, "c")
			f.must(err)
			return reconnect
		})
	}

	// Each node in turn loses its disk, and with it at most what it has served since the last bill. The first is the collector.
	for _, n := range f.Nodes {
		c.send(f.Without(n)...)
		least := maps.Clone(c.saved)
		c.send(n)
		f.must(n.Kill(f.ctx))
		f.must(n.Wipe(f.ctx))
		f.must(n.Run(f.ctx))
		f.converge()
		b := c.bill()
		require.Contains(t, b.notes(), "may lack what "+n.ID+" served after")
		for name, most := range c.saved {
			require.True(t, least[name] <= b.rows()[name] && b.rows()[name] <= most, "%s has %d, not %d to %d", name, b.rows()[name], least[name], most)
		}
		c.saved = b.rows()
	}

	backup, other := t.TempDir(), f.another(3)
	succeed(t, f.operator("backup", "create", backup))
	for range 2 {
		require.Contains(t, succeed(t, other.operator("restore", backup)), "records of usage")
		require.Equal(t, c.saved, (&customers{fixture: other, since: c.since}).bill().rows())
	}
	require.Equal(t, ask[adminapi.Verification](f, "verify").Rows, ask[adminapi.Verification](other, "verify").Rows, "usage is no rows of a tenant")
}

func TestUsageOlderThanAMinuteSurvivesACrashOfEveryNode(t *testing.T) {
	f := start(t, harness.Config{}, loadgen.Config{})
	c := newCustomers(f)
	c.send(f.Nodes...)
	loadgen.Sleep(f.ctx, 65*time.Second) // with no command, since that would save it
	f.must(harness.Each(f.Nodes, func(n *harness.Node) error { return n.Kill(f.ctx) }))
	f.must(harness.Each(f.Nodes, func(n *harness.Node) error { return n.Run(f.ctx) }))
	f.converge()
	require.Equal(t, c.saved, c.bill().rows())
}
