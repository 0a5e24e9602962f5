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
		l.giveWay(Class(l.lastClass.Load()))
	}
}

// ForAwaited is ForChanging for work that requests may have to wait for. While awaited says so, it gives way to nothing:
// beside thousands of requests, each slice would wait for all of them. It calls awaited at every Yield.
func (b *Budget) ForAwaited(ctx context.Context, class func() Class, awaited func() bool) context.Context {
	if ctx = b.ForChanging(ctx, class); b != nil {
		labelOf(ctx).awaited = awaited
	}
	return ctx
}

func (l *label) giveWay(class Class) {
	if l.awaited == nil || !l.awaited() {
		l.Yield(class)
	}
}

// Yield is the function of that name, for work that has no context.
func (b *Budget) Yield(class Class) {
	if b != nil && b.givesWay(class) {
		b.cfg.Runtime.GiveWay(patience[class])
	}
}

// givesWay reports whether anything may be waiting that should go before a class.
//
// A cold node's routine work always gives way: to its heal, and to the first clients to come.
// The commits of a spared node are only third copies, and giving way to them would make its heal a fifth longer.
func (b *Budget) givesWay(class Class) bool {
	switch now := int64(b.cfg.Runtime.Uptime()); {
	case now < b.Shares.expectedTill.Load(), class >= Flush && now < b.coldTill.Load():
		return true
	case now < b.sparedTill.Load():
		return false
	default:
		return now < max(b.commitsTill.Load(), b.queriesTill.Load())
	}
}

// beginStep yields, and returns the class of the step that follows.
func (l *label) beginStep() Class {
	class := l.class()
	l.lastClass.Store(uint32(class))
	l.giveWay(class)
	return class
}

// Runtime returns the runtime for a component that does nothing but background work.
func (b *Budget) Runtime(class Class) sched.Runtime {
	return sched.Background(b.cfg.Runtime, func() { b.Yield(class) })
}
