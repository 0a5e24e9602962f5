package pace

import (
	"context"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// Most repairs are over within headStart, and their copying needs processors without ever calling Compute.
	// So for that long, routine work has one processor, and each step first waits yieldTime, up to maxYields times
	// unless it becomes urgent. A repair is a new one after repairGap without any.
	headStart = 2 * time.Second
	yieldTime = 20 * time.Millisecond
	maxYields = 10
	repairGap = 10 * time.Second
	// longestHeadStart bounds what KeepHeadStart makes of it.
	longestHeadStart = 6 * time.Second

	// stepBytes is the memory of the largest kind of step, a merge's: its decoded input,
	// an encoder, and the output that waits for its turn to be written.
	stepBytes = 24 << 20
)

// processors is the gate for computing. Each step costs one processor.
type processors struct {
	gate
	count int
	// affordable is how many of them there is memory to keep busy.
	affordable int
	// These are the uptimes at which the latest repair began, until which it has its head start, and until which it counts as going on.
	repairBegan, headStartTill, repairTill time.Duration
}

func newProcessors(rt sched.Runtime, count int, memoryBytes int64) *processors {
	p := &processors{gate: gate{rt: rt}, count: count, affordable: count}
	if memoryBytes > 0 {
		p.affordable = min(count, max(int(memoryBytes/stepBytes), 1))
	}
	return p
}

// half is the most that routine work gets beside requests, which then seldom wait even for the end of a slice.
func (p *processors) half() int { return min((p.count+1)/2, p.affordable) }

func (p *processors) noteRepair() (isNew bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := p.rt.Uptime()
	if isNew = now >= p.repairTill; isNew {
		p.repairBegan, p.headStartTill = now, now+headStart
	}
	p.repairTill = now + repairGap
	return isNew
}

func (p *processors) repairIsYoung() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.rt.Uptime() < p.headStartTill
}

func (p *processors) widthFor(class Class, requests bool) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case class >= Flush && p.rt.Uptime() < p.headStartTill:
		return 1
	case class < Flush || !requests:
		return p.affordable
	default:
		return p.half()
	}
}

func (p *processors) enter(ctx context.Context, class Class, requests bool) (done func(), err error) {
	sched.Pulse()
	s := &step{class: class, cost: 1, room: int64(p.widthFor(class, requests)), alone: true}
	if err := p.pass(ctx, s); err != nil {
		return nil, err
	}
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.release(s)
	}, nil
}
