package ingest

import (
	"maps"
	"math"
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
}

// streams is this process's streams. Its lock is held from drawing an id until
// the write is queued on its links, so InFlight never misses one.
type streams struct {
	sync.Mutex
	byCell map[cell]*stream
}

// nextID draws the id of a write. The caller holds r.streams.
func (r *Router) nextID(c cell) extent.WriteID {
	s := r.streams.byCell[c]
	if s == nil || s.last.Seq == math.MaxUint32-1 {
		if r.streams.byCell == nil {
			r.streams.byCell = map[cell]*stream{}
		}
		purgeLine := r.view.PurgeLine()
		maps.DeleteFunc(r.streams.byCell, func(old cell, _ *stream) bool { return old.day < purgeLine })
		s = &stream{last: extent.WriteID{Stream: extent.StreamID(r.rt.Uint64())}}
		r.streams.byCell[c] = s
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
	for c, s := range r.streams.byCell {
		if now-s.used < quietStream && keys.Overlaps(c.keys) {
			from(extent.WriteID{Stream: s.last.Stream, Seq: s.last.Seq + 1})
		}
	}
	replica.outstanding(from)
	return extent.IDsOf(runs...)
}
