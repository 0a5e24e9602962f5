package ingest

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// quietStream is how long after its last write a stream is left out of InFlight.
// It is well above the time that a write can spend on a link.
const quietStream = time.Minute

type cell struct {
	keys extent.Range
	day  extent.Day
}

// stream numbers the writes that this process coordinates in one cell. It lives
// only in memory, under a random id, so no restart or old disk can reuse a write id.
type stream struct {
	last extent.WriteID
	used time.Duration
	// busy says that it is in streams.busy.
	busy bool
}

// streams is this process's streams. Its lock is held from drawing an id until
// the write is queued on its links, so InFlight never misses one.
type streams struct {
	sync.Mutex
	byCell map[cell]*stream
	// busy has, for each shard, those that InFlight has yet to find quiet. After a backfill they are few among many.
	busy map[extent.Range][]*stream
	// purged is the day before which there are none.
	purged extent.Day
}

// begin starts a stream, and forgets those of the days that are no longer kept.
func (ss *streams) begin(c cell, id extent.StreamID, purgeLine extent.Day) *stream {
	if ss.byCell == nil {
		ss.byCell, ss.busy = map[cell]*stream{}, map[extent.Range][]*stream{}
	}
	if purgeLine != ss.purged {
		maps.DeleteFunc(ss.byCell, func(old cell, _ *stream) bool { return old.day < purgeLine })
		ss.purged = purgeLine
	}
	ss.byCell[c] = &stream{last: extent.WriteID{Stream: id}}
	return ss.byCell[c]
}

// nextID draws the id of a write. The caller holds r.streams.
func (r *Router) nextID(c cell) extent.WriteID {
	s := r.streams.byCell[c]
	if s == nil || s.last.Seq == math.MaxUint32-1 {
		s = r.streams.begin(c, extent.StreamID(r.rt.Uint64()), r.view.PurgeLine())
	}
	if !s.busy {
		busy := r.streams.busy[c.keys] // in order, which spares IDsOf most of its work
		at, _ := slices.BinarySearchFunc(busy, s, func(a, b *stream) int { return cmp.Compare(a.last.Stream, b.last.Stream) })
		s.busy, r.streams.busy[c.keys] = true, slices.Insert(busy, at, s)
	}
	s.last.Seq++
	s.used = r.rt.Uptime()
	return s.last
}

// InFlight returns, for each of this node's busy streams on keys, every id from
// the watermark up. Below it, each write has reached peer or never will by itself.
func (r *Router) InFlight(peer quorum.NodeID, keys extent.Ranges) extent.IDs {
	return extent.IDsOf(r.runsInFlight(r.peer(peer).replica, keys)...)
}

func (r *Router) runsInFlight(to *replica, keys extent.Ranges) (runs []extent.Run) {
	r.streams.Lock()
	defer r.streams.Unlock()
	from := func(id extent.WriteID) {
		runs = append(runs, extent.Run{Stream: id.Stream, First: id.Seq, Last: math.MaxUint32})
	}
	now := r.rt.Uptime()
	isQuiet := func(s *stream) bool { return now-s.used >= quietStream }
	for shard, busy := range r.streams.busy { // the order makes no difference
		asked := keys.Overlaps(shard)
		if !asked && !isQuiet(busy[0]) {
			continue
		}
		busy = slices.DeleteFunc(busy, func(s *stream) bool {
			if s.busy = !isQuiet(s); s.busy && asked {
				from(extent.WriteID{Stream: s.last.Stream, Seq: s.last.Seq + 1})
			}
			return !s.busy
		})
		if r.streams.busy[shard] = busy; len(busy) == 0 {
			delete(r.streams.busy, shard)
		}
	}
	to.outstanding(from)
	return runs
}
