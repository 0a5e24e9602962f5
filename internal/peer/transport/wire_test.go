package transport

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
)

func TestEveryFlippedBitIsNoticed(t *testing.T) {
	var sent bytes.Buffer
	require.NoError(t, frame{7, "c/m", rpc.Message{Head: []byte("head"), Body: []byte("body")}}.write(&sent))
	for bit := 8 * len(magic); bit < 8*sent.Len(); bit++ {
		damaged := bytes.Clone(sent.Bytes())
		damaged[bit/8] ^= 1 << (bit % 8)
		_, err := readFrame(bytes.NewReader(damaged))
		require.ErrorIs(t, err, errDamaged, "bit %d", bit)
	}
}

func BenchmarkFrame(b *testing.B) {
	sent := frame{7, "c/m", rpc.Message{Head: make([]byte, 200), Body: make([]byte, 1<<20)}}
	var wire bytes.Buffer
	b.SetBytes(int64(len(sent.Body)))
	for b.Loop() {
		require.NoError(b, sent.write(&wire))
		got, err := readFrame(&wire)
		require.NoError(b, err)
		rpc.FreeBuffer(got.Body)
	}
}

func FuzzReadFrame(f *testing.F) {
	var seed bytes.Buffer
	require.NoError(f, frame{7, "c/m", rpc.Message{Head: []byte("head"), Body: []byte("body")}}.write(&seed))
	f.Add(seed.Bytes())
	f.Add([]byte("GET / HTTP/1.1\r\n\r\n"))
	f.Fuzz(func(t *testing.T, data []byte) {
		if got, err := readFrame(bytes.NewReader(data)); err == nil {
			var again bytes.Buffer
			require.NoError(t, got.write(&again))
			require.Equal(t, data[:again.Len()], again.Bytes())
		}
	})
}
