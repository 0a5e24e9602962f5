package pace

import "context"

type waitKey struct{}

// OnWriteWait has begin called whenever the work of ctx begins to wait for its turn to write, and end once it has.
func OnWriteWait(ctx context.Context, begin func() (end func())) context.Context {
	return context.WithValue(ctx, waitKey{}, begin)
}

func beginWriteWait(ctx context.Context) (end func()) {
	if begin, ok := ctx.Value(waitKey{}).(func() func()); ok {
		return begin()
	}
	return func() {}
}
