package scan

import "sync/atomic"

const (
	// allowanceShare of Limits.IndexBytes, by its denominator, is for what all scans take from label files.
	allowanceShare = 4
	// keyBytes is the memory of a key that was taken, with room to grow.
	keyBytes = 32
	// fewKeys are granted whatever the other scans hold, so that wide selections cannot make narrow ones read everything.
	fewKeys = 4096
)

// allowance bounds the keys and words that one scan takes from label files. It never
// waits: a scan that is refused reads the day's blocks, a page at a time.
type allowance struct {
	// shared is what is left for all scans, and most is the limit of this one. Both count keys.
	shared *atomic.Int64
	most   int64
	taken  atomic.Int64
}

func (a *allowance) take(keys int) bool {
	n := int64(keys)
	taken, left := a.taken.Add(n), a.shared.Add(-n)
	if n == 0 || (taken <= a.most && (left >= 0 || taken <= fewKeys)) {
		return true
	}
	a.taken.Add(-n)
	a.shared.Add(n)
	return false
}

func (a *allowance) release() { a.shared.Add(a.taken.Swap(0)) }
