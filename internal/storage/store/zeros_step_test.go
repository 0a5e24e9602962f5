package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestALogThatFillsSlowlyGetsFewZerosAtOnce(t *testing.T) {
	z := zerosStep{last: 1 << 20}
	require.EqualValues(t, 1<<20, z.sizeAt(100*time.Millisecond))
	require.EqualValues(t, 256<<10, z.sizeAt(4*time.Second))
	require.EqualValues(t, minZerosBytes, z.sizeAt(time.Hour))
}
