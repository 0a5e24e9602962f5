package billing

import (
	"context"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// A collector looks every lookEvery whether its last sample is sampleEvery old. A sample reads 20 minutes of all rows.
	lookEvery, sampleEvery = 10 * time.Minute, time.Hour
	// A report waits sampleWait for a new sample, unless the last is younger than reuseRatio times as long as it took.
	sampleWait, reuseRatio = 2 * time.Second, 20
)

// sampler counts series and bytes beside the rounds, which must not wait for that.
type sampler struct {
	wanted sched.Signal
	done   sched.Broadcast

	mu sync.Mutex
	// taken has the samples that are in no book yet. The last ended at the uptime ended, and serves reports until fresh.
	taken        []sample
	ended, fresh time.Duration
}

type sample struct {
	day     extent.Day
	levels  map[string]Level
	quality quality
}

func (p *sampler) times() (ended, fresh time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.ended, p.fresh
}

func (p *sampler) enter(a *accounts) {
	p.mu.Lock()
	taken := p.taken
	p.taken = nil
	p.mu.Unlock()
	for _, s := range taken {
		a.of(s.day).enterSample(s.levels, s.quality)
	}
}

func (s *Service) runSampler(ctx context.Context) {
	rt, p := s.cfg.Runtime, &s.sampler
	for {
		wanted := rt.Wait(ctx, p.wanted, lookEvery)
		if ctx.Err() != nil {
			return
		}
		began := rt.Uptime()
		ended, fresh := p.times()
		due := s.turn.Load().collector == s.cfg.View.Self() && (ended == 0 || began-ended >= sampleEvery)
		now := s.now()
		if !due && !wanted || began < fresh {
			continue
		}
		levels, whole := s.cfg.Sample(ctx)
		taken := sample{extent.DayOf(now), levels, shortSample}
		if whole {
			taken.quality = wholeSample
		}
		ended = rt.Uptime()
		p.mu.Lock()
		p.taken, p.ended, p.fresh = append(p.taken, taken), ended, ended+min(reuseRatio*(ended-began), sampleEvery)
		p.mu.Unlock()
		p.done.Notify()
	}
}

// awaitSample gives a report the present series and bytes, if they are quick to count.
func (s *Service) awaitSample(ctx context.Context) {
	rt, p := s.cfg.Runtime, &s.sampler
	done := p.done.Next()
	if _, fresh := p.times(); rt.Uptime() >= fresh {
		p.wanted.Notify()
		rt.Wait(ctx, done, sampleWait)
	}
}
