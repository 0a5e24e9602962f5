package ingest

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFewWritesBeginWhileReadsWaitForReplay(t *testing.T) {
	const offered = 100
	for narrowed, want := range map[bool]int{false: offered, true: narrowRequests} {
		a := newAdmission()
		a.window.narrowed.Store(narrowed)
		for i := range offered {
			a.enter(&ticket{tenant: strconv.Itoa(i), rows: 1}, 0, true)
		}
		require.Equal(t, offered-want, a.waiting)
	}
}
