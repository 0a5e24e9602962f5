package ingest

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// A request is parsed and sent on its way in a turn on a processor. Most of its work is done later, by three replicas
// that cannot hold one tenant's writes back without holding up all behind them on the link. So the router
// charges for that work too, and sends a heavy tenant's rows no faster than its share of processors could save them.

const (
	// The replicas' work on a request is estimated at parseFactor times its parsing, which is dear when series
	// are new, and rowTime for each row, and pieceTime for each write.
	parseFactor = 4
	rowTime     = 600 * time.Nanosecond
	pieceTime   = 200 * time.Microsecond
	// sliceRows is the most rows in one of a heavy tenant's writes, since others' writes queue behind each.
	// It has fewer, down to leastSliceRows, if they would take the replicas over sliceWork.
	sliceRows, leastSliceRows = 1024, 128
	sliceWork                 = 2 * time.Millisecond
)

// ErrOverShare refuses a write before any of it is stored.
var ErrOverShare = errors.New("the tenant is sending more than its share of this node can take")

// newDoor returns the places of requests that wait for the window or for a processor, or have one. A tenant's
// other requests wait before that, so that they do not fill the window while they are held back.
func newDoor(shares *pace.Shares) *pace.Places {
	if shares == nil {
		return nil
	}
	few := 2*shares.Room() + 2
	return shares.NewPlaces(math.MaxInt, pace.Most{pace.Alone: math.MaxInt, pace.Light: few, pace.Heavy: few})
}

// GiveWay lets other requests go first, if the one that Admit gave ctx is beyond its share. Its parser calls it often.
func GiveWay(ctx context.Context) {
	if t, ok := ctx.Value(ticketKey{}).(*ticket); ok {
		t.turn.GiveWay()
	}
}

// Pause gives up that request's processor while it waits for something, and returns a function that takes one again.
func Pause(ctx context.Context) (resume func()) {
	t, ok := ctx.Value(ticketKey{}).(*ticket)
	if !ok {
		return func() {}
	}
	t.parsed += t.turn.Took()
	return t.turn.Pause(ctx)
}

// endTurn gives up the request's processor and its place at the door, if it has them.
func (t *ticket) endTurn() {
	t.turn.End()
	t.door.Leave()
}

// dispatch saves a request's pieces side by side, and ends its turn once all are under way.
func (r *Router) dispatch(ctx context.Context, t *ticket, pieces []piece, save func(piece) error) []error {
	perRow := rowTime
	if !t.cold {
		perRow += parseFactor * (t.parsed + t.turn.Took()) / time.Duration(t.rows)
	}
	work := func(rows, pieces int) time.Duration {
		return time.Duration(rows)*perRow + time.Duration(pieces)*pieceTime
	}
	if r.cfg.Shares.Standing(t.tenant) != pace.Heavy {
		t.turn.Spend(ctx, work(t.rows, len(pieces)), nil)
		t.endTurn()
		return r.each(pieces, save)
	}
	if r.cfg.Shares.CameWithin(t.tenant, curbFor) {
		r.admission.curb(t.tenant, r.rt.Uptime())
	}
	pieces = slice(pieces, min(max(int(sliceWork/perRow), leastSliceRows), sliceRows))
	errs, tasks, room := make([]error, len(pieces)), sched.NewGroup(r.rt), sched.NewSemaphore(r.rt, cellsAtOnce)
	for i, p := range pieces {
		if i == cellsAtOnce {
			t.endTurn() // from here on it may wait for peers
		}
		if errs[i] = room.Acquire(ctx); errs[i] != nil {
			break
		}
		done := make(chan struct{})
		tasks.Go(func() {
			errs[i] = save(p)
			room.Release()
			close(done)
		})
		t.turn.Spend(ctx, work(p.batch.Len(), 1), done)
	}
	t.endTurn()
	tasks.Wait()
	return errs
}

// slice cuts pieces into ones of at most so many rows.
func slice(pieces []piece, most int) (small []piece) {
	for _, p := range pieces {
		whole := p.batch
		if whole.Len() <= most {
			small = append(small, p)
			continue
		}
		for i := range whole.Len() {
			if i%most == 0 {
				p.batch = rows.NewBatch(min(most, whole.Len()-i))
				small = append(small, p)
			}
			p.batch.Add(whole.Series[i], whole.Times[i], whole.Values[i], whole.Extra(i))
		}
	}
	return small
}
