package fields_test

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/sys/fields"
)

func TestOnlyTheWholeEncodingIsDone(t *testing.T) {
	encoded := fields.AppendSized(binary.AppendVarint(binary.LittleEndian.AppendUint64([]byte{7}, 1<<60), -300), "text")
	read := func(b []byte) ([]any, bool) {
		c := fields.Cursor{Rest: b}
		return []any{c.Byte(), c.Uint64(), c.Varint(), string(c.Sized())}, c.Done()
	}
	got, done := read(encoded)
	require.True(t, done)
	require.Equal(t, []any{byte(7), uint64(1 << 60), int64(-300), "text"}, got)

	for n := range encoded {
		got, done := read(encoded[:n])
		require.False(t, done, "%d bytes", n)
		require.Empty(t, got[3])
	}
	_, done = read(append(encoded, 0))
	require.False(t, done)
}

func TestACountOverItsLimitFails(t *testing.T) {
	c := fields.Cursor{Rest: []byte{3, 4, 1}}
	require.Equal(t, []int{3, 0, 0}, []int{c.Count(3), c.Count(3), c.Count(3)})
	require.True(t, c.Failed)
}
