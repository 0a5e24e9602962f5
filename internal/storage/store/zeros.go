package store

import (
	"cmp"
	"time"

	"github.com/corvane-telemetry/stemma/internal/storage/wal"
)

const (
	// The next commit waits for the zeros that are written ahead of the log. On a capped disk a
	// MiB of them takes a tenth of a second or more, so after slowZeros they come in smaller steps.
	slowZeros     = 10 * time.Millisecond
	minZerosBytes = 32 << 10
	// A step is no more than the log takes in zerosLast. A larger one saves little, and
	// would hang a disk for seconds if that has become slow since the last.
	zerosLast = time.Second
)

// zerosStep is the most zeros to write ahead of the log at once. Store.logging guards it.
type zerosStep struct {
	bytes int64
	// The last step was of up to last bytes, at the uptime lastAt.
	last   int64
	lastAt time.Duration
}

func (z *zerosStep) size() int64 { return cmp.Or(z.bytes, wal.MaxReserveBytes) }

// sizeAt is size, or less if the last step has taken long to use up.
func (z *zerosStep) sizeAt(now time.Duration) int64 {
	if z.last == 0 {
		return z.size()
	}
	used := z.last * int64(zerosLast) / int64(max(now-z.lastAt, 1))
	return min(z.size(), max(used, minZerosBytes))
}

// took notes how long a step has taken.
func (z *zerosStep) took(d time.Duration) {
	if d > slowZeros {
		z.bytes = max(z.size()/4, minZerosBytes)
	} else {
		z.bytes = min(z.size()+z.size()/32, wal.MaxReserveBytes)
	}
}
