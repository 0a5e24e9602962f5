package ingest

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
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
	parseFactor = 5
	rowTime     = 600 * time.Nanosecond
	pieceTime   = 200 * time.Microsecond
	// However slow the router is, a row counts in the long run for no more than mostRowTime, and mostByteTime for each
	// of its bytes. That is more than a new series takes, and comes to about 30,000 rows a second for each core of the router.
	mostRowTime, mostByteTime = 10 * time.Microsecond, 40 * time.Nanosecond
	// Each day of a request beyond fewDays counts for dayTime more, at the floor too. However few its rows are,
	// the replicas begin a head for it, and flush that to a part.
	fewDays, dayTime = 8, time.Millisecond
	// sampledRows is about how many rows of a piece tell their size.
	sampledRows = 8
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

// dispatch saves a request's pieces side by side, and leaves the door once all are under way.
func (r *Router) dispatch(ctx context.Context, t *ticket, pieces []piece, save func(piece) error) []error {
	perRow := rowTime
	if !t.cold {
		perRow += parseFactor * (t.parsed + t.turn.Took()) / time.Duration(t.rows)
	}
	mostPerRow := mostRowTime + mostByteTime*time.Duration(meanBytes(pieces))
	heads := dayTime * time.Duration(extraDays(pieces))
	work := func(rows, pieces int) pace.Work {
		writes := time.Duration(pieces)*pieceTime + heads*time.Duration(rows)/time.Duration(t.rows)
		return pace.Work{Likely: time.Duration(rows)*perRow + writes, Most: time.Duration(rows)*mostPerRow + writes}
	}
	if r.cfg.Shares.Standing(t.tenant) != pace.Heavy {
		t.turn.Spend(ctx, work(t.rows, len(pieces)))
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
		estimate := work(p.batch.Len(), 1)
		t.turn.Spend(ctx, estimate)
		tasks.Go(func() {
			began := r.rt.Uptime()
			if errs[i] = save(p); errs[i] == nil {
				r.cfg.Shares.Refund(estimate.Likely - (r.rt.Uptime() - began))
			}
			room.Release()
		})
	}
	t.endTurn()
	tasks.Wait()
	return errs
}

// meanBytes estimates the size of a row's labels and histogram.
func meanBytes(pieces []piece) int {
	var bytes, count int
	for _, p := range pieces {
		for i := 0; i < p.batch.Len(); i += 1 + p.batch.Len()/sampledRows {
			bytes, count = bytes+p.batch.Series[i].LabelBytes()+len(p.batch.Extra(i)), count+1
		}
	}
	return bytes / max(count, 1)
}

// extraDays returns how many days the pieces have beyond fewDays.
func extraDays(pieces []piece) int {
	days := make([]extent.Day, 0, fewDays)
	for _, p := range pieces {
		if at, found := slices.BinarySearch(days, p.day); !found {
			days = slices.Insert(days, at, p.day)
		}
	}
	return max(len(days)-fewDays, 0)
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
