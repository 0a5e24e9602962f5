package disk

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// eager is a file that counts the reads after which the kernel might have read ahead.
type eager struct {
	*strings.Reader
	inexact int
}

func (e *eager) ReadAt(p []byte, offset int64) (int, error) {
	e.inexact++
	return e.ReadExactly(p, offset)
}

func (e *eager) ReadExactly(p []byte, offset int64) (int, error) { return e.Reader.ReadAt(p, offset) }

func TestExactReadsLeaveOutTheReadingAhead(t *testing.T) {
	local := &eager{Reader: strings.NewReader("rows")}
	for _, file := range []io.ReaderAt{local, strings.NewReader("rows")} {
		got, err := io.ReadAll(io.NewSectionReader(Exact(file), 1, 3))
		require.NoError(t, err)
		require.Equal(t, "ows", string(got))
	}
	require.Zero(t, local.inexact)
}
