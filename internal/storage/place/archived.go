package place

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync/atomic"

	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// findArchived reads a byte of each file that may be in an archive, and notes in the listing those that cannot be had.
// A listing looks the same for an object that has been brought back, or that a tiering class has yet to move.
func (p Place) findArchived(ctx context.Context, l *listing) error {
	refusals := make([]error, len(l.cold))
	var unexplained atomic.Int64
	var failure sched.FirstError
	err := failure.Each(p.Runtime, len(l.cold), filesAtOnce, func(i int) error {
		err := p.get(ctx, l.cold[i], make([]byte, 1))
		explained := err == nil || disk.Unreadable(err) || errors.Is(err, ErrDamaged) || errors.Is(err, fs.ErrNotExist)
		if refusals[i] = err; !explained && unexplained.Add(1) > filesAtOnce {
			return fmt.Errorf("the place does not answer: %w", err)
		}
		return ctx.Err()
	})
	for i, refusal := range refusals {
		if refusal != nil {
			l.unknown[l.cold[i]] = refusal
		}
	}
	return err
}
