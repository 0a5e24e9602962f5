package sched

import (
	"context"
	"iter"
)

// Ahead yields the results of f(0) to f(n-1) in order, with up to width of the
// calls running as tasks. When the loop ends early, it cancels them and waits.
func Ahead[T any](ctx context.Context, rt Runtime, n, width int, f func(ctx context.Context, i int) (T, error)) iter.Seq2[T, error] {
	type result struct {
		value T
		err   error
		done  chan struct{}
	}
	return func(yield func(T, error) bool) {
		if width == 1 {
			for i := 0; i < n && yield(f(ctx, i)); {
				i++
			}
			return
		}
		tasks := NewGroup(rt)
		defer tasks.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var queue []*result
		for i := range n {
			for next := i + len(queue); next < min(i+width, n); next++ {
				r := &result{done: make(chan struct{})}
				queue = append(queue, r)
				tasks.Go(func() {
					r.value, r.err = f(ctx, next)
					close(r.done)
				})
			}
			first := queue[0]
			queue[0], queue = nil, queue[1:]
			rt.Wait(context.Background(), first.done, Forever) // f heeds ctx
			if !yield(first.value, first.err) {
				return
			}
		}
	}
}
