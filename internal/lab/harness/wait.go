package harness

import (
	"context"
	"fmt"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

// Patience is how long any one wait lasts unless its context ends sooner. It is
// the time within which replicas promise to converge.
const Patience = 10 * time.Minute

// Await calls try, with a pause in between, until it returns nil. If ctx or
// Patience runs out first, the error gives what was awaited and the last reason.
func Await(ctx context.Context, what string, pause time.Duration, try func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, Patience)
	defer cancel()
	var reason error
	for {
		err := try(ctx)
		if err == nil {
			return nil
		}
		if reason == nil || ctx.Err() == nil {
			reason = err
		}
		if !loadgen.Sleep(ctx, pause) {
			return fmt.Errorf("waiting for %s: %w: %w", what, ctx.Err(), reason)
		}
	}
}
