package pace

import (
	"container/list"
	"context"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// maxLine bounds the requests that one tenant can keep waiting, each of which has a connection and its buffers.
	maxLine = 1024
	// lookAfter is how often a request that waits with a limit works out whether its place will come in time.
	lookAfter = 900 * time.Millisecond
	// leastMoves is how far its line must have moved for that. One that stands still may only be waiting out a fault.
	leastMoves = 8
	// longestMove is the most that counts of the time between two moves, so that a stall does not pass for a slow pace.
	longestMove = 100 * time.Millisecond
)

// Places is a semaphore that tenants share. Each waits in a line of its own, and the one that
// has used the node least goes first. A nil Places has room for all.
type Places struct {
	shares *Shares
	rule   rule
	// lends, if set, reports whether a line may have a place that the rule refuses.
	lends func(l *line, now time.Duration) bool
	// counted is the number of places held, less those that the rule did not count.
	counted int
	// surplus is those of them that tenants hold beyond share each, if that is set. They took them while alone.
	surplus, share int
	lines          map[*account]*line
	// waiting has the lines in which someone waits, in the order in which that began.
	waiting []*line
	// inTurn says that those take turns, whatever they have used. The work in such a place may be done on another node.
	inTurn bool
	// forQueries says that all but urgent waiters are queries.
	forQueries bool
}

// rule says whether a tenant may have another place, given how many it holds and how many are counted in all.
type rule func(standing Standing, own, counted int) verdict

type verdict uint8

const (
	refused verdict = iota
	granted
	uncounted // granted, without taking room from anyone
)

// line is what one tenant holds and waits for at some Places.
type line struct {
	places  *Places
	account *account
	held    int
	waiters list.List // of *waiter, the next to be served first
	// formed is the uptime since which someone has waited, and movedAt that at which one was last served.
	formed, movedAt time.Duration
	progress        progress
}

type waiter struct {
	// place is set before ready is closed.
	place Place
	ready chan struct{}
	// urgent says that it goes before its tenant's others.
	urgent bool
	// came is the uptime at which it began to wait.
	came time.Duration
}

// Place is one of some Places. The zero Place is not held.
type Place struct {
	line    *line
	verdict verdict
	// standing is the tenant's when it was granted.
	standing Standing
}

// Most is how many places a tenant may hold, by its standing.
type Most [Heavy + 1]int

// NewPlaces returns so many places in all, of which each tenant may hold some.
func (s *Shares) NewPlaces(all int, each Most) *Places {
	return s.newPlaces(func(standing Standing, own, counted int) verdict {
		if counted < all && own < each[standing] {
			return granted
		}
		return refused
	})
}

// NewHalves returns so many places, of which a tenant may hold half unless it is alone. Those who come then
// do not wait for its other half, so until it has left that, half as many places again may be held.
func (s *Shares) NewHalves(all int) *Places {
	p := s.NewPlaces(all, Most{Alone: all, Light: all / 2, Heavy: all / 2})
	p.share = all / 2
	return p
}

// NewHalvesWithSpares is NewHalves with as many places again, each for a tenant that holds no other.
// So two tenants that keep their halves for long do not hold up a third.
func (s *Shares) NewHalvesWithSpares(all int) *Places {
	p := s.NewHalves(all)
	halves := p.rule
	p.rule = func(standing Standing, own, counted int) verdict {
		if own == 0 && counted < 2*all {
			return granted
		}
		return halves(standing, own, counted)
	}
	return p
}

// NewHalvesOfTheRest is NewHalves, but a tenant may hold only half of what the others leave.
// It is for places that bound memory, and so can have no spares. Tenants that wait take turns.
func (s *Shares) NewHalvesOfTheRest(all int) *Places {
	p := s.NewHalves(all)
	p.inTurn = true
	halves := p.rule
	p.rule = func(standing Standing, own, counted int) verdict {
		if standing != Alone && own >= all-counted {
			return refused
		}
		return halves(standing, own, counted)
	}
	return p
}

// NewSingle returns one place, at which tenants take turns.
func (s *Shares) NewSingle() *Places {
	p := s.NewPlaces(1, Most{Alone: 1, Light: 1, Heavy: 1})
	p.inTurn = true
	return p
}

func (s *Shares) newPlaces(r rule) *Places {
	return &Places{shares: s, rule: r, lines: map[*account]*line{}}
}

// Take waits for a place. It fails only when ctx ends.
func (p *Places) Take(ctx context.Context, tenant string) (Place, error) {
	return p.TakeWithin(ctx, tenant, sched.Forever)
}

// TakeWithin is Take, but returns a Place that is not held once it has waited for limit,
// or as soon as its line moves too slowly for that, or at once if maxLine of the tenant's wait already.
func (p *Places) TakeWithin(ctx context.Context, tenant string, limit time.Duration) (Place, error) {
	return p.take(ctx, tenant, limit, false)
}

func (p *Places) take(ctx context.Context, tenant string, limit time.Duration, urgent bool) (Place, error) {
	if p == nil {
		return Place{verdict: uncounted}, nil
	}
	s := p.shares
	s.mu.Lock()
	now := s.rt.Uptime()
	l := p.lineOf(s.see(tenant, now))
	if limit != sched.Forever && l.waiters.Len() >= maxLine {
		s.mu.Unlock()
		return Place{}, nil
	}
	if l.waiters.Len() == 0 {
		if v := l.verdict(urgent, now); v != refused {
			defer s.mu.Unlock()
			return l.grant(v, urgent, now), nil
		}
		p.waiting, l.formed = append(p.waiting, l), now
	}
	w := &waiter{ready: make(chan struct{}), urgent: urgent, came: now}
	at, joined := l.join(w), l.progress
	p.serve(now) // the tenant's standing may have changed
	s.mu.Unlock()

	// At first it must expect its place well within the limit, so that a later look seldom finds otherwise.
	for within := limit * 3 / 4; ; within = limit {
		step := limit
		if limit != sched.Forever {
			step = max(min(now+limit-s.rt.Uptime(), lookAfter), 0)
		}
		if s.rt.Wait(ctx, w.ready, step) {
			return w.place, nil
		}
		s.mu.Lock()
		place, waited := w.place, s.rt.Uptime()-now // it may have been granted as the wait ended
		ahead := l.timeAhead(at, joined)
		givesUp := !place.Held() && (ctx.Err() != nil || step < lookAfter || ahead > 0 && waited+ahead > within)
		if givesUp {
			l.remove(at)
			l.dropIfIdle()
		}
		if s.mu.Unlock(); givesUp {
			return Place{}, ctx.Err()
		} else if place.Held() {
			return place, nil
		}
	}
}

// progress is how far a line has moved.
type progress struct {
	// moves counts the waiters that were served, and took adds up the times between them.
	moves int
	took  time.Duration
}

// timeAhead returns how long those before a waiter will take, if its line goes on as it has, or zero if that cannot be told.
func (l *line) timeAhead(at *list.Element, since progress) time.Duration {
	moves, before := l.progress.moves-since.moves, 0
	if moves < leastMoves {
		return 0
	}
	for e := at.Prev(); e != nil; e = e.Prev() {
		before++
	}
	return (l.progress.took - since.took) * time.Duration(before) / time.Duration(moves)
}

// join adds a waiter to the end of the line, or after the urgent ones.
func (l *line) join(w *waiter) *list.Element {
	for e := l.waiters.Front(); w.urgent && e != nil; e = e.Next() {
		if !e.Value.(*waiter).urgent {
			return l.waiters.InsertBefore(w, e)
		}
	}
	return l.waiters.PushBack(w)
}

// AwaitedByAnother reports whether any other tenant waits for a place.
func (p *Places) AwaitedByAnother(tenant string) bool {
	s := p.shares
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(p.waiting, func(l *line) bool { return l.account != s.accounts[tenant] })
}

// Taken returns how many places are held, less those that a tenant took beyond its share while it was alone.
func (p *Places) Taken() int {
	p.shares.mu.Lock()
	defer p.shares.mu.Unlock()
	return p.counted - p.surplus
}

func (p *Places) lineOf(a *account) *line {
	l := p.lines[a]
	if l == nil {
		l = &line{places: p, account: a}
		p.lines[a] = l
		a.lines++
	}
	return l
}

// serve grants places for as long as the rule allows any.
func (p *Places) serve(now time.Duration) {
	for {
		var next *line
		var allowed verdict
		for _, l := range p.waiting {
			if next == nil || !p.inTurn && l.account.use(now) < next.account.use(now) {
				if v := l.verdict(l.waiters.Front().Value.(*waiter).urgent, now); v != refused {
					next, allowed = l, v
				}
			}
		}
		if next == nil {
			return
		}
		w := next.remove(next.waiters.Front())
		next.progress = progress{next.progress.moves + 1, next.progress.took + min(now-max(next.movedAt, next.formed), longestMove)}
		next.movedAt = now
		if i := slices.Index(p.waiting, next); i >= 0 && p.inTurn {
			p.waiting = append(slices.Delete(p.waiting, i, i+1), next)
		}
		w.place = next.grant(allowed, w.urgent, now)
		close(w.ready)
	}
}

func (l *line) standing(urgent bool, now time.Duration) Standing {
	s := l.places.shares
	standing := s.standing(l.account, now)
	if standing == Alone && l.places.forQueries && !urgent && now < s.writesFirstTill {
		return Heavy
	}
	return standing
}

func (l *line) verdict(urgent bool, now time.Duration) verdict {
	p := l.places
	v := p.rule(l.standing(urgent, now), l.held, p.counted-p.surplus)
	if v == refused && p.lends != nil && p.lends(l, now) {
		return granted
	}
	return v
}

func (l *line) grant(v verdict, urgent bool, now time.Duration) Place {
	if l.held++; v == granted {
		l.places.counted++
	}
	if l.hasSurplus() {
		l.places.surplus++
	}
	return Place{l, v, l.standing(urgent, now)}
}

func (l *line) hasSurplus() bool { return l.places.share > 0 && l.held > l.places.share }

func (l *line) remove(at *list.Element) *waiter {
	w := l.waiters.Remove(at).(*waiter)
	if l.waiters.Len() == 0 {
		l.places.waiting = slices.DeleteFunc(l.places.waiting, func(o *line) bool { return o == l })
	}
	return w
}

func (l *line) dropIfIdle() {
	if l.held == 0 && l.waiters.Len() == 0 {
		delete(l.places.lines, l.account)
		l.account.lines--
	}
}

// Held reports whether the place has been granted, and not left.
func (p *Place) Held() bool { return p.verdict != refused }

// Leave gives the place back, if it is held.
func (p *Place) Leave() {
	if p.line == nil {
		return
	}
	s := p.line.places.shares
	s.mu.Lock()
	defer s.mu.Unlock()
	p.leave(s.rt.Uptime())
}

func (p *Place) leave(now time.Duration) {
	l := p.line
	if l == nil {
		return
	}
	if l.hasSurplus() {
		l.places.surplus--
	}
	if l.held--; p.verdict == granted {
		l.places.counted--
	}
	*p = Place{}
	l.places.serve(now)
	l.dropIfIdle()
}

// loanFactor is how many times its own places a heavy tenant may hold with those that it is lent.
const loanFactor = 4

// NewAssured is NewPlaces, but each tenant may hold some while the others have all of them.
// That may double their number, and the last quarter is only for tenants that hold none.
//
// A heavy tenant is lent more while none of its tasks waits for a processor, since they then wait for peers or storage.
// It gets no more than a light one, and none while the node is overloaded.
func (s *Shares) NewAssured(all, assured int, each Most) *Places {
	p := s.newPlaces(func(standing Standing, own, counted int) verdict {
		hasRoom := counted < all || own < assured && counted < all+all/2 || own == 0 && counted < 2*all
		if hasRoom && own < each[standing] {
			return granted
		}
		return refused
	})
	p.forQueries = true
	p.lends = func(l *line, now time.Duration) bool {
		turns := s.turns.lines[l.account]
		return p.counted < all && l.held < min(loanFactor*each[Heavy], each[Light]) &&
			(turns == nil || turns.waiters.Len() == 0) && !s.overloaded(now)
	}
	return p
}
