package rpc

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLengthsCarryLongBodiesAndLeaveOthersAsTheyWere(t *testing.T) {
	require.Equal(t, Lengths{MaxMessageBytes, 1<<32 - 1}, LengthsOf(MaxMessageBytes, 1<<32-1))
	for _, head := range []int{0, 1, MaxMessageBytes} {
		for _, body := range []int{0, 1<<32 - 1, 1 << 32, 5<<30 + 1, MaxBulkBytes} {
			l := LengthsOf(head, body)
			require.Equal(t, [2]int{head, body}, [2]int{l.Head(), l.Body()})
		}
	}
}
