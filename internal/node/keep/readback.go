package keep

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// An entry in an index never justifies a deletion (rule H5, and rule 11 for open days). A holder that has seen its
// rows listed by all three owners asks them to read those back, and goes on asking until they have. Nothing else waits for that.

const (
	// An owner forgets a reading that nobody has asked about for readingIntervals times the asker's sync
	// interval, or for minReadingLife. Until then it serves every holder that is giving up the same rows.
	readingIntervals, minReadingLife = 4, time.Minute
	// readBackLinger is how long an answer waits for the readings that have only just been asked for.
	readBackLinger = time.Second
	// readAtOnce is how many readings advance side by side.
	readAtOnce = 4
	// repairPatience is how long each step of the readings waits for a repair to end, and repairLook how often it looks.
	repairPatience, repairLook = 10 * time.Second, 100 * time.Millisecond
	// A pass over the log costs as much for one shard as for all, and a zone's seats return one by one. So each
	// pass earns a rest of logRestFactor times as long, up to maxLogRest, and the readings that come meanwhile share the next.
	logRestFactor, maxLogRest = 50, 45 * time.Second
)

// readBackMethod asks an owner which of some writes it has read back intact, and has it read the others.
var readBackMethod = rpc.NewMethod[readBackRequest, []extent.ByDay]("keep.readback").UntilSilentFor(askTimeout).Lingering(readBackLinger)

type readBackRequest struct {
	Copies []Surplus `cbor:"1,keyasint"`
	// Open is the first day that is not closed.
	Open extent.Day `cbor:"2,keyasint"`
	// Life is how soon the asker will ask again, if it still cares.
	Life time.Duration `cbor:"3,keyasint"`
}

// Surplus is some writes of a shelf or a shard that a holder would delete.
type Surplus struct {
	Keys extent.Range `cbor:"1,keyasint"`
	// Version is that of the shelf, or the shard's epoch. An owner that has taken the rows back since reads them again.
	Version quorum.Epoch    `cbor:"2,keyasint"`
	Writes  extent.ByDay    `cbor:"3,keyasint"`
	Owners  []quorum.NodeID `cbor:"-"`
}

// ReadBack returns, of each surplus, the writes that all its owners have read back intact, and still hold.
// It has them read the rest, which may take hours, so the caller must ask again every sync interval.
func (k *Keeper) ReadBack(ctx context.Context, open extent.Day, copies ...Surplus) []extent.ByDay {
	intact, asked := make([]extent.ByDay, len(copies)), map[quorum.NodeID][]int{}
	for i, c := range copies {
		if intact[i] = c.Writes; len(c.Writes) > 0 {
			for _, node := range c.Owners {
				asked[node] = append(asked[node], i)
			}
		}
	}
	nodes := slices.Sorted(maps.Keys(asked))
	answers := make([][]extent.ByDay, len(nodes))
	_ = sched.Each(k.rt, len(nodes), maxCalls, func(n int) error {
		req := &readBackRequest{Open: open, Life: max(readingIntervals*k.SyncInterval, minReadingLife)}
		for _, i := range asked[nodes[n]] {
			req.Copies = append(req.Copies, copies[i])
		}
		answers[n] = k.callReadBack(ctx, nodes[n], req)
		return nil
	})
	for n, node := range nodes {
		for j, i := range asked[node] {
			intact[i] = intact[i].Intersect(answers[n][j])
		}
	}
	return intact
}

// callReadBack returns an answer for each copy, which is empty if the call failed.
func (k *Keeper) callReadBack(ctx context.Context, node quorum.NodeID, req *readBackRequest) []extent.ByDay {
	reply, err := readBackMethod.Call(ctx, k.Endpoint, k.View.Addr(node), req)
	if err == nil && len(*reply) == len(req.Copies) {
		return *reply
	}
	answers := make([]extent.ByDay, len(req.Copies))
	if k.cannotReadBack(err) {
		for i, c := range req.Copies {
			answers[i] = c.Writes
		}
	}
	return answers
}

// reader is an owner's side.
type reader struct {
	work     sched.Signal
	advanced sched.Broadcast

	mu       sync.Mutex
	readings []*reading
}

// reading is some writes on their way from due to intact. Those that cannot be read end in neither. reader.mu guards it.
type reading struct {
	subject
	due, intact extent.ByDay
	// begun says that the log has been read for it.
	begun bool
	// It was first asked for at the uptime asked, and is forgotten at until.
	asked, until time.Duration
}

// subject is the version of the records that a reading is good for.
type subject struct {
	keys    extent.Range
	version quorum.Epoch
	open    extent.Day
}

func (k *Keeper) serveReadBack(ctx context.Context, req *readBackRequest) (*[]extent.ByDay, error) {
	intact, young := k.readSoFar(req)
	if len(young) > 0 {
		lingering, cancel := k.rt.WithTimeout(ctx, readBackLinger)
		defer cancel()
		_ = k.reader.advanced.Until(lingering, k.rt, func() bool { return len(k.reader.pendingOf(young)) == 0 })
		intact, _ = k.readSoFar(req)
	}
	// What was read a moment ago is no copy if the bucket has gone since, or another read has failed.
	if err := k.Store.BucketAway(); err != nil {
		return nil, err
	} else if k.Store.Unconfirmed() {
		return nil, errors.New("a read has failed, and the part is being checked")
	}
	return &intact, nil
}

// readSoFar answers a request from the readings that there are, and begins one for whatever they leave out.
// It also returns those that are worth waiting for.
func (k *Keeper) readSoFar(req *readBackRequest) (intact []extent.ByDay, young []*reading) {
	intact = make([]extent.ByDay, len(req.Copies))
	for i, c := range req.Copies {
		sched.Yield(k.rt)
		held := c.Writes.Intersect(k.Store.Held(c.Keys, extent.MinDay, extent.MaxDay))
		read, more := k.reader.lookUp(subject{c.Keys, c.Version, req.Open}, held, k.rt.Uptime(), req.Life)
		intact[i], young = read, append(young, more...)
	}
	return intact, young
}

// lookUp returns those of some writes that have been read, and has the others read. young is the readings of those that have only just been asked for.
func (r *reader) lookUp(of subject, writes extent.ByDay, now, life time.Duration) (intact extent.ByDay, young []*reading) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.forget(now)
	rest := writes
	for _, old := range r.readings {
		if old.subject == of && (old.due.Overlaps(writes) || old.intact.Overlaps(writes)) {
			if old.until = max(old.until, now+life); len(old.due) > 0 && now-old.asked < readBackLinger {
				young = append(young, old)
			}
			intact, rest = extent.UnionByDay(intact, writes.Intersect(old.intact)), rest.Subtract(old.due).Subtract(old.intact)
		}
	}
	if len(rest) > 0 {
		fresh := &reading{subject: of, due: rest, asked: now, until: now + life}
		r.readings, young = append(r.readings, fresh), append(young, fresh)
		r.work.Notify()
	}
	return intact, young
}

// forget drops the readings that nobody needs. The caller holds r.mu.
func (r *reader) forget(now time.Duration) {
	r.readings = slices.DeleteFunc(r.readings, func(old *reading) bool { return old.until <= now || len(old.due)+len(old.intact) == 0 })
}

// pendingOf returns those of some readings that have yet to end.
func (r *reader) pendingOf(readings []*reading) []*reading {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(readings), func(one *reading) bool { return len(one.due) == 0 })
}

// pending returns all the readings that have yet to end.
func (r *reader) pending(now time.Duration) []*reading {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.forget(now)
	return slices.DeleteFunc(slices.Clone(r.readings), func(one *reading) bool { return len(one.due) == 0 })
}

// advance ends a reading's attempt at some writes, of which it found some intact.
func (r *reader) advance(one *reading, tried, intact extent.ByDay) {
	defer r.advanced.Notify()
	r.mu.Lock()
	defer r.mu.Unlock()
	one.due, one.intact, one.begun = one.due.Subtract(tried), extent.UnionByDay(one.intact, intact), true
}

// readLoop reads one day of each reading in turn, so that a few late rows do not wait for a whole disk.
// Only it changes a reading's due and begun, so it looks at those without the lock.
func (k *Keeper) readLoop(ctx context.Context) {
	var restTill time.Duration
	for ctx.Err() == nil {
		readings, idle := k.reader.pending(k.rt.Uptime()), sched.Forever
		if rest := restTill - k.rt.Uptime(); rest > 0 {
			readings, idle = slices.DeleteFunc(readings, k.needsLog), rest
		}
		if len(readings) == 0 {
			k.rt.Wait(ctx, k.reader.work, idle)
			continue
		}
		for patience := k.rt.Uptime() + repairPatience; k.Budget.Repairing() && k.rt.Uptime() < patience; {
			if !sched.Sleep(ctx, k.rt, repairLook) {
				return
			}
		}
		took := k.readLog(ctx, slices.DeleteFunc(slices.Clone(readings), func(one *reading) bool { return one.begun }))
		restTill = max(restTill, k.rt.Uptime()+min(logRestFactor*took, maxLogRest))
		_ = sched.Each(k.rt, len(readings), readAtOnce, func(i int) error {
			if one := readings[i]; len(one.due) > 0 {
				d := one.due[0]
				intact, _ := k.Store.ReadBackParts(ctx, d.Day, d.Extent) // the next question tries the rest again
				k.reader.advance(one, one.due[:1], extent.ByDay{}.With(d.Day, intact))
			}
			return nil
		})
	}
}

// needsLog reports whether a reading has yet to begin, and has rows of open days that are only in the log.
func (k *Keeper) needsLog(one *reading) bool {
	return !one.begun && one.due.Since(one.open).Overlaps(k.Store.Unflushed(one.keys, extent.MaxDay))
}

// readLog begins some readings, with one pass over the log for them all, and returns how long that took.
// Late rows are flushed instead: they are few, and may come all the time. The rows of an open day are many, and seldom change hands.
func (k *Keeper) readLog(ctx context.Context, readings []*reading) (took time.Duration) {
	all := make([]extent.ByDay, len(readings))
	for i, one := range readings {
		for _, d := range one.due.Intersect(k.Store.Unflushed(one.keys, one.open)) {
			_ = k.Store.FlushWrites(ctx, d.Day, d.Extent) // or they are read from the log
		}
		all[i] = one.due
	}
	if len(all) == 0 {
		return 0
	}
	began := k.rt.Uptime()
	logged, _ := k.Store.ReadBackLog(ctx, extent.UnionByDay(all...)) // the next question tries again
	took = k.rt.Uptime() - began
	for _, one := range readings {
		intact := one.due.Intersect(logged)
		k.reader.advance(one, intact, intact)
	}
	return took
}
