package part_test

import (
	"bytes"
	"io"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/part/parttest"
)

type readCounter struct {
	io.ReaderAt
	reads int
}

func (c *readCounter) ReadAt(p []byte, offset int64) (int, error) {
	c.reads++
	return c.ReaderAt.ReadAt(p, offset)
}

func TestASearchReadsBlocksInRuns(t *testing.T) {
	all := parttest.Workload(2000, 0, 20)
	raw := parttest.Write(t, all, 512)
	file := &readCounter{ReaderAt: bytes.NewReader(raw)}
	r, err := part.Open("a part", file, int64(len(raw)), nil)
	require.NoError(t, err)
	nobody := &tenant.Scope{ID: 1, Selectors: []string{`{email="nobody"}`}, MinTime: math.MinInt64, MaxTime: math.MaxInt64}
	purge := tenant.PurgeOf(r.Footer().Tenants[0], nobody)
	require.Greater(t, len(r.Footer().BlocksIn(purge.Keys())), 10)

	file.reads = 0
	has, err := r.HasPurged(purge)
	require.NoError(t, err)
	require.False(t, has)
	require.Equal(t, 2, file.reads)
}
