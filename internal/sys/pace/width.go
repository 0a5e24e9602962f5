package pace

import (
	"context"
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
)

// processors is the gate for computing. Each step costs one processor.
type processors struct {
	gate
	count int
	// width is how many of them routine work may have beside requests.
	width int
	// watching says that a task is measuring wakes, and stepped that a step has come since its last nap.
	watching, stepped bool
}

func newProcessors(rt sched.Runtime, count int) *processors {
	return &processors{gate: gate{rt: rt}, count: count, width: 1}
}

// half is the most that work gets beside requests, unless it blocks them. With no processor
// idle, a request waits for the end of a time slice, which is far longer than it takes.
func (p *processors) half() int { return (p.count + 1) / 2 }

func (p *processors) widthFor(class Class, requests bool) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case class == Blocking || !requests:
		return p.count
	case class <= TwoCopies:
		return p.half()
	default:
		return p.width
	}
}

func (p *processors) enter(ctx context.Context, class Class, requests bool) (done func(), err error) {
	s := &step{class: class, cost: 1, room: int64(p.widthFor(class, requests)), alone: true}
	p.mu.Lock()
	p.stepped = true
	if requests && !p.watching && p.half() > 1 {
		p.watching = true
		p.rt.Go(p.watch)
	}
	p.mu.Unlock()
	if err := p.pass(ctx, s); err != nil {
		return nil, err
	}
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.release(s)
	}, nil
}

// watch steers the width until the work ends. The next starts narrow again, so only long work grows wide.
func (p *processors) watch() {
	calm, idle := 0, 0
	for watching := true; watching; {
		due := p.rt.Uptime() + nap
		sched.Sleep(context.Background(), p.rt, nap)
		late := p.rt.Uptime()-due > lateWake

		p.mu.Lock()
		switch {
		case p.underWay == 0 && !p.stepped:
			idle++
		case late:
			p.width, calm, idle = (p.width+1)/2, 0, 0
		case calm == calmNaps:
			p.width, calm, idle = min(p.width+1, p.half()), 0, 0
		default:
			calm, idle = calm+1, 0
		}
		if idle == calmNaps {
			p.width, p.watching = 1, false
		}
		watching, p.stepped = p.watching, false
		p.mu.Unlock()
	}
}
