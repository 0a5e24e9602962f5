//go:build known

package test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

func TestKnownABlockOfOver256MiBIsRestoredRepairedAndBackedUp(t *testing.T) {
	const count, buckets, budget = 4800, 6000, 256 << 20
	f := start(t, harness.Config{ControlFlags: []string{openYesterday}}, oneTenant)
	at, blockBytes := f.backupOfOneBlock(count, buckets)
	require.Greater(t, blockBytes, int64(rpc.MaxMessageBytes))
	succeed(t, f.operator("restore", at))
	f.converge()

	f.must(f.victim.Kill(f.ctx))
	f.must(f.victim.Wipe(f.ctx))
	f.victim.Command = append(f.victim.Command, fmt.Sprint("--memory-bytes=", budget))
	f.must(f.victim.Run(f.ctx))
	f.converge()
	f.must(f.victim.Admin.Scrub(f.ctx))
	parts := f.parts(f.victim)
	require.Len(t, parts, 1)
	require.EqualValues(t, count, parts[0].Rows)
	require.Less(t, harness.UsageOf(f.victim.Pid()).PeakBytes, int64(budget), "repair and the scrub do not hold the block")

	made := ask[place.Summary](f, "backup", "create", t.TempDir())
	require.Equal(t, place.Whole, made.State)
	require.Greater(t, made.Bytes, blockBytes)
}
