package query

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

func TestAGapsTimesComeOnlyFromNodesThatKnowItsWrites(t *testing.T) {
	const day, hour = extent.Day(20_000), 3_600_000
	write := func(seq uint32) extent.Extent { return extent.OfWrite(extent.All, extent.WriteID{Stream: 1, Seq: seq}) }
	// The node has missed the second of three writes, whose rows may be of any time.
	known, noon := write(1).Union(write(3)), day.Start()+12*hour
	times := extent.Times{}.With(write(1).IDs(), noon, noon).With(write(3).IDs(), noon, noon)
	heard := answers{{reply: &askReply{Known: extent.ByDay{}.With(day, known), Times: []extent.Times{times}}}}

	minT, maxT := heard.bounds(day, write(2))
	require.Equal(t, []int64{day.Start(), day.End()}, []int64{minT, maxT})
	require.Equal(t, extent.Periods{{MinTime: day.Start(), MaxTime: day.End()}}, heard.periods(day, write(2)))
	minT, maxT = heard.bounds(day, write(3))
	require.Equal(t, []int64{noon, noon + extent.SlotMillis - 1}, []int64{minT, maxT})
}
