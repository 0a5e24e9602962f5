package rows

import (
	"sync"
	"sync/atomic"
)

const (
	// While memory is rationed, new series may still take about rationShare of a table's bound, by its denominator,
	// and one tenant's may take tenantShare of that. So one tenant's flood does not shut out the others' new pods.
	rationShare, tenantShare = 32, 8
	// storedSeriesBytes is about what a new series takes, in the table and in a head. One with longer labels counts as several.
	storedSeriesBytes = 512
)

// ration counts the new series that have been welcomed since memory was last rationed.
type ration struct {
	mu       sync.Mutex
	all      int64
	byTenant map[string]int64
}

// Ration starts or ends a shortage of memory, in which few of the series that are numbered from then on are welcome.
func (t *SeriesTable) Ration(on bool) {
	t.ration.mu.Lock()
	t.ration.all, t.ration.byTenant = 0, nil
	t.ration.mu.Unlock()

	t.mu.Lock()
	defer t.mu.Unlock()
	if t.unwelcomeFrom.Store(0); on {
		t.unwelcomeFrom.Store(t.nextRef())
	}
}

// Rationed reports whether there is such a shortage.
func (t *SeriesTable) Rationed() bool { return t.unwelcomeFrom.Load() != 0 }

// Welcomes reports false if memory is rationed, and the series that are new since then are more than
// their tenants' rations. Otherwise it counts them against those.
func (t *SeriesTable) Welcomes(series []*Handle) bool {
	from := t.unwelcomeFrom.Load()
	if from == 0 {
		return true
	}
	var all int64
	byTenant := map[string]int64{}
	for _, s := range series {
		if s.Ref() >= from {
			weight := max(s.OwnBytes()/storedSeriesBytes, 1)
			byTenant[s.Tenant()] += weight
			all += weight
		}
	}
	return all == 0 || t.ration.take(all, byTenant, t.maxBytes/rationShare/storedSeriesBytes)
}

func (r *ration) take(all int64, byTenant map[string]int64, limit int64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.all+all > limit {
		return false
	}
	for tenant, count := range byTenant {
		if r.byTenant[tenant]+count > limit/tenantShare {
			return false
		}
	}
	if r.all += all; r.byTenant == nil {
		r.byTenant = map[string]int64{}
	}
	for tenant, count := range byTenant {
		r.byTenant[tenant] += count
	}
	return true
}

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
