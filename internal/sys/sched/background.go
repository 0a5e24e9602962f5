package sched

import (
	"context"
	"time"
)

// Background returns a runtime for work that no client waits for. It calls yield as a task begins, as one
// wakes, and before each item of Each. So work that is made of many short tasks gives way with no call of its own.
func Background(rt Runtime, yield func()) Runtime { return &background{rt, yield} }

type background struct {
	Runtime
	yield func()
}

func (b *background) Go(f func()) {
	b.Runtime.Go(func() {
		b.yield()
		f()
	})
}

func (b *background) Wait(ctx context.Context, ch <-chan struct{}, limit time.Duration) bool {
	received := b.Runtime.Wait(ctx, ch, limit)
	if limit != 0 && ctx.Err() == nil {
		b.yield()
	}
	return received
}

// Yield lets requests go first if rt is a Background runtime. It may block.
func Yield(rt Runtime) {
	if b, ok := rt.(*background); ok {
		b.yield()
	}
}
