package fetch

import (
	"context"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// shunFor is how long other sources are preferred to one that failed.
const shunFor = 5 * time.Second

// record is how a source has been doing.
type record struct {
	// sliceBytes is how much to fetch from it in one job.
	sliceBytes int64
	// shunned is the uptime until which other sources are preferred.
	shunned time.Duration
}

// recordOf returns a source's record. The caller holds f.mu.
func (f *Fetcher) recordOf(node quorum.NodeID) record {
	if r, ok := f.records[node]; ok {
		return r
	}
	return record{sliceBytes: maxSliceBytes}
}

// sourcesFor returns the holders to ask for a want. Those that have lately failed are asked only if there is no other.
func (f *Fetcher) sourcesFor(w Want) []source {
	f.mu.Lock()
	defer f.mu.Unlock()
	var good, shunned []source
	for _, node := range w.Holders {
		r := f.recordOf(node)
		s := source{
			node: node, sliceBytes: min(r.sliceBytes, f.cfg.CycleBytes), shareBytes: f.cfg.ShareBytes,
			flushRows: f.cfg.FlushRows, mayFlush: r.shunned <= f.rt.Uptime(),
		}
		if s.mayFlush {
			good = append(good, s)
		} else {
			shunned = append(shunned, s)
		}
	}
	if len(good) > 0 {
		return good
	}
	return shunned
}

// noteOutcome shrinks the slices fetched from a source after a failure, so that
// a slow link still makes progress, and lets them grow again.
func (f *Fetcher) noteOutcome(ctx context.Context, node quorum.NodeID, err error) {
	if ctx.Err() != nil {
		return
	}
	f.mu.Lock()
	r := f.recordOf(node)
	if err == nil {
		r.sliceBytes = min(r.sliceBytes+r.sliceBytes/4+1<<10, maxSliceBytes)
	} else {
		r.sliceBytes, r.shunned = r.sliceBytes/4, f.rt.Uptime()+shunFor
	}
	f.records[node] = r
	f.mu.Unlock()
	if err != nil {
		f.cfg.Log.Info("a fetch failed", "peer", node, "error", err)
		f.unsupplied(node)
	}
}
