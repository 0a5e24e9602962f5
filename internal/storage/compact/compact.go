// Package compact merges a node's small parts and splits its large ones. Each
// replica does so by itself: claims make different shapes comparable, so nothing
// needs agreement. docs/compaction.md describes the policy.
package compact

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// DefaultInterval is the default of Config.Interval.
const DefaultInterval = 10 * time.Second

// After a job fails, the parts to blame are left out of jobs for a time that doubles between these.
const (
	minShun = 30 * time.Second
	maxShun = time.Hour
)

// maxConflicts is how many of its jobs All lets damage, repair or retention overtake before it gives up.
const maxConflicts = 1000

// lateRows is how long after its end a day still expects rows.
const lateRows = time.Hour

// ErrNoRoom means that All left work undone for lack of disk space.
var ErrNoRoom = errors.New("compaction needs more than half of the disk's free space")

// Config is what a Compactor needs. Only Store and Runtime are required.
type Config struct {
	Store   *store.Store
	Runtime sched.Runtime
	Log     *slog.Logger
	Metrics prometheus.Registerer

	// MaxPartBytes is the size above which a part is split.
	MaxPartBytes int64
	// Budget paces the jobs.
	Budget *pace.Budget
	// Interval is how often Run looks for work.
	Interval time.Duration

	// Calendar says which days are over, and how old parts are. The default is the Runtime's clocks.
	Calendar Calendar

	// Shards returns the key ranges that this node should hold on a day: its shards, or for a closed day its shelves.
	Shards func(extent.Day) []extent.Range
	// Lacking returns a bit for each partner that is not known to hold all of an extent.
	Lacking func(extent.Day, extent.Extent) uint32
}

// Calendar is the cluster's time.
type Calendar interface {
	// Committed returns a time that has passed.
	Committed() time.Time
	// Age is a monotonic clock.
	Age() time.Duration
}

type ownClocks struct{ rt sched.Runtime }

func (c ownClocks) Committed() time.Time { return c.rt.Now() }
func (c ownClocks) Age() time.Duration   { return c.rt.Uptime() }

// Compactor compacts one store.
type Compactor struct {
	cfg     Config
	metrics metrics
	callers atomic.Int64 // calls of All that are running or waiting

	// turn lets one batch of jobs run at a time, and guards notes.
	turn  *sched.Semaphore
	notes map[lineage.PartID]*note
}

// note is what the compactor remembers of a live part. Losing it costs only time.
type note struct {
	seen        time.Duration // by Calendar.Age
	indivisible bool
	longest     int64
	apart       []lineage.PartID
	shun        time.Duration // the length of the last one
	shunnedTill time.Duration
}

// New returns a Compactor that does nothing until Run or All.
func New(cfg Config) *Compactor {
	cfg.MaxPartBytes = cmp.Or(cfg.MaxPartBytes, store.DefaultMaxPartBytes)
	cfg.Interval = cmp.Or(cfg.Interval, DefaultInterval)
	cfg.Log = cmp.Or(cfg.Log, slog.New(slog.DiscardHandler))
	if cfg.Calendar == nil {
		cfg.Calendar = ownClocks{cfg.Runtime}
	}
	if cfg.Shards == nil {
		cfg.Shards = func(extent.Day) []extent.Range { return []extent.Range{extent.All} }
	}
	if cfg.Lacking == nil {
		cfg.Lacking = func(extent.Day, extent.Extent) uint32 { return 0 }
	}
	return &Compactor{cfg: cfg, metrics: newMetrics(cfg.Metrics), turn: sched.NewSemaphore(cfg.Runtime, 1), notes: map[lineage.PartID]*note{}}
}

// Run does the jobs that pay, until ctx ends.
func (c *Compactor) Run(ctx context.Context) {
	rt := c.cfg.Runtime
	for sched.Sleep(ctx, rt, sched.Jitter(rt, c.cfg.Interval)) {
		for again := true; again; { // one merge can complete the layers for another
			again = c.round(ctx)
		}
	}
}

// round plans once and runs the jobs, until a call of All wants the turn. It reports whether to go on at once.
func (c *Compactor) round(ctx context.Context) (again bool) {
	if c.callers.Load() > 0 || c.turn.Acquire(ctx) != nil {
		return false
	}
	defer c.turn.Release()
	now := c.cfg.Runtime.Uptime()
	tasks := c.findTasks(c.policy(), func(p store.PartStatus) bool { return c.notes[p.ID].shunnedTill <= now })
	for batch := range batches(tasks) {
		for _, o := range c.attempt(ctx, batch) {
			if ctx.Err() != nil || c.callers.Load() > 0 || errors.Is(o.err, syscall.ENOSPC) {
				return false
			}
			again = again || o.err == nil
		}
	}
	return again
}

// All merges all that it can of the parts that exist when it gets its turn,
// barrier or not, and splits those that are too large or cross a shard's edge.
// It goes around a part that cannot be read, and fails if it cannot write.
func (c *Compactor) All(ctx context.Context) error { return c.doAll(ctx, regardless) }

// AllWithinBarrier is All, except that what a partner lacks stays apart from what it has.
func (c *Compactor) AllWithinBarrier(ctx context.Context) error { return c.doAll(ctx, thorough) }

func (c *Compactor) doAll(ctx context.Context, e effort) error {
	c.callers.Add(1)
	defer c.callers.Add(-1)
	if err := c.turn.Acquire(ctx); err != nil {
		return err
	}
	defer c.turn.Release()

	// Later flushes are left out, or under steady ingest this would never end.
	held := map[extent.Day]extent.Extent{}
	for _, p := range c.cfg.Store.Parts() {
		held[p.Day] = held[p.Day].Union(p.Extent)
	}
	unreadable := map[lineage.PartID]bool{}
	eligible := func(p store.PartStatus) bool { return !unreadable[p.ID] && held[p.Day].Contains(p.Extent) }
	for conflicts := 0; ; {
		p := c.policy()
		p.effort = e
		tasks := c.findTasks(p, eligible)
		if len(tasks) == 0 {
			// A part may have arrived or shrunk since that search, so not every task of this one was too large.
			room := p.maxJobBytes
			p.maxJobBytes = math.MaxInt64
			if slices.ContainsFunc(c.findTasks(p, eligible), func(t task) bool { return t.bytes() > room }) {
				return ErrNoRoom
			}
			return nil
		}
		for batch := range batches(tasks) {
			for _, o := range c.attempt(ctx, batch) {
				switch {
				case ctx.Err() != nil:
					return ctx.Err()
				case o.culprit != nil:
					unreadable[o.culprit.id] = true
				case errors.Is(o.err, store.ErrConflict) && conflicts < maxConflicts:
					conflicts++
				case o.err != nil:
					return o.err
				}
			}
		}
	}
}

// policy returns the policy for this moment, for no day in particular.
func (c *Compactor) policy() policy {
	room := c.cfg.Store.Room() / 2 // the other half is for the log and flushes
	return policy{maxPartBytes: c.cfg.MaxPartBytes, maxJobBytes: room, maxSeriesBytes: c.cfg.Store.MaxSeriesBytes()}
}

// task is a job with all that is needed to run it.
type task struct {
	job
	day    extent.Day
	policy policy
}

// findTasks plans jobs for the eligible parts, the newest day first.
func (c *Compactor) findTasks(p policy, eligible func(store.PartStatus) bool) (tasks []task) {
	now, parts := c.cfg.Calendar.Age(), c.cfg.Store.Parts()
	notes := make(map[lineage.PartID]*note, len(parts))
	for _, s := range parts {
		c.cfg.Budget.Yield(pace.Merge)
		if notes[s.ID] = c.notes[s.ID]; notes[s.ID] == nil {
			notes[s.ID] = &note{seen: now}
		}
	}
	c.notes = notes

	var day []*candidate
	for i, s := range slices.Backward(parts) {
		if n := notes[s.ID]; !s.Extent.IsEmpty() && eligible(s) {
			day = append(day, &candidate{
				id: s.ID, extent: s.Extent, keys: s.Extent.Keys(), bytes: s.Size, longest: n.longest,
				minTime: s.MinTime, maxTime: s.MaxTime, apart: n.apart,
				shrunk:  !s.Quarantined && !s.Extent.Keys().Covers(s.Keys),
				fetched: s.Kind == lineage.Fetch, indivisible: n.indivisible, age: now - n.seen,
			})
		}
		if i > 0 && parts[i-1].Day == s.Day {
			continue
		}
		c.cfg.Budget.Yield(pace.Merge)
		p.shards = c.cfg.Shards(s.Day)
		p.pastDay = c.cfg.Calendar.Committed().Add(-lateRows).UnixMilli() > s.Day.End()
		for _, j := range c.planDay(p, s.Day, day) {
			tasks = append(tasks, task{j, s.Day, p})
		}
		day = nil
	}
	return tasks
}

// planDay asks about partners only if there is anything to merge, which on most days there is not.
func (c *Compactor) planDay(p policy, day extent.Day, parts []*candidate) []job {
	utmost := p
	utmost.effort = regardless
	if jobs := utmost.plan(parts); p.effort == regardless || len(jobs) == 0 {
		return jobs
	}
	for _, part := range parts {
		part.lacking = c.cfg.Lacking(day, part.extent)
	}
	return p.plan(parts)
}

// learn notes how a task has ended, so that what cannot work is not soon tried again.
func (c *Compactor) learn(ctx context.Context, t task, took time.Duration, err error) outcome {
	var culprit *candidate
	now, blamed := c.cfg.Runtime.Uptime(), t.inputs
	switch {
	case errors.Is(err, errIndivisible):
		c.notes[t.inputs[0].id].indivisible = true
		return outcome{}
	case errors.Is(err, errTooLong):
		return outcome{}
	case errors.Is(err, errNoCopies):
		a, b := t.inputs[0].id, t.inputs[1].id
		c.notes[a].apart, c.notes[b].apart = append(c.notes[a].apart, b), append(c.notes[b].apart, a)
		return outcome{}
	case err == nil:
		c.metrics.done(t.job, took)
		c.cfg.Log.Debug("compacted", "kind", t.kind, "day", t.day, "parts", len(t.inputs), "bytes", t.bytes(), "took", took)
		return outcome{}
	case ctx.Err() != nil || errors.Is(err, store.ErrConflict):
		return outcome{err: err}
	}
	if unreadable, ok := errors.AsType[*inputError](err); ok {
		culprit = t.inputs[unreadable.index]
		blamed = []*candidate{culprit}
	}
	for _, input := range blamed {
		n := c.notes[input.id]
		n.shun = min(max(2*n.shun, minShun), maxShun)
		n.shunnedTill = now + n.shun
	}
	c.metrics.failed(err)
	c.cfg.Log.Warn("compaction failed, and its inputs stay", "kind", t.kind, "day", t.day, "parts", len(t.inputs), "err", err)
	return outcome{culprit, err}
}

type metrics struct {
	jobs, bytes, seconds, failures *prometheus.CounterVec
}

func newMetrics(registry prometheus.Registerer) metrics {
	counter := func(name, help, label string) *prometheus.CounterVec {
		return promauto.With(registry).NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{label})
	}
	return metrics{
		jobs:     counter("stemma_compaction_jobs_total", "Finished merges, splits and joins.", "kind"),
		bytes:    counter("stemma_compaction_input_bytes_total", "Size of the parts that finished jobs replaced.", "kind"),
		seconds:  counter("stemma_compaction_seconds_total", "Time that finished jobs took, pauses included.", "kind"),
		failures: counter("stemma_compaction_failures_total", "Jobs that were dropped, leaving their inputs as they were.", "cause"),
	}
}

func (m metrics) done(j job, took time.Duration) {
	m.jobs.WithLabelValues(string(j.kind)).Inc()
	m.bytes.WithLabelValues(string(j.kind)).Add(float64(j.bytes()))
	m.seconds.WithLabelValues(string(j.kind)).Add(took.Seconds())
}

func (m metrics) failed(err error) {
	cause := "write"
	switch {
	case errors.As(err, new(*inputError)):
		cause = "unreadable_input"
	case errors.Is(err, errRowsLost):
		cause = "rows_not_conserved"
	case errors.Is(err, syscall.ENOSPC):
		cause = "disk_full"
	}
	m.failures.WithLabelValues(cause).Inc()
}
