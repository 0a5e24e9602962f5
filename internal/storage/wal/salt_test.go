package wal_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// badFirstSector is a file of which the first 4 KiB cannot be read.
type badFirstSector struct{ disk.File }

func (f badFirstSector) ReadAt(p []byte, offset int64) (int, error) {
	if offset < 4096 {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(p, offset)
}

func TestTheFirstSectorCostsOnlyTheRecordsInIt(t *testing.T) {
	d := simdisk.New(1)
	w := create(t, d)
	for _, head := range "abc" {
		add(t, w, string(head), 5000)
		require.NoError(t, w.Commit())
	}
	data := append(d.Bytes("", name), make([]byte, 1<<20)...) // as a writer reserves them
	d.Put("", name, data)
	file, err := d.Dir(sched.Real, "").Open(name)
	require.NoError(t, err)
	c, err := scanner.Scan(badFirstSector{file}, 0)
	require.NoError(t, err)
	require.Len(t, c.Records, 2)
	require.ErrorIs(t, c.Unreadable, syscall.EIO)

	clear(data[:512])
	d.Put("", name, data)
	c, heads := scan(t, d)
	require.Equal(t, "bc", heads)
	require.NotEmpty(t, c.Damage)
	require.NoError(t, c.Unreadable)
}
