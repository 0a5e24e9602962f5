package pace

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// While background work computes, a task sleeps for nap again and again. How late it wakes is how long a
	// request would wait for a processor, whether this process or another has them.
	nap = 5 * time.Millisecond
	// lateWake halves the width, and calmNaps in a row without one add a processor.
	lateWake = 3 * time.Millisecond
	calmNaps = 40

	// Most repairs are over within headStart, and their copying needs processors without ever calling Compute.
	// So for that long, routine work has one processor, and each step first waits yieldTime, up to maxYields times
	// unless it becomes urgent. A repair is a new one after repairGap without any.
	headStart = 2 * time.Second
	yieldTime = 20 * time.Millisecond
	maxYields = 10
	repairGap = 10 * time.Second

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
	// width is how many of them routine work may have beside requests.
	width int
	// These are the uptimes until which the latest repair has its head start, and until which it counts as going on.
	headStartTill, repairTill time.Duration
	// stepped is set by each step that begins beside requests.
	stepped sched.Signal
	// busy counts the steps under way, for those who do not hold mu.
	busy atomic.Int32
}

func newProcessors(rt sched.Runtime, count int, memoryBytes int64) *processors {
	p := &processors{gate: gate{rt: rt}, count: count, affordable: count, width: 1, stepped: sched.NewSignal()}
	if memoryBytes > 0 {
		p.affordable = min(count, max(int(memoryBytes/stepBytes), 1))
	}
	return p
}

// half is the most that work gets beside requests, unless it blocks them. With no processor
// idle, a request waits for the end of a time slice, which is far longer than it takes.
func (p *processors) half() int { return min((p.count+1)/2, p.affordable) }

func (p *processors) noteRepair() (isNew bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := p.rt.Uptime()
	if isNew = now >= p.repairTill; isNew {
		p.headStartTill = now + headStart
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
		return p.width
	}
}

func (p *processors) enter(ctx context.Context, class Class, requests bool) (done func(), err error) {
	s := &step{class: class, cost: 1, room: int64(p.widthFor(class, requests)), alone: true}
	if requests {
		p.stepped.Notify()
	}
	if err := p.pass(ctx, s); err != nil {
		return nil, err
	}
	p.busy.Add(1)
	return func() {
		p.busy.Add(-1)
		p.mu.Lock()
		defer p.mu.Unlock()
		p.release(s)
	}, nil
}

// steer watches each spell of work. The next starts narrow again, so only long work grows wide.
func (p *processors) steer(ctx context.Context) {
	for p.half() > 1 && ctx.Err() == nil && p.rt.Wait(ctx, p.stepped, sched.Forever) {
		for calm, idle := 0, 0; idle < calmNaps && ctx.Err() == nil; {
			due := p.rt.Uptime() + nap
			sched.Sleep(ctx, p.rt, nap)
			late, stepped := p.rt.Uptime()-due > lateWake, p.rt.Wait(ctx, p.stepped, 0)
			p.mu.Lock()
			switch {
			case p.underWay == 0 && !stepped:
				idle++
			case late:
				p.width, calm, idle = (p.width+1)/2, 0, 0
			case calm == calmNaps:
				p.width, calm, idle = min(p.width+1, p.half()), 0, 0
			default:
				calm, idle = calm+1, 0
			}
			if idle == calmNaps {
				p.width = 1
			}
			p.mu.Unlock()
		}
	}
}
