package ingest

import (
	"slices"
	"sync"

	"github.com/corvane-telemetry/stemma/internal/extent"
	"github.com/corvane-telemetry/stemma/internal/rows"
)

// keysSampled is how many keys a shard's sample holds before every other one is dropped.
const keysSampled = 256

// Traffic is the rows that this node took for one shard.
type Traffic struct {
	Rows int64
	// sample has the key of every stride-th row.
	sample []extent.Key
	stride int64
	next   int64 // the number of the next row to sample
}

// Middle returns a key that about half of the rows lie below. It reports false if there is none.
func (t *Traffic) Middle() (extent.Key, bool) {
	if len(t.sample) == 0 {
		return extent.Key{}, false
	}
	sorted := slices.SortedFunc(slices.Values(t.sample), extent.Key.Compare)
	middle := sorted[len(sorted)/2]
	return middle, sorted[0].Less(middle)
}

// traffic counts rows by shard, so that control can split the hot ones.
type traffic struct {
	mu      sync.Mutex
	byShard map[extent.Range]*Traffic
}

func (t *traffic) note(w rows.Write) {
	t.mu.Lock()
	defer t.mu.Unlock()
	shard := t.byShard[w.Keys]
	if shard == nil {
		if t.byShard == nil {
			t.byShard = map[extent.Range]*Traffic{}
		}
		shard = &Traffic{stride: 1}
		t.byShard[w.Keys] = shard
	}
	end := shard.Rows + int64(w.Batch.Len())
	for ; shard.next < end; shard.next += shard.stride {
		shard.sample = append(shard.sample, w.Batch.Series[shard.next-shard.Rows].Key)
		if len(shard.sample) == keysSampled {
			for i := range keysSampled / 2 {
				shard.sample[i] = shard.sample[2*i+1]
			}
			// An odd stride does not fall in step with requests of a round size.
			shard.sample, shard.stride = shard.sample[:keysSampled/2], 2*shard.stride+1
		}
	}
	shard.Rows = end
}

// TakeTraffic returns each shard's traffic since the last call.
func (r *Router) TakeTraffic() map[extent.Range]*Traffic {
	r.traffic.mu.Lock()
	defer r.traffic.mu.Unlock()
	taken := r.traffic.byShard
	r.traffic.byShard = nil
	return taken
}
