package ingest

import (
	"container/list"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/pace"
)

const (
	// maxWait is how long a request waits for its turn. With the time to save it, that is within a sender's usual timeout.
	maxWait = 3 * time.Second
	// shortWait takes its place for a request that will probably be refused: its line moves too slowly, having
	// moved leastMoves times, or another of its tenant's has been refused in the last maxWait.
	shortWait, leastMoves = 900 * time.Millisecond, 8
	// Past these numbers of waiting requests, in all and of one tenant, more are refused at once.
	maxWaiting, maxTenantWaiting = 16384, 1024
)

// ErrOverloaded refuses a write before any of it is stored.
var ErrOverloaded = errors.New("the cluster is saving rows more slowly than they arrive")

// admission holds requests back at the router, where no other node has worked on them yet. Those that do not fit
// in the window wait, and tenants take turns. Waiting costs no CPU, while a refused request is soon sent again.
type admission struct {
	mu     sync.Mutex
	window window
	// turns has a *line for each tenant that is waiting, the next to be served first.
	turns   list.List
	lines   map[string]*line
	waiting int
}

// line is one tenant's waiting tickets, oldest first. It is never empty.
type line struct {
	tickets list.List
	turn    *list.Element
	// moves counts those that were admitted.
	moves int
}

// ticket is one request's place, first in a line and then in the window. admission.mu guards it.
type ticket struct {
	tenant string
	rows   int
	state  ticketState
	// place is its element in its line while waiting, and in the window's list while counted.
	place *list.Element
	// moves is its line's as it joined.
	moves int
	// admitted is closed, and began set to the uptime, when it has waited for its turn and got it.
	admitted chan struct{}
	began    time.Duration
	// amongFew says that it began with too few others under way to queue behind them, and alone with none.
	// dipped says that it began among as few as a dip allows.
	amongFew, alone, dipped bool
	// behind is the cost that was under way once it had begun, its own included.
	behind int
	// cold says that the node is, so that series which are new here are not to the replicas.
	cold bool
	// door and turn are its tenant's share of the node. They belong to the request's own task.
	door pace.Place
	turn pace.Turn
	// parsed is how long its turn lasted before a Pause.
	parsed time.Duration
}

type ticketState uint8

const (
	waiting ticketState = iota
	counted             // under way, and taking room in the window
	stuck               // under way, but held up by a fault rather than by load
	left
)

type ticketKey struct{}

// Admit waits until the cluster has room for a request of about so many rows, and the node a processor to parse it
// on. It fails once maxWait has passed or ctx has ended, which is when the sender has given up.
// The caller passes admitted to Write at most once, and then calls leave.
func (r *Router) Admit(ctx context.Context, tenant string, rows int, mayWait bool) (admitted context.Context, leave func(), err error) {
	a, t := &r.admission, &ticket{tenant: tenant, rows: rows, turn: r.cfg.Shares.WriteTurn(tenant)}
	if err := r.checkSender(ctx); err != nil {
		return nil, nil, err
	}
	leave = func() {
		t.endTurn()
		a.leave(t, r.rt.Uptime(), false)
	}
	refusal := r.await(ctx, t, mayWait)
	if err := r.checkSender(ctx); err != nil {
		leave()
		return nil, nil, err
	}
	if refusal != nil {
		leave()
		r.shed.Inc()
		r.noteWaiting()
		r.cfg.Shares.NoteShed(pace.Shed{Tenant: tenant, Writes: 1})
		return nil, nil, refusal
	}
	return context.WithValue(ctx, ticketKey{}, t), leave, nil
}

// await takes a request through the door, into the window and to a processor.
func (r *Router) await(ctx context.Context, t *ticket, mayWait bool) error {
	a, came, patience := &r.admission, r.rt.Uptime(), maxWait
	if !mayWait {
		patience = 0
	} else if r.cfg.Shares.ShedAWrite(t.tenant, maxWait) {
		patience = shortWait
	}
	if t.door, _ = r.door.TakeWithin(ctx, t.tenant, patience); !t.door.Held() {
		return ErrOverShare
	}
	a.window.narrowed.Store(r.cfg.Store.ReadsAwaitStart() && !r.cfg.PartnersAreWarm())
	in := a.enter(t, r.rt.Uptime(), mayWait)
	if !in && t.admitted != nil {
		waitTill := func(d time.Duration) bool { return r.rt.Wait(ctx, t.admitted, max(came+d-r.rt.Uptime(), 0)) }
		if joined := r.rt.Uptime(); !waitTill(shortWait) && a.timeAhead(t, r.rt.Uptime()-joined) < patience-shortWait {
			waitTill(patience)
		}
		in = a.stopWaiting(t, r.rt.Uptime())
	}
	if !in {
		if a.isCurbed(t.tenant, r.rt.Uptime()) {
			r.noteSwamped()
		}
		return ErrOverloaded
	}
	return t.turn.Begin(ctx)
}

// checkSender fails if nobody waits for the outcome of a request any more. Its sender will send the rows again,
// so saving them now would only double the load on a cluster that is already late.
func (r *Router) checkSender(ctx context.Context) error {
	err := ctx.Err()
	if err != nil {
		r.givenUp.Inc()
	}
	return err
}

// admitted calls save within the window, under the ticket in ctx if Admit has put one there.
func (r *Router) admitted(ctx context.Context, tenant string, rows int, save func(*ticket) error) error {
	t, ok := ctx.Value(ticketKey{}).(*ticket)
	if !ok {
		ctx, leave, err := r.Admit(ctx, tenant, rows, true)
		if err != nil {
			return err
		}
		defer leave()
		return r.admitted(ctx, tenant, rows, save)
	}
	if err := r.checkSender(ctx); err != nil {
		return err
	}
	r.admission.correct(t, rows)
	err := save(t)
	r.admission.leave(t, r.rt.Uptime(), err == nil)
	took := r.rt.Uptime() - t.began
	if r.cfg.Shares.NoteWrite(took); took > slowWrite {
		r.noteWaiting()
	}
	return err
}

func (r *Router) noteWaiting() { r.waitingTill.Store(int64(r.rt.Uptime() + maxWait)) }

// KeepsClientsWaiting reports whether a request that came to this node has just been slow, or been refused for an overload.
func (r *Router) KeepsClientsWaiting() bool { return int64(r.rt.Uptime()) < r.waitingTill.Load() }

// enter reports whether t is admitted at once. If not, and it has joined a line, t.admitted is set.
func (a *admission) enter(t *ticket, now time.Duration, mayWait bool) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.serveLines(now)
	own := a.lines[t.tenant]
	if own == nil && !a.window.isCurbed(t.tenant, now) && a.window.hasRoom(t.tenant, now) {
		a.window.add(t, now)
		return true
	}
	if !mayWait || a.waiting >= maxWaiting || (own != nil && own.tickets.Len() >= maxTenantWaiting) {
		a.window.dip.noteRefusal(now)
		return false
	}
	if own == nil {
		own = &line{}
		own.turn = a.turns.PushBack(own)
		a.lines[t.tenant] = own
	}
	t.place, t.moves, t.admitted = own.tickets.PushBack(t), own.moves, make(chan struct{})
	a.waiting++
	return false
}

// serveLines admits waiting requests while there is room, one of each tenant in turn.
func (a *admission) serveLines(now time.Duration) {
	for passed := 0; passed < a.turns.Len(); {
		next := a.turns.Front().Value.(*line)
		t := next.tickets.Front().Value.(*ticket)
		if a.window.isCurbed(t.tenant, now) {
			a.turns.MoveToBack(next.turn)
			passed++
			continue
		}
		passed = 0
		if !a.window.hasRoom(t.tenant, now) {
			return
		}
		a.turns.MoveToBack(next.turn)
		next.moves++
		a.takeOut(t)
		a.window.add(t, now)
		close(t.admitted)
	}
}

// timeAhead returns how much longer t will wait if its line goes on as it has since t joined, or zero if that cannot be told.
// Where even the quickest request is slow, the line moves in leaps, and so short a wait may have seen only a small one.
func (a *admission) timeAhead(t *ticket, waited time.Duration) time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	if t.state != waiting || a.lines[t.tenant].moves < t.moves+leastMoves || waited < quickestFactor*a.window.quickest {
		return 0
	}
	var ahead time.Duration
	for e := t.place; e != nil; e = e.Prev() {
		ahead += waited
	}
	return ahead / time.Duration(a.lines[t.tenant].moves-t.moves)
}

// takeOut takes a waiting ticket out of its line.
func (a *admission) takeOut(t *ticket) {
	own := a.lines[t.tenant]
	own.tickets.Remove(t.place)
	a.waiting--
	if own.tickets.Len() == 0 {
		a.turns.Remove(own.turn)
		delete(a.lines, t.tenant)
	}
}

// stopWaiting reports whether t has had its turn. If not, it never will.
func (a *admission) stopWaiting(t *ticket, now time.Duration) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if t.state != waiting {
		return true
	}
	a.takeOut(t)
	t.state = left
	a.window.dip.noteRefusal(now)
	a.serveLines(now)
	return false
}

// correct replaces the guess at a request's rows with their number.
func (a *admission) correct(t *ticket, rows int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.window.resize(t, rows)
}

// leave ends a request, if it is under way.
func (a *admission) leave(t *ticket, now time.Duration, saved bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if t.state == counted || t.state == stuck {
		a.window.remove(t, now, saved)
		a.serveLines(now)
	}
}

func (a *admission) curb(tenant string, now time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.window.curbs.begin(tenant, now)
}

func (a *admission) isCurbed(tenant string, now time.Duration) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.window.isCurbed(tenant, now)
}

// isSlow reports whether the cluster counts as overloaded.
func (a *admission) isSlow() bool { return a.window.isSlow() }

func newAdmission() admission {
	return admission{window: window{byTenant: map[string]int{}, curbs: curbs{}}, lines: map[string]*line{}}
}
