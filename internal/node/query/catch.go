package query

import (
	"context"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// A request that met a bug would be hedged to the other replicas, and sent again by its client. So it must end no process.

// caught returns what read does, or its mistake.
func caught[T any](rt sched.Runtime, read func() (T, error)) (result T, err error) {
	err = sched.Catch(rt, func() error {
		result, err = read()
		return err
	})
	return result, err
}

// catching is caught for the handler of a call.
func catching[Req, Reply any](rt sched.Runtime, serve func(context.Context, Req) (Reply, error)) func(context.Context, Req) (Reply, error) {
	return func(ctx context.Context, req Req) (Reply, error) {
		return caught(rt, func() (Reply, error) { return serve(ctx, req) })
	}
}
