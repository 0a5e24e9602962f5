package census

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMeterFollowsTheRecentRateOfOneHeal(t *testing.T) {
	var m meter
	m.read(time.Minute, 5000, activity{})
	var got copyPace
	for second := range int64(60) {
		got = m.read(time.Minute+time.Duration(second)*time.Second, 5000+100*second+900*max(second-25, 0), activity{wanting: true, short: true})
	}
	require.Equal(t, copyPace{done: 36500, rate: 1000, speed: 1000, proven: 1000}, got)
	got = m.read(200*time.Second, 45000, activity{wanting: true})
	require.Zero(t, got.rate, "what was fetched at some time since the last look says nothing of now")
	require.EqualValues(t, 40000, m.read(201*time.Second, 45000, activity{shared: true}).done, "control may give it more")
	require.Zero(t, m.read(4*time.Minute, 50000, activity{}))
}
