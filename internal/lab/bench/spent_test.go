package bench

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAHealsTimeIsCountedUntilNineTenthsOfItsReceiversHaveFinished(t *testing.T) {
	// Each node computes for two seconds, is on disk for the next two, and then waits.
	newNode := func(receives bool, seconds, bytes int64) *nodeSheet {
		s := &nodeSheet{receives: receives, fetched: []fetchedAt{{}}}
		for i := int64(1); i <= 100; i++ {
			s.looks = append(s.looks, look{second(float64(i)), i <= 2, i == 3 || i == 4})
			s.fetched = append(s.fetched, fetchedAt{at: second(float64(i)), bytes: bytes*min(i, seconds)/seconds + i}) // live writes trickle on
		}
		return s
	}
	sheet := &timeSheet{nodes: []*nodeSheet{newNode(false, 1, 0), newNode(true, 1, 0)}} // a source, and a receiver that got no work
	for _, seconds := range []int64{50, 4, 4, 4, 4, 4, 8, 8, 8, 10} {
		sheet.nodes = append(sheet.nodes, newNode(true, seconds, megabyte))
	}
	r := &Report{}
	r.addTimeSheet("heal", sheet, window{second(0), second(100)})
	require.Subset(t, r.Figures, []Figure{
		{"heal_half_finished_seconds", 4}, {"heal_90_percent_finished_seconds", 10}, {"heal_last_finished_seconds", 50},
		{"heal_receivers_on_disk_share", 20.0 / 64}, {"heal_receivers_waiting_share", 24.0 / 64},
		{"heal_sources_computing_share", 0.2}, {"heal_sources_waiting_share", 0.6},
	})
}
