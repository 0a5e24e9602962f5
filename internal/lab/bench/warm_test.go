package bench

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodesAreWarmOnceEachScansItsPart(t *testing.T) {
	w := newWarmth(3, second(0))
	for i := 1; i <= 60; i++ {
		pages := []float64{100, 100, 100}
		switch {
		case i == 5: // one good look does not make it warm
		case i <= 10:
			pages = []float64{150, 150, 0}
		case i <= 20: // nor do most of its cells
			pages = []float64{115, 115, 70}
		case i == 40: // and one bad look does not make it cold
			pages = []float64{115, 115, 70}
		}
		w.note(pages, second(float64(i)))
	}
	require.Equal(t, second(20), w.since)
}
