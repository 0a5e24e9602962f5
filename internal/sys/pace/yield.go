package pace

import (
	"context"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// patience is how long each class lets requests go first before it takes a slice anyway.
// So on processors that requests could fill, it keeps from a half to a seventeenth of their time.
var patience = [classes]time.Duration{
	Blocking: sched.Slice, OneCopy: 3 * sched.Slice, TwoCopies: 6 * sched.Slice, Flush: 8 * sched.Slice,
	Merge: 16 * sched.Slice, Scrub: 16 * sched.Slice, Balance: 16 * sched.Slice,
}

// Yield lets requests go before the background work of ctx. For the context of a request it does nothing.
//
// Loops call it at least every tenth of a millisecond, with no lock held that a request may need.
// A call usually costs a tenth of a microsecond. Compute, Write and ReaderAt begin with one.
func Yield(ctx context.Context) {
	if l := labelOf(ctx); l != nil {
		l.Yield(Class(l.lastClass.Load()))
	}
}

// Yield is the same for work that has no context.
func (b *Budget) Yield(class Class) {
	if b != nil && b.Serving() && !b.leftAlone() {
		b.cfg.Runtime.GiveWay(patience[class])
	}
}

// leftAlone reports whether the node is spared and has no client, like one that is not ready. Its commits are then
// only third copies, for which nobody waits, and giving way to them would make its heal a fifth longer.
func (b *Budget) leftAlone() bool {
	now := int64(b.cfg.Runtime.Uptime())
	return now < b.sparedTill.Load() && now >= b.Shares.expectedTill.Load()
}

// beginStep yields, and returns the class of the step that follows.
func (l *label) beginStep() Class {
	class := l.class()
	l.lastClass.Store(uint32(class))
	l.Yield(class)
	return class
}

// Runtime returns the runtime for a component that does nothing but background work.
func (b *Budget) Runtime(class Class) sched.Runtime {
	return sched.Background(b.cfg.Runtime, func() { b.Yield(class) })
}
