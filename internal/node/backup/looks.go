package backup

import (
	"context"
	"errors"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// While it copies, a backup rests between two looks for lookEvery, or for lookRest times as long as the last one took.
	// A look polls every shard. An interruption costs the files that were read since the last.
	lookEvery = 100 * time.Millisecond
	lookRest  = 20
	// maxLookRest bounds the rest after a look that waited for silent members.
	maxLookRest = time.Minute
	// maxTenures is how often a backup begins again because all of control has restarted.
	maxTenures = 100
)

// errNewTenure ends an attempt. The site may have been put back, and would then not name the purges that erased what was read before.
var errNewTenure = errors.New("control keeps restarting")

// look asks for a confirmed outline. If that has all purges, it checks the files whose blocks had been read before.
func (c *creation) look(ctx context.Context, req *Inquiry) (*Outline, error) {
	end := c.draft.BeginLook()
	outline, err := c.from.Outline(ctx, req)
	if err == nil && (c.learnt.horizon != nil || !c.learnt.tenures[outline.Tenure]) {
		c.learnt.tenures[outline.Tenure], c.learnt.horizon = true, new(c.outline.Horizon)
		c.failure.Set(errNewTenure)
	} else if err == nil && (outline.Unconfirmed == "" || outline.AllPurges) {
		end(ctx, outline.decidedPurges())
	}
	return outline, err
}

// keepLooking checks the files as they come, until stop is called.
func (c *creation) keepLooking(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	looker := sched.NewGroup(c.rt)
	looker.Go(func() {
		for rest := lookEvery; sched.Sleep(ctx, c.rt, rest); {
			began := c.rt.Uptime()
			if c.draft.AwaitsLook() {
				_, _ = c.look(ctx, &Inquiry{Confirm: true}) // a later one checks the same files
			}
			rest = min(max(lookEvery, lookRest*(c.rt.Uptime()-began)), maxLookRest)
		}
	})
	return func() {
		cancel()
		looker.Wait()
	}
}
