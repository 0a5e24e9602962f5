package ingest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// DefaultLinkRows is the value of Config.LinkRows when that is zero.
	DefaultLinkRows = 1 << 20
	// messagesPerLink is how many full messages a link's queue has room for.
	messagesPerLink = 16
	// stallTime is how long a whole message must wait for the link to count as stalled.
	stallTime = time.Second
	// worthACallRows is the number of rows that cost about as much as the call that carries them.
	worthACallRows = 1500
	// rowBytes is more than a float takes in a queue. Larger rows count as several.
	rowBytes = 32
)

var errOverflow = errors.New("too many rows are waiting for the peer")

// parcel is one write on its way to one peer.
type parcel struct {
	record *quorum.Record
	write  rows.Write
	// tenant is set if the write is forwarded.
	tenant string
	// bulk says that others may pass it, and that it shares no call with them.
	bulk bool
	// coordination is set if the peer's commit would count toward saving the write.
	coordination *coordination
	// done is called once, with nil if the peer committed the write. It must not block.
	done func(error)
	// unwanted, if set, returns an error once nobody waits for the write. It is then not sent.
	// A write that has an id has none: each replica needs it, whether or not its sender waits.
	unwanted func() error
}

// rows returns what the parcel counts for in the bounds of a link.
func (p *parcel) rows() int { return max(p.write.Batch.Len(), int(p.write.Batch.Bytes()/rowBytes)) }

// link coalesces the parcels for one peer into calls, a few at a time. It has
// no task while it is idle.
type link struct {
	*transit
	peer    quorum.NodeID
	method  rpc.Method[shipment, receipt]
	lanes   int
	timeout time.Duration
	// hold is the longest that a few rows wait for the call in flight to end, so that others can share theirs.
	hold   time.Duration
	labels *rows.Encoder
	// failed, if set, is told of each call that the peer did not answer.
	failed func()
	// outdated, if set, is told when a call has ended in which the peer refused a write for its epoch. It may block.
	outdated func([]*parcel, *receipt)

	mu         sync.Mutex
	state      linkState
	queue      []*parcel
	queuedRows int
	sent       [][]*parcel // one entry for each call in flight
	senders    int         // tasks that are draining the queue
	// holding says that one of those tasks sleeps until the queue has been held long enough.
	holding bool
	// queuedAt is the uptime since which the queue has not been empty.
	queuedAt time.Duration
	// takenAt is the uptime at which a call last began.
	takenAt time.Duration
	// busy has the tenants for which the peer has just had no room. Even to read and refuse all their retries would overload it.
	busy sched.Pauses[string]
}

// send queues p, or fails at once without calling p.done.
func (l *link) send(p *parcel) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	defer l.assertInvariants()
	if l.queuedRows >= l.maxQueuedRows {
		return errOverflow
	}
	if l.busy.On(l.rt, p.tenant) {
		return fmt.Errorf("%s: %w", l.peer, errBusy)
	}
	if len(l.queue) == 0 {
		l.queuedAt = l.rt.Uptime()
	}
	l.queue = append(l.queue, p)
	l.queuedRows += p.rows()
	if held := l.holding && l.holdLeft() > 0; !held && l.senders < l.lanes {
		l.senders++
		l.rt.Go(l.drain)
	}
	return nil
}

// outstanding calls f with the id of each write that is queued or in flight.
func (l *link) outstanding(f func(extent.WriteID)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, parcels := range append(slices.Clip(l.sent), l.queue) {
		for _, p := range parcels {
			f(p.write.ID)
		}
	}
}

func (l *link) drain() {
	sched.AwaitCompany()
	for parcels := l.next(); len(parcels) > 0; parcels = l.next() {
		wanted := dropUnwanted(parcels)
		if len(wanted) == 0 {
			l.finish(parcels, false)
			continue
		}
		answer, err := l.call(wanted, false)
		if err != nil {
			if l.failed != nil {
				l.failed()
			}
			if errors.Is(err, errBusy) {
				l.busy.Begin(l.rt, lineOf(wanted), busyFor)
			}
			err = fmt.Errorf("%s: %w", l.peer, err)
		}
		// What waits behind a failed call would only wait for the same failure.
		abandoned := l.finish(parcels, err != nil)
		for i, p := range slices.Concat(wanted, abandoned) {
			if err != nil {
				p.done(err)
			} else {
				p.done(answer.outcome(l.peer, i))
			}
		}
		if err == nil && l.outdated != nil && slices.ContainsFunc(answer.Failures, func(f failure) bool { return len(f.Stale) > 0 }) {
			l.outdated(wanted, answer)
		}
	}
}

// lineOf returns the tenant of the largest parcel.
func lineOf(parcels []*parcel) string {
	if len(parcels) == 0 {
		return ""
	}
	return slices.MaxFunc(parcels, func(a, b *parcel) int { return a.write.Batch.Len() - b.write.Batch.Len() }).tenant
}

// dropUnwanted fails the parcels that nobody waits for, and returns the others.
func dropUnwanted(parcels []*parcel) []*parcel {
	wanted := make([]*parcel, 0, len(parcels))
	for _, p := range parcels {
		if p.unwanted != nil && p.unwanted() != nil {
			p.done(p.unwanted())
		} else {
			wanted = append(wanted, p)
		}
	}
	return wanted
}

// next returns the parcels for the next call. If there are none, the caller's lane is closed.
func (l *link) next() []*parcel {
	parcels, pause := l.take(false)
	for pause > 0 {
		l.rt.Wait(context.Background(), nil, pause)
		parcels, pause = l.take(true)
	}
	return parcels
}

// holdLeft returns how much longer the queue should wait for company. The caller holds l.mu.
// An idle link never waits, and a busy one sends what has gathered as soon as its call ends.
func (l *link) holdLeft() time.Duration {
	if len(l.sent) == 0 || len(l.queue) == 0 || l.queuedRows >= min(worthACallRows, l.maxMessageRows()) {
		return 0
	}
	return max(l.queuedAt+l.hold-l.rt.Uptime(), 0)
}

// take is next, except that it may instead return a pause, after which the caller must come back with paused set.
func (l *link) take(paused bool) (parcels []*parcel, pause time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	defer l.assertInvariants()
	if paused {
		l.holding = false
	}
	if left := l.holdLeft(); left > 0 {
		if l.holding {
			l.senders--
			return nil, 0
		}
		l.holding = true
		return nil, left
	}
	if len(l.queue) == 0 {
		l.senders--
		l.queue = nil
		return nil, 0
	}
	bulk, size := l.queue[0].bulk && !l.isFullOfBulk(), 0
	l.queue = slices.DeleteFunc(l.queue, func(p *parcel) bool {
		goes := p.bulk == bulk && size < l.maxMessageRows()
		if goes {
			parcels, size = append(parcels, p), size+p.rows()
		}
		return goes
	})
	if len(parcels) == 0 {
		l.senders--
		return nil, 0
	}
	if len(l.queue) > 0 && l.queue[0].bulk != bulk && l.senders < l.lanes {
		l.senders++
		l.rt.Go(l.drain)
	}
	l.queuedRows -= size
	l.sent, l.takenAt = append(l.sent, parcels), l.rt.Uptime()
	if l.state == stalled {
		l.become(flowing)
	}
	return parcels, 0
}

// isFullOfBulk reports whether bulk calls have all lanes but the one that is kept for others. The caller holds l.mu.
func (l *link) isFullOfBulk() bool {
	calls := 0
	for _, parcels := range l.sent {
		if parcels[0].bulk {
			calls++
		}
	}
	return calls >= max(l.lanes-1, 1)
}

// finish ends a call, and empties the queue too if asked.
func (l *link) finish(parcels []*parcel, abandon bool) (abandoned []*parcel) {
	l.mu.Lock()
	defer l.mu.Unlock()
	defer l.assertInvariants()
	l.sent = slices.DeleteFunc(l.sent, func(other []*parcel) bool { return other[0] == parcels[0] })
	if abandon {
		abandoned, l.queue, l.queuedRows = l.queue, nil, 0
	}
	return abandoned
}

// call delivers parcels. A peer that has forgotten their labels is sent them again.
func (l *link) call(parcels []*parcel, gap bool) (*receipt, error) {
	ctx, cancel := l.step(l.life, l.timeout, func() bool {
		return slices.ContainsFunc(parcels, func(p *parcel) bool { return l.isShort(p.record, l.peer) })
	})
	defer cancel()
	answer, err := l.callWith(ctx, l.labels, parcels, gap)
	if errors.Is(err, rows.ErrUnknownSeries) {
		l.labels.Reset()
		// A new encoder spells everything out, whatever other calls confirm meanwhile.
		answer, err = l.callWith(ctx, rows.NewEncoder(), parcels, gap)
	}
	return answer, err
}

func (l *link) callWith(ctx context.Context, labels *rows.Encoder, parcels []*parcel, gap bool) (*receipt, error) {
	msg, defined := pack(labels, &l.records, parcels)
	msg.Session, msg.Gap, msg.Lines, msg.Tenants = l.session, gap, l.view.Lines(), new(l.view.Tenants().Mark())
	msg.Line = lineOf(parcels)
	answer, err := l.method.Call(ctx, l.endpoint, l.view.Addr(l.peer), msg)
	if err != nil {
		return nil, err
	}
	l.view.OverhearTenants(answer.Tenants)
	if answer.Crowded {
		l.noteCrowd(msg.Line)
	}
	// After a failure the transport may still be reading the bytes.
	rpc.FreeBuffer(msg.Bytes)
	for _, d := range defined {
		labels.Confirm(d)
	}
	return answer, nil
}
