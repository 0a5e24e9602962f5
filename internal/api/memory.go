package api

import (
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/corvane-telemetry/stemma/internal/node/ingest"
	"github.com/corvane-telemetry/stemma/internal/sys/memory"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// While the process is short of memory, so many requests may wait that need less than so many bytes each.
	maxLingering, lingeringBytes = 128, 256 << 10
	// Each waits for up to maxLinger in all, and looks every lingerStep.
	maxLinger, lingerStep = 3 * time.Second, 20 * time.Millisecond
)

// memoryBudget bounds the memory of the writes in progress. A request that does not
// fit is refused, and its client keeps the rows. Only an import waits, with as little as it can hold.
type memoryBudget struct {
	*memory.Class
	// overloaded speaks for the memory of the whole process.
	overloaded func() error
	// lingering counts the requests that wait for that.
	lingering atomic.Int64

	mu sync.Mutex
	// parked is the memory that waiting imports keep.
	parked memory.Holdings
}

func newMemoryBudget(class string, cfg Config) *memoryBudget {
	return &memoryBudget{Class: cfg.Memory.Class(class, cfg.WriteMemoryBytes), overloaded: cfg.Overloaded}
}

// shortage refuses memory that may be free later, or that a request could have if it held less. wanted is what the lease would have had.
type shortage struct {
	*statusError
	lease  *lease
	wanted int64
}

func (s *shortage) Unwrap() error { return s.statusError }

// share is the most that one lease may have.
func (b *memoryBudget) share() int64 { return b.Ceiling() / 2 }

// lease is one request's share of the budget.
type lease struct {
	budget *memoryBudget
	tenant string
	bytes  int64
	// linger, if set, waits a moment for the process's memory, and reports false once it has waited enough.
	linger func() bool
}

// grow adds to the lease, or returns a *shortage and adds nothing.
func (l *lease) grow(bytes int64) error {
	b := l.budget
	if l.bytes+bytes > b.share() {
		refusal := fail(http.StatusRequestEntityTooLarge,
			"the request needs more memory than the limit of %s, half of --write-memory-bytes: send smaller requests", humanize.IBytes(uint64(b.share())))
		return &shortage{refusal, l, l.bytes + bytes}
	}
	if err := l.awaitProcess(bytes); err != nil {
		return &shortage{unavailable("%v", err), l, l.bytes + bytes}
	}
	if !b.Take(l.tenant, l.bytes, bytes) {
		return &shortage{unavailable("overloaded: the writes in progress are at the limit set by --write-memory-bytes"), l, l.bytes + bytes}
	}
	l.bytes += bytes
	return nil
}

// awaitProcess fails if the process has no memory for more rows. In another tenant's flood that often lasts
// only until the next collection, so a few small requests may wait for it.
func (l *lease) awaitProcess(more int64) error {
	b := l.budget
	err := b.overloaded()
	if err == nil || l.linger == nil || l.bytes+more >= lingeringBytes {
		return err
	}
	defer b.lingering.Add(-1)
	for mayWait := b.lingering.Add(1) <= maxLingering; mayWait && err != nil && l.linger(); {
		err = b.overloaded()
	}
	return err
}

// lingerer returns a lease's linger for the request, which has no processor meanwhile. A tenant that is alone does not wait.
func (s *server) lingerer(q *request) func() bool {
	var waited time.Duration
	return func() bool {
		if s.Shares.Standing(q.lease.tenant) == pace.Alone {
			return false
		}
		defer ingest.Pause(q.writeContext())()
		waited += lingerStep
		return waited <= maxLinger && sched.Sleep(q.Context(), sched.Real, lingerStep)
	}
}

// shrink gives back part of the lease.
func (l *lease) shrink(bytes int64) {
	l.bytes -= bytes
	l.budget.Give(l.tenant, bytes)
}

// release gives back all of it.
func (l *lease) release() { l.shrink(l.bytes) }

// park notes that a request keeps some bytes while it waits out a shortage, until leave is called.
// It reports whether the wait can end without another that waits giving up its memory.
func (s *shortage) park(kept int64) (leave func(), hopeful bool) {
	b, tenant := s.lease.budget, s.lease.tenant
	b.mu.Lock()
	defer b.mu.Unlock()
	b.parked.Add(tenant, kept)
	return func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.parked.Add(tenant, -kept)
	}, s.wanted <= b.share() && b.Admits(&b.parked, tenant, s.lease.bytes, s.wanted-s.lease.bytes)
}
