package place

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// maxUnanswered is how many reads in a row may fail before the rest are not tried, since each may wait for its timeout.
const maxUnanswered = 256

var errNotTried = errors.New("too many others of its storage class have failed")

// findArchived reads a byte of each file that may be in an archive, and notes in the listing those that cannot be had.
// A listing looks the same for an object that has been brought back, or that a tiering class has yet to move.
func (p Place) findArchived(ctx context.Context, l *listing) error {
	refusals := make([]error, len(l.cold))
	var unanswered atomic.Int64
	var failure sched.FirstError
	err := failure.Each(p.Runtime, len(l.cold), filesAtOnce, func(i int) error {
		if unanswered.Load() > maxUnanswered {
			refusals[i] = errNotTried
		} else if refusals[i] = p.get(ctx, l.cold[i], make([]byte, 1)); refusals[i] == nil || disk.Unreadable(refusals[i]) {
			unanswered.Store(0)
		} else {
			unanswered.Add(1)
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
