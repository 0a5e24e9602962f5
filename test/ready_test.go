package test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

// A node-pool upgrade replaces every disk in turn, and waits for nothing but /-/ready.
func TestEveryDiskIsReplacedInTurn(t *testing.T) {
	f := start(t, harness.Config{}, uneven)
	f.write(20)
	f.settle(f.Nodes...)
	for _, n := range f.Nodes {
		f.must(n.Stop(f.ctx))
		f.must(n.Wipe(f.ctx))
		n.Command = append(slices.Clip(n.Command), "--repair-cycle-bytes=1") // a block at a time
		f.must(n.Run(f.ctx))
		require.Zero(t, n.In(ask[adminapi.Status](f, "status")).Wants)
	}
	f.must(f.Check(f.ctx, f.d))
}

func TestForgettingOneOfTwoStoppedNodesNeedsForce(t *testing.T) {
	f := start(t, harness.Config{}, oneTenant)
	f.write(5)
	gone, away := f.victim, f.peers[1]
	f.must(gone.Stop(f.ctx))
	f.must(away.Stop(f.ctx))
	refuse(t, f.operator("forget", gone.ID), "last copy of any row, because "+away.ID+" is down")
	succeed(t, f.operator("forget", gone.ID, "--force"))
}
