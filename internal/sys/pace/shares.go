package pace

import (
	"context"
	"maps"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// useTime is the time constant with which a tenant's use of processors is forgotten.
	useTime = 2 * time.Second
	// heavyShare is the least that makes a tenant heavy: a fraction of the node's processors, by its denominator.
	heavyShare = 16
	// presentFor is how long after its last request a tenant counts as present.
	presentFor = 30 * time.Second
	// sliceTime is how long a turn lasts before it yields, and the least delay that is worth a timer.
	sliceTime = time.Millisecond
	// A tenant that has used half of the processors over burstTime is heavy too. Otherwise a flood would begin unchecked.
	burstTime = 25 * time.Millisecond
)

// shortWork is how long one task computes before it gives way, by its tenant's standing.
var shortWork = [...]time.Duration{Light: 5 * time.Millisecond, Heavy: time.Millisecond}

// Standing is how a tenant's use of a node compares with that of the others.
type Standing uint8

const (
	// Alone is the only tenant present. It may use all of the node.
	Alone Standing = iota
	// Light uses little, or much less than another.
	Light
	// Heavy uses much, and at least half as much as any other.
	Heavy
)

// Shares divides a node's processors among its tenants' requests.
//
// Go's scheduler has no priorities, and on a node with no idle processor every hop of a request waits out a time slice.
// So requests compute in turns, and while several tenants are present the turns leave half of the processors to the rest.
// That half is lent to them, a turn at a time, while no task waits for a processor.
// A light tenant can always have one turn at once. Nobody holds a turn while waiting for a client, a peer or storage.
//
// It is safe for concurrent use. A nil Shares holds nobody back.
type Shares struct {
	rt         sched.Runtime
	processors int
	// turns are held while computing.
	turns *Places
	// crowded reports whether tasks have just had to wait for a processor.
	crowded func() bool
	// expectedTill is the uptime until which more requests of tenants are expected.
	expectedTill atomic.Int64

	mu       sync.Mutex // also guards all Places
	accounts map[string]*account
	// latest and previous are the last two tenants to be seen, and top is the one that has used the most.
	latest, previous, top *account
	// sweepAt is the uptime at which the accounts of absent tenants are next dropped.
	sweepAt time.Duration
	spent   spending
	load    load
	// Until these uptimes late writes make the node overloaded, and the queries of a tenant that is alone stand as a heavy one's.
	starvedTill, writesFirstTill time.Duration
	// A spell of late writes began at the uptime lateSince, and one more before lateTill prolongs it.
	lateSince, lateTill time.Duration
}

// account is one tenant's use of the node.
type account struct {
	// used is its time on processors, as it had faded by the uptime usedAt.
	used         float64
	usedAt, seen time.Duration
	// came is the uptime at which it was first seen.
	came time.Duration
	// burst is the same as used, but fades over burstTime.
	burst float64
	// lines counts the Places at which it holds a place or waits for one.
	lines int
	// shed has no Tenant. Its last request was refused at the uptime shedAt, and its last write at writeShedAt.
	shed                Shed
	shedAt, writeShedAt time.Duration
	// overloadsTill is the uptime until which its queries are known to be more than the node can serve.
	overloadsTill time.Duration
}

func (a *account) use(now time.Duration) float64 {
	if now > a.usedAt {
		a.burst *= math.Exp(-float64(now-a.usedAt) / float64(burstTime))
		a.used, a.usedAt = a.used*math.Exp(-float64(now-a.usedAt)/float64(useTime)), now
	}
	return a.used
}

// NewShares returns the shares of a node. A Budget has its own.
func NewShares(rt sched.Runtime, processors int) *Shares {
	s := &Shares{rt: rt, processors: processors, accounts: map[string]*account{}}
	s.crowded = func() bool { return sched.Crowded(rt) }
	s.load = newLoad(rt, processors)
	s.turns = s.newPlaces(s.turnRule)
	s.turns.lends, s.turns.forQueries = s.hasIdleProcessor, true
	return s
}

// Room returns how many processors tenants may keep busy while several are present.
func (s *Shares) Room() int { return max(1, s.processors/2) }

func (s *Shares) turnRule(standing Standing, own, counted int) verdict {
	switch {
	case standing == Alone, standing == Light && own == 0:
		return uncounted
	case counted < s.Room():
		return granted
	}
	return refused
}

// see returns a tenant's account, and notes that it is present. The caller holds mu.
func (s *Shares) see(tenant string, now time.Duration) *account {
	s.expectedTill.Store(int64(now + period))
	s.load.update(now)
	if now >= s.sweepAt {
		s.sweepAt = now + presentFor
		maps.DeleteFunc(s.accounts, func(_ string, a *account) bool { return a.lines == 0 && now-a.seen > presentFor })
	}
	a := s.accounts[tenant]
	if a == nil {
		a = &account{came: now}
		s.accounts[tenant] = a
	}
	if a.seen = now; a != s.latest {
		s.latest, s.previous = a, s.latest
	}
	return a
}

// standing judges an account. The caller holds mu.
func (s *Shares) standing(a *account, now time.Duration) Standing {
	other := s.latest
	if other == a {
		other = s.previous
	}
	switch much := float64(useTime) * float64(s.processors) / heavyShare; {
	case other == nil || now-other.seen > presentFor:
		return Alone
	case a.use(now) > much && 2*a.use(now) >= s.top.use(now):
		return Heavy
	case a.burst > float64(burstTime)*float64(s.Room()) && s.top.use(now) <= much:
		return Heavy
	}
	return Light
}

// shared reports whether several tenants are present.
func (s *Shares) shared() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.previous != nil && s.rt.Uptime()-s.previous.seen <= presentFor
}

// charge adds to an account's use. The caller holds mu.
func (s *Shares) charge(a *account, took, now time.Duration) {
	a.used = a.use(now) + float64(took)
	a.burst += float64(took)
	if s.top == nil || a.used > s.top.use(now) {
		s.top = a
	}
}

// Standing returns how a tenant stands now.
func (s *Shares) Standing(tenant string) Standing {
	if s == nil {
		return Alone
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.rt.Uptime()
	return s.standing(s.see(tenant, now), now)
}

// CameWithin reports whether a tenant has been present for less than some time.
func (s *Shares) CameWithin(tenant string, within time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	a := s.accounts[tenant]
	return a != nil && s.rt.Uptime()-a.came < within
}

// Turn is one task's right to compute for a tenant. It may begin and end many times. The zero Turn never waits.
type Turn struct {
	shares *Shares
	tenant string
	writes bool
	// place is one of the turns.
	place Place
	// account and standing are the tenant's as the turn began. The account is nil unless the turn lasts.
	account  *account
	standing Standing
	began    time.Duration
	// used is the time that it had before it last began.
	used time.Duration
}

// Turn returns a turn that has not begun.
func (s *Shares) Turn(tenant string) Turn { return Turn{shares: s, tenant: tenant} }

// WriteTurn is Turn for a write, which goes before its tenant's queries.
func (s *Shares) WriteTurn(tenant string) Turn {
	return Turn{shares: s, tenant: tenant, writes: true}
}

// Begin waits for a processor, unless the turn has begun. It fails only when ctx ends.
func (t *Turn) Begin(ctx context.Context) (err error) {
	s := t.shares
	if s == nil || t.lasts() {
		return nil
	}
	if t.place, err = s.turns.take(ctx, t.tenant, sched.Forever, t.writes); !t.place.Held() {
		return err
	}
	t.account, t.standing, t.began = t.place.line.account, t.place.standing, s.rt.Uptime()
	t.GiveWay()
	return nil
}

// lasts reports whether the turn has begun, and not ended.
func (t *Turn) lasts() bool { return t.account != nil }

// End gives up the processor, if the turn has one, and charges the tenant for it.
func (t *Turn) End() {
	if !t.lasts() {
		return
	}
	s := t.shares
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.rt.Uptime()
	s.charge(t.account, now-t.began, now)
	if t.used += now - t.began; t.standing == Heavy && !t.writes {
		s.load.heavySince += now - t.began
	}
	t.account = nil
	t.place.leave(now)
}

// Pause is End, and returns a function that undoes it. If ctx has ended by then, the task goes on without a turn.
func (t *Turn) Pause(ctx context.Context) (resume func()) {
	held := t.lasts()
	t.End()
	return func() {
		if held {
			_ = t.Begin(ctx)
		}
	}
}

// Took returns how long the turn has lasted.
func (t *Turn) Took() time.Duration {
	if !t.lasts() {
		return 0
	}
	return t.shares.rt.Uptime() - t.began
}

// Yield lets others go first, if the turn has lasted a while. Long work calls it often.
func (t *Turn) Yield(ctx context.Context) {
	if t.Took() >= sliceTime {
		t.Pause(ctx)()
	}
	t.GiveWay()
}

// GiveWay keeps the turn, but lets all other requests go before work that is beyond a fair share.
// The wait is not charged.
func (t *Turn) GiveWay() {
	if sched.Pulse(); !t.lasts() || t.standing == Alone {
		return
	}
	rt := t.shares.rt
	before := rt.Uptime()
	if took := t.used + before - t.began; took > shortWork[t.standing] && !t.isShortWrite(took, before) {
		sched.LetOthersFirst(rt, sliceTime)
		if waited := rt.Uptime() - before; waited > sliceTime/100 {
			t.began += waited
		}
	}
}

// isShortWrite reports whether the turn is that of an ordinary write, of a tenant that is light or below the floor.
// On a crowded node even those seem to take long, and each time that they gave way they would wait for all its tasks.
func (t *Turn) isShortWrite(took, now time.Duration) bool {
	return t.writes && took <= shortWrite && (t.standing == Light || t.shares.spent.isBelowFloor(now))
}

// Yielder returns a function like Turn.GiveWay for one task that computes for a tenant without a turn, because it may also wait.
func (s *Shares) Yielder(tenant string) func() {
	if s == nil {
		return func() {}
	}
	began, standing := s.rt.Uptime(), sync.OnceValue(func() Standing { return s.Standing(tenant) })
	return func() {
		if took := s.rt.Uptime() - began; took > shortWork[Heavy] && standing() != Alone && took > shortWork[standing()] {
			sched.LetOthersFirst(s.rt, sliceTime)
		}
	}
}
