package transport

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
)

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
