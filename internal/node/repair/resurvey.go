package repair

import (
	"context"
	"time"
)

// resurveyTime is how long Resurvey waits for those that are slow to answer.
const resurveyTime = 2 * time.Second

// Resurvey brings Lacking up to date, which otherwise takes all that is newer than the last survey to be lacking.
// It does not wait for partners that are known to be away.
func (r *Repairer) Resurvey(ctx context.Context) {
	ctx, cancel := r.rt.WithTimeout(ctx, resurveyTime)
	defer cancel()
	r.cfg.Keeper.Resurvey(ctx)
	began := r.rt.Uptime()
	r.mu.Lock()
	for _, p := range r.partners {
		p.wake.Notify()
	}
	r.mu.Unlock()
	_ = r.surveyed.Until(ctx, r.rt, func() bool { // an old answer only keeps some parts apart
		r.mu.Lock()
		defer r.mu.Unlock()
		for _, p := range r.partners {
			if p.contact.state != failing && p.contact.answeredAt < began {
				return false
			}
		}
		return true
	})
}
