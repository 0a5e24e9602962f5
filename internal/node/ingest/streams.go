package ingest

import (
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
	keys extent.Range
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
	// busy has those that InFlight has yet to find quiet. After a backfill they are few among many.
	busy []*stream
	// purged is the day before which there are none.
	purged extent.Day
}

// begin starts a stream, and forgets those of the days that are no longer kept.
func (ss *streams) begin(c cell, id extent.StreamID, purgeLine extent.Day) *stream {
	if ss.byCell == nil {
		ss.byCell = map[cell]*stream{}
	}
	if purgeLine != ss.purged {
		maps.DeleteFunc(ss.byCell, func(old cell, _ *stream) bool { return old.day < purgeLine })
		ss.purged = purgeLine
	}
	ss.byCell[c] = &stream{keys: c.keys, last: extent.WriteID{Stream: id}}
	return ss.byCell[c]
}

// nextID draws the id of a write. The caller holds r.streams.
func (r *Router) nextID(c cell) extent.WriteID {
	s := r.streams.byCell[c]
	if s == nil || s.last.Seq == math.MaxUint32-1 {
		s = r.streams.begin(c, extent.StreamID(r.rt.Uint64()), r.view.PurgeLine())
	}
	if !s.busy {
		s.busy, r.streams.busy = true, append(r.streams.busy, s)
	}
	s.last.Seq++
	s.used = r.rt.Uptime()
	return s.last
}

// InFlight returns, for each of this node's busy streams on keys, every id from
// the watermark up. Below it, each write has reached peer or never will by itself.
func (r *Router) InFlight(peer quorum.NodeID, keys extent.Ranges) extent.IDs {
	replica := r.peer(peer).replica
	r.streams.Lock()
	defer r.streams.Unlock()
	var runs []extent.Run
	from := func(id extent.WriteID) {
		runs = append(runs, extent.Run{Stream: id.Stream, First: id.Seq, Last: math.MaxUint32})
	}
	now := r.rt.Uptime()
	r.streams.busy = slices.DeleteFunc(r.streams.busy, func(s *stream) bool {
		s.busy = now-s.used < quietStream
		return !s.busy
	})
	for _, s := range r.streams.busy {
		if keys.Overlaps(s.keys) {
			from(extent.WriteID{Stream: s.last.Stream, Seq: s.last.Seq + 1})
		}
	}
	replica.outstanding(from)
	return extent.IDsOf(runs...)
}
