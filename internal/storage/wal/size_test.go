package wal_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/storage/wal"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

type sizeless struct{ disk.File }

func (sizeless) Size() (int64, error) { return 0, syscall.ETIMEDOUT }

// A start waits for such a file, and ends for any other error.
func TestAFileWhoseSizeCannotBeHadIsUnreadable(t *testing.T) {
	_, err := wal.Scanner{}.Scan(sizeless{}, 0)
	require.ErrorIs(t, err, wal.ErrUnreadable)
	require.ErrorIs(t, err, syscall.ETIMEDOUT)
}
