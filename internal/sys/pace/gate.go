package pace

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Steps may make up a delay of lateCredit, since timers fire about a millisecond late.
// When processors are starved they may make up more, but never more than maxCredit.
const lateCredit, maxCredit = 4 * time.Millisecond, 200 * time.Millisecond

// step is one piece of background work at a gate. What it may have is decided as it arrives.
type step struct {
	class Class
	cost  int64
	// rank orders the steps of its class, the lowest first. Equals go in the order of their arrival.
	rank time.Duration
	// room is the cost under way at which it must wait. With alone set, it need not if none of that is of its class.
	room  int64
	alone bool
	// spacing is how long after it begins the gate stays shut.
	spacing time.Duration
	// lag is how long its task may lately have waited for a processor.
	lag time.Duration
	// admitted is closed when it may begin.
	admitted chan struct{}
}

// gate lets steps begin one after another, each class in proportion to its weight.
type gate struct {
	rt sched.Runtime

	mu    sync.Mutex // guards all that follows, and the state of whatever steers the gate
	lines [classes][]*step
	// served is the cost that each class has had, divided by its weight. front is that of the last step
	// to begin: a class that was idle starts from there, and so has saved nothing up.
	served [classes]float64
	front  float64
	// underWay is the cost of the steps that have begun and not ended, and byClass each class's part of it.
	underWay int64
	byClass  [classes]int64
	// opensAt is the uptime before which no step with a spacing begins.
	opensAt time.Duration
	// timing says that a task is waiting for opensAt.
	timing bool
	// held adds up the time for which one has, counting the present wait up to the uptime heldAt.
	held, heldAt time.Duration
}

// pass waits until s may begin. Unless it fails, the caller must later call release.
func (g *gate) pass(ctx context.Context, s *step) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	s.admitted = make(chan struct{})
	g.mu.Lock()
	g.served[s.class] = max(g.served[s.class], g.front)
	line := g.lines[s.class]
	g.lines[s.class] = slices.Insert(line, sort.Search(len(line), func(i int) bool { return line[i].rank > s.rank }), s)
	g.admit()
	g.mu.Unlock()
	if g.rt.Wait(ctx, s.admitted, sched.Forever) {
		return nil
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if i := slices.Index(g.lines[s.class], s); i >= 0 {
		g.lines[s.class] = slices.Delete(g.lines[s.class], i, i+1)
		g.admit()
	} else { // it was admitted as ctx ended
		g.release(s)
	}
	return ctx.Err()
}

// release ends a step. The caller holds g.mu.
func (g *gate) release(s *step) {
	g.underWay -= s.cost
	g.byClass[s.class] -= s.cost
	g.admit()
}

// admit begins steps until the next in turn must wait.
func (g *gate) admit() {
	for s := g.next(); s != nil; s = g.next() {
		if s.spacing > 0 {
			now := g.rt.Uptime()
			if now < g.opensAt {
				g.hold()
				return
			}
			g.opensAt = max(g.opensAt, now-min(lateCredit+s.lag, maxCredit)) + s.spacing
		}
		g.lines[s.class] = g.lines[s.class][1:]
		g.front = max(g.front, g.served[s.class])
		g.served[s.class] += float64(s.cost) / weights[s.class]
		g.underWay += s.cost
		g.byClass[s.class] += s.cost
		close(s.admitted)
	}
}

// next returns the step whose class has had the least of its share, of those for which there is room.
func (g *gate) next() (next *step) {
	for class, line := range g.lines {
		if len(line) > 0 && g.fits(line[0]) && (next == nil || g.served[class] < g.served[next.class]) {
			next = line[0]
		}
	}
	return next
}

func (g *gate) fits(s *step) bool { return g.underWay < s.room || (s.alone && g.byClass[s.class] == 0) }

func (g *gate) hold() {
	if !g.timing {
		g.timing, g.heldAt = true, g.rt.Uptime()
		opensAt := g.opensAt
		g.rt.Go(func() { g.reopen(opensAt) })
	}
}

func (g *gate) reopen(at time.Duration) {
	sched.Sleep(context.Background(), g.rt, at-g.rt.Uptime())
	g.mu.Lock()
	defer g.mu.Unlock()
	g.countHeld()
	g.timing = false
	g.admit()
}

func (g *gate) countHeld() {
	if now := g.rt.Uptime(); g.timing {
		g.held, g.heldAt = g.held+now-g.heldAt, now
	}
}
