package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
)

// afterSaving plays a story that begins with one write on all three members.
func afterSaving(t *testing.T, story func(c *sim.Cluster, members []*sim.Host)) {
	t.Helper()
	_, err := sim.Play(1, sim.PlainSettings(), sim.Options{}, func(c *sim.Cluster) {
		first, second, third := c.Members()
		require.NoError(t, c.Write(first, c.Scrape()))
		c.Converge()
		story(c, []*sim.Host{first, second, third})
		c.Converge()
		require.NoError(t, c.QueryAll(first, false))
		c.CheckDisks()
	})
	require.NoError(t, err)
}

// loseParts leaves running hosts with their rows only in the kept log.
func loseParts(t *testing.T, hosts ...*sim.Host) {
	t.Helper()
	for _, h := range hosts {
		require.NoError(t, h.Flush())
		require.NotEmpty(t, h.Parts())
		h.DeleteParts()
	}
	for _, h := range hosts {
		require.NoError(t, h.Scrub())
	}
}

func TestPartsLostEverywhereAreRefilledFromTheKeptLogs(t *testing.T) {
	afterSaving(t, func(c *sim.Cluster, members []*sim.Host) {
		loseParts(t, members...)
		c.Sleep(time.Second)
		require.NoError(t, c.QueryAll(members[0], false))
	})
}

func TestPartsLostWhileEveryNodeIsDownAreRefilledFromTheKeptLogs(t *testing.T) {
	afterSaving(t, func(c *sim.Cluster, members []*sim.Host) {
		for _, h := range members {
			require.NoError(t, h.Flush())
			h.Stop() // this ends the segment, so that the index can stop listing it
			h.Start()
			h.AwaitServing()
		}
		c.Sleep(time.Second)
		for _, h := range members {
			h.Kill()
			h.DeleteParts()
		}
		for _, h := range members {
			h.Start()
		}
		c.Sleep(time.Minute)
		require.NoError(t, c.QueryAll(members[0], false))
	})
}

func TestARefillDoesNotWaitForPeersThatAreGone(t *testing.T) {
	afterSaving(t, func(c *sim.Cluster, members []*sim.Host) {
		survivor, peers := members[0], members[1:]
		for _, h := range peers {
			h.Wipe()
		}
		loseParts(t, survivor)
		c.Sleep(time.Hour) // the kept log is long gone
		cells := survivor.Node.Store.Cells(extent.All, extent.MinDay, extent.MaxDay)
		require.Len(t, cells, 1)
		require.Equal(t, cells[0].Known.Extent, cells[0].Held)
		for _, h := range peers {
			h.Start()
		}
	})
}
