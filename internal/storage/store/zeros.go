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
)

// zerosStep is the most zeros to write ahead of the log at once. Store.logging guards it.
type zerosStep struct{ bytes int64 }

func (z *zerosStep) size() int64 { return cmp.Or(z.bytes, wal.MaxReserveBytes) }

// took notes how long a step has taken.
func (z *zerosStep) took(d time.Duration) {
	if d > slowZeros {
		z.bytes = max(z.size()/4, minZerosBytes)
	} else {
		z.bytes = min(z.size()+z.size()/32, wal.MaxReserveBytes)
	}
}
