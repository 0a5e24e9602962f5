package shelving_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/placement"
)

func TestCutsThroughATenantGoWhenItsDaysHaveExpired(t *testing.T) {
	f := settled(t, 12, terabyte)
	emptyPieces := func() (n int) {
		for _, s := range f.Shelves {
			first, last := s.Keys.First, s.Keys.Last
			if placement.TenantStart(first) == placement.TenantStart(last) && f.bytes(s.Keys) == 0 {
				n++
			}
		}
		return n
	}
	f.world = newWorld(12, 4*terabyte, 2)
	before := emptyPieces()
	require.Greater(t, before, 20)
	f.settle()
	require.Less(t, emptyPieces(), before/10)
}
