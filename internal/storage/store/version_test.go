package store_test

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/storage/wal"
)

// setIndexVersion changes both copies of the index's header.
func (n *node) setIndexVersion(version uint32) {
	data := n.disk.Bytes("data", "index")
	binary.LittleEndian.PutUint32(data[4:], version)
	binary.LittleEndian.PutUint64(data[24:], xxh3.Hash(data[:24]))
	copy(data[wal.HeaderBytes/2:], data[:wal.HeaderBytes/2])
	n.disk.Put("data", "index", data)
}

func TestAStartRaisesTheVersionOfTheIndex(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n, _, _ := w.onePart()
		n.kill()
		n.setIndexVersion(2)
		require.False(t, n.start().Damaged)
		n.checkWhole()
		n.powerCut()
		require.EqualValues(t, 3, binary.LittleEndian.Uint32(n.disk.Bytes("data", "index")[4:]), "earlier releases would open it")

		n.setIndexVersion(wal.IndexFormatV9 + 1)
		require.ErrorIs(t, n.tryOpen(), wal.ErrVersion)
	})
}
