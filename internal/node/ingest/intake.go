package ingest

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// A router's window bounds only its own requests, and hundreds of routers may send to one node. If that node began all
// their calls, each would wait behind all the others at every lock, as would its pings and beats, and none would end in time.
// So it works on a few, lets some more wait undecoded, and refuses the rest. journal/bugs/large-new-tenant.md has the figures.

const (
	// For each core, a node coordinates so many bytes of calls at once, and relays so many.
	forwardIntakeBytes, relayIntakeBytes = 512 << 10, 2 << 20
	// callBytes is what a call counts for apart from its payload.
	callBytes = 2 << 10
	// fewCalls may be under way however large they are.
	fewCalls = 4
	// A line may have this part of the room, by its denominator, even if another has filled it. So many rooms' worth may wait.
	lineShare, waitingRooms = 16, 16
	// intakePatience is how long a call may wait. With replicateTimeout it makes forwardTimeout.
	intakePatience = time.Second
	// busyFor is about how long a router sends a node no rows of a tenant for which the node had no room.
	busyFor = time.Second
	// swampedFor outlasts a split and its moves. Refusals stop sooner, as the routers' windows shrink.
	swampedFor = 20 * time.Second
	// lateFor spans the time between two shipments that are given up.
	lateFor = forwardTimeout
)

var errBusy = errors.New("overloaded: more rows are sent to it than it can save")

// turnAway notes a call for which the node had no room.
func (r *Router) turnAway() {
	r.busy.Inc()
	r.noteSwamped()
}

func (r *Router) noteSwamped() { r.swampedTill.Store(int64(r.rt.Uptime() + swampedFor)) }

// noteIfLate notes a shipment that has been here for long.
func (r *Router) noteIfLate(began time.Duration) {
	now := r.rt.Uptime()
	if r.cfg.Shares.NoteWrite(now - began); now-began > intakePatience {
		r.lateTill.Store(int64(now + lateFor))
	}
}

// Strain reports whether the node has lately turned other routers' rows away, and whether it has just been late with some.
// It reports neither while the node has processors to spare, and so is held up by a disk or a peer.
func (r *Router) Strain() (refusing, late bool) {
	now := int64(r.rt.Uptime())
	refusing, late = now < r.swampedTill.Load(), now < r.lateTill.Load()
	if (refusing || late) && sched.Crowded(r.rt) {
		return refusing, late
	}
	return false, false
}

// intake bounds the calls of one kind that a node works on. Each tenant's wait in a line, and the line with the least under way goes first.
type intake struct {
	rt   sched.Runtime
	room int

	mu sync.Mutex
	// lines has those with a call waiting or under way, and queued those with one waiting, in the order in which they began to.
	lines               map[string]*intakeLine
	queued              []*intakeLine
	calls, held, parked int
}

type intakeLine struct {
	name    string
	held    int
	waiting []*entry
}

// entry is one call's place. intake.mu guards it.
type entry struct {
	line     *intakeLine
	bytes    int
	in       bool
	admitted chan struct{}
}

func newIntake(rt sched.Runtime, room int) *intake {
	return &intake{rt: rt, room: room, lines: map[string]*intakeLine{}}
}

// enter waits for room for a call. If it returns an entry, the caller must leave.
func (in *intake) enter(ctx context.Context, line string, payload int) *entry {
	e := &entry{bytes: payload + callBytes}
	if !in.join(e, line) {
		return nil
	}
	if e.admitted != nil && (!in.rt.Wait(ctx, e.admitted, intakePatience) || ctx.Err() != nil) {
		in.leave(e)
		return nil
	}
	return e
}

// join admits e, or sets e.admitted and has it wait, or reports false.
func (in *intake) join(e *entry, name string) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	if e.line = in.lines[name]; e.line == nil {
		e.line = &intakeLine{name: name}
		in.lines[name] = e.line
	}
	switch first := len(e.line.waiting) == 0; {
	case in.hasRoom() || first && e.line.held < in.room/lineShare && in.held-in.largest() < 2*in.room:
		in.admit(e)
		return true
	case first:
		in.queued = append(in.queued, e.line)
	case in.parked >= waitingRooms*in.room:
		return false
	}
	e.admitted, e.line.waiting = make(chan struct{}), append(e.line.waiting, e)
	in.parked += e.bytes
	return true
}

func (in *intake) hasRoom() bool { return in.held < in.room || in.calls < fewCalls }

// largest returns the most that any line with calls waiting has under way.
func (in *intake) largest() (held int) {
	for _, l := range in.queued {
		held = max(held, l.held)
	}
	return held
}

func (in *intake) admit(e *entry) {
	e.in = true
	in.calls++
	in.held += e.bytes
	e.line.held += e.bytes
}

// unpark takes e out of its line, if it is waiting.
func (in *intake) unpark(e *entry) {
	at := slices.Index(e.line.waiting, e)
	if at < 0 {
		return
	}
	in.parked -= e.bytes
	if e.line.waiting = slices.Delete(e.line.waiting, at, at+1); len(e.line.waiting) == 0 {
		in.queued = slices.DeleteFunc(in.queued, func(l *intakeLine) bool { return l == e.line })
	}
}

// leave ends a call or its wait, and admits those that then fit.
func (in *intake) leave(e *entry) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if e.in {
		in.calls--
		in.held -= e.bytes
		e.line.held -= e.bytes
	} else {
		in.unpark(e)
	}
	if e.line.held == 0 && len(e.line.waiting) == 0 {
		delete(in.lines, e.line.name)
	}
	for len(in.queued) > 0 && in.hasRoom() {
		next := slices.MinFunc(in.queued, func(a, b *intakeLine) int { return a.held - b.held }).waiting[0]
		in.unpark(next)
		in.admit(next)
		close(next.admitted)
	}
}
