package loadgen

import (
	"slices"
	"sort"
	"sync"
)

// Ledger remembers which rows a store may hold and which it must. It is safe
// for concurrent use.
type Ledger struct {
	mu     sync.Mutex
	groups []entry
	rows   int64 // saved, each counted once
	end    int   // one past the highest step sent
	kept   int   // the first step that has not expired
	w      *Workload
}

// entry is one group's history. Every saved step is also a sent one.
type entry struct{ sent, saved steps }

// NewLedger returns a ledger with nothing sent.
func NewLedger(w *Workload) *Ledger {
	return &Ledger{w: w, groups: make([]entry, len(w.groups))}
}

// Sent records, before a batch leaves, that the store may come to hold it.
func (l *Ledger) Sent(b Batch) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for group := b.Group; group <= b.Group+b.More; group++ {
		e := &l.groups[group]
		e.sent = e.sent.with(b.From, b.To)
	}
	l.end = max(l.end, b.To)
}

// Saved records that the store acknowledged a batch that was sent.
func (l *Ledger) Saved(b Batch) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for group := b.Group; group <= b.Group+b.More; group++ {
		e := &l.groups[group]
		repeated := e.saved.count(b.From, b.To)
		e.saved = e.saved.with(b.From, b.To)
		l.rows += int64(l.w.Rows(Batch{Group: group, From: b.From + repeated, To: b.To}))
	}
}

// Rows returns the number of distinct rows saved.
func (l *Ledger) Rows() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.rows
}

// End returns the first step after all that were sent.
func (l *Ledger) End() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.end
}

// Expire records, before the store can know it, that the steps before kept may be gone.
func (l *Ledger) Expire(kept int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.kept = max(l.kept, kept)
}

// Kept returns the first step that has not expired.
func (l *Ledger) Kept() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.kept
}

// view returns the present state of the groups from first to last.
func (l *Ledger) view(first, last int) []entry {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.groups[first : last+1])
}

// steps is an immutable set of steps: sorted spans that do not touch.
type steps []span

// span has the steps from from to to-1.
type span struct{ from, to int }

func (s steps) with(from, to int) steps {
	i := 0
	for i < len(s) && s[i].to < from {
		i++
	}
	j := i
	for ; j < len(s) && s[j].from <= to; j++ {
		from, to = min(from, s[j].from), max(to, s[j].to)
	}
	return slices.Concat(s[:i], steps{{from, to}}, s[j:])
}

// count returns how many of the steps from from to to-1 are in the set.
func (s steps) count(from, to int) int {
	n := 0
	first := sort.Search(len(s), func(i int) bool { return s[i].to > from })
	for i := first; i < len(s) && s[i].from < to; i++ {
		n += min(to, s[i].to) - max(from, s[i].from)
	}
	return n
}

// list returns those of the steps from from to to-1 that are in the set.
func (s steps) list(from, to int) []int {
	found := make([]int, 0, s.count(from, to))
	for _, sp := range s {
		for step := max(from, sp.from); step < min(to, sp.to); step++ {
			found = append(found, step)
		}
	}
	return found
}

// end returns the first step after all in the set.
func (s steps) end() int {
	if len(s) == 0 {
		return 0
	}
	return s[len(s)-1].to
}
