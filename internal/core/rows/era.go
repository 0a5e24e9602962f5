package rows

import (
	"sync"
	"sync/atomic"
)

// eras bounds the series that the decoders of one table keep alive. They share
// most of their series, so a bound on each would count those many times over.
//
// An era ends once decoders have taken in its share of distinct series. A
// decoder that began before the previous era is stale, and the others hold at
// most two shares between them. While the same series keep coming, no era ends.
type eras struct {
	shareBytes int64
	current    atomic.Uint64

	mu    sync.Mutex
	taken SeriesTally // in the current era
}

// take counts series that a decoder is about to remember.
func (e *eras) take(series []*Handle) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.taken.Add(series); e.taken.Bytes >= e.shareBytes {
		e.current.Add(uint64(e.taken.Bytes / max(e.shareBytes, 1)))
		e.taken = SeriesTally{}
	}
}

func (e *eras) isStale(began uint64) bool { return e.current.Load()-began >= 2 }
