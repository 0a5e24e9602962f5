package launch

import (
	"context"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// watchPoll is how often Watch looks at its processes.
const watchPoll = 50 * time.Millisecond

// Watch calls wait, and cuts it short with the end of a process's log if that process exits.
func Watch(ctx context.Context, wait func(context.Context) error, processes ...Process) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	death := make(chan error, 1)
	go func() {
		defer close(death)
		for sched.Sleep(ctx, sched.Real, watchPoll) {
			for _, p := range processes {
				if err := p.died(); err != nil {
					death <- err
					cancel()
					return
				}
			}
		}
	}()
	err := wait(ctx)
	cancel()
	if cause := <-death; cause != nil && err != nil {
		return cause
	}
	return err
}
