package labelindex

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/storage/labelfile"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	defaultInterval = 10 * time.Second
	// patience is the longest that a day waits for its parts to stop changing, and for a heal to end.
	patience = 15 * time.Minute
	// maxBackoff is the longest wait before a day whose file could not be written is tried again.
	maxBackoff = time.Hour
)

// BuilderConfig is what a Builder needs.
type BuilderConfig struct {
	Index  *Index
	Store  *store.Store
	Budget *pace.Budget
	// Owned returns the keys whose rows of a day are to be indexed.
	Owned  func(extent.Day) extent.Ranges
	Closed func(extent.Day) bool
	// Peers, if set, returns the other nodes that own some of those, the best first.
	Peers func(extent.Day) []Peer
	// Tenants, if set, returns the policies by which rows are purged.
	Tenants func() tenant.Policies
	// Unread, if set, reports whether queries are meant to read the open days of some keys on other nodes.
	Unread func(extent.Range) bool
	// Healing reports whether the node is fetching rows. It must not block.
	Healing func() bool
	// Interval is how often the days are looked at.
	Interval time.Duration
	// MinBytes of parts are worth a file. The default is one block, which a query would read anyway.
	MinBytes int64
}

// Builder writes the label files that a node lacks, indexes its heads, and deletes the files that are of no more use.
type Builder struct {
	cfg  BuilderConfig
	rt   sched.Runtime
	days map[extent.Day]*dayState
	// lastPurging is what purging last returned.
	lastPurging atomic.Pointer[purging]
	putOff      putOff
	heads       []*followed
	// followedSeries counts the series of all heads that have been indexed.
	followedSeries atomic.Int64
	// hurry has the peers' files for the days from firstOpen on copied before the next Step.
	hurry     sched.Signal
	firstOpen atomic.Int64
	// drafting has a place for each of the flushes' drafts that there is memory for, at draftBytes each.
	drafting           *sched.Semaphore
	drafts, draftBytes int

	written, failed, copiedBytes prometheus.Counter
	unindexed                    prometheus.Gauge
}

// dayState is what the last look at a day found.
type dayState struct {
	// shape is a hash of its parts, files and owned keys. While that stays the same, so does the plan.
	shape uint64
	// unindexed is the size of the parts that wait for a file, since the uptime waiting.
	unindexed int64
	waiting   time.Duration
	// large says that the day is open, and that one of those is worth a file of its own.
	large bool
	// After a failure, the next attempt is at the uptime retry.
	retry   time.Duration
	backoff sched.Backoff
}

// NewBuilder returns a Builder, and registers its metrics.
func NewBuilder(cfg BuilderConfig) *Builder {
	cfg.Interval, cfg.MinBytes = cmp.Or(cfg.Interval, defaultInterval), cmp.Or(cfg.MinBytes, part.DefaultBlockBytes)
	if cfg.Peers == nil {
		cfg.Peers = func(extent.Day) []Peer { return nil }
	}
	if cfg.Unread == nil {
		cfg.Unread = func(extent.Range) bool { return false }
	}
	metrics := promauto.With(cfg.Index.cfg.Metrics)
	const leastDraftBytes = 1 << 20
	room := max(int(cfg.Index.cfg.CacheBytes/2), leastDraftBytes)
	draftBytes := min(room, labelfile.MaxSectionBytes)
	return &Builder{
		drafting: sched.NewSemaphore(cfg.Index.cfg.Runtime, room/draftBytes), drafts: room / draftBytes, draftBytes: draftBytes,
		cfg: cfg, rt: cfg.Index.cfg.Runtime, days: map[extent.Day]*dayState{}, hurry: sched.NewSignal(), putOff: putOff{added: sched.NewSignal()},
		written:     metrics.NewCounter(prometheus.CounterOpts{Name: "stemma_label_files_written_total", Help: "Label files that were written."}),
		failed:      metrics.NewCounter(prometheus.CounterOpts{Name: "stemma_label_files_failures_total", Help: "Label files that could not be written."}),
		copiedBytes: metrics.NewCounter(prometheus.CounterOpts{Name: "stemma_label_files_copied_bytes_total", Help: "Bytes of label files that were copied from peers."}),
		unindexed: metrics.NewGauge(prometheus.GaugeOpts{
			Name: "stemma_label_files_unindexed_bytes", Help: "Size of the parts that wait for a label file.",
		}),
	}
}

// Run keeps the files up to date until ctx ends. It is the least urgent of a node's work.
func (b *Builder) Run(ctx context.Context) {
	for due := b.rt.Uptime() + b.cfg.Interval; ; {
		hurried := b.rt.Wait(ctx, b.hurry, max(due-b.rt.Uptime(), 0))
		if ctx.Err() != nil {
			return
		}
		if hurried {
			paced := b.cfg.Budget.For(ctx, pace.Flush)
			for day, parts := range b.openAndUnindexed(paced) {
				b.copyDeltas(paced, day, parts)
			}
		}
		if b.rt.Uptime() >= due {
			b.Step(b.cfg.Budget.For(ctx, pace.Balance))
			due = b.rt.Uptime() + b.cfg.Interval
		}
	}
}

// Step looks at every day, and then writes the files that are due, the newest day's first.
// A day's file is due at the second Step that finds it the same, or finds a large part of an open day unindexed. Calls must not overlap.
func (b *Builder) Step(ctx context.Context) {
	index := b.cfg.Index
	if index.list(ctx) != nil {
		return
	}
	b.discardPurged(ctx)
	due := b.survey(ctx)
	index.deleteDiscarded()
	b.report()
	for _, day := range slices.Backward(due) {
		if _, coming := b.putOff.first(); coming && !b.cfg.Closed(day) {
			continue
		}
		if state := b.days[day]; ctx.Err() == nil && (!b.cfg.Healing() || b.overdue(state)) {
			b.build(ctx, day, state)
			index.deleteDiscarded()
			b.report()
		}
	}
}

func (b *Builder) overdue(state *dayState) bool { return b.rt.Uptime()-state.waiting >= patience }

// survey discards the files that nothing needs, and returns the days that are due for a new one.
func (b *Builder) survey(ctx context.Context) (due []extent.Day) {
	snapshot := b.cfg.Store.SnapshotParts(extent.All, extent.MinDay, extent.MaxDay)
	snapshot.Close() // none of them is read
	parts := map[extent.Day][]*store.Part{}
	days := b.cfg.Index.storedDays()
	for _, view := range snapshot.Days {
		days, parts[view.Day] = append(days, view.Day), view.Parts
	}
	slices.Sort(days)
	before := b.days
	b.days = map[extent.Day]*dayState{}
	for _, day := range slices.Compact(days) {
		pace.Yield(ctx)
		state := cmp.Or(before[day], &dayState{})
		b.days[day] = state
		// A busy node's open day never stays the same, and a replica that nobody reads gets a lost zone's queries all at once.
		wasLarge := state.large
		changed := b.look(ctx, day, parts[day], state)
		if state.unindexed > 0 && (!changed || b.overdue(state) || wasLarge && state.large) && b.rt.Uptime() >= state.retry {
			due = append(due, day)
		}
	}
	return due
}

// look brings a day's state up to date, and reports whether the day has changed.
func (b *Builder) look(ctx context.Context, day extent.Day, parts []*store.Part, state *dayState) (changed bool) {
	shape := shapeOf(parts, b.cfg.Index.on(ctx, day).stored, b.cfg.Owned(day), b.cfg.Closed(day))
	if shape == state.shape {
		return false
	}
	p, err := b.copyAndPlan(ctx, day, parts)
	if err != nil {
		return true
	}
	if state.unindexed == 0 {
		state.waiting = b.rt.Uptime()
	}
	state.large = !b.cfg.Closed(day) && slices.ContainsFunc(p.parts, isLarge)
	if state.shape, state.unindexed = shape, bytesIn(p.parts); len(p.parts) == 0 {
		b.discard(p.drop)
	}
	return true
}

// copyAndPlan is plan, once an open day has the deltas that peers have for it. Most queries are of that day, so it does not wait for a heal to end.
func (b *Builder) copyAndPlan(ctx context.Context, day extent.Day, parts []*store.Part) (plan, error) {
	p, err := b.plan(ctx, day, parts)
	if err != nil || len(p.parts) == 0 || b.cfg.Closed(day) {
		return p, err
	}
	b.copyDeltas(ctx, day, p.parts)
	return b.plan(ctx, day, parts)
}

func shapeOf(parts []*store.Part, files []*Stored, owned extent.Ranges, closed bool) uint64 {
	shape := strconv.AppendBool(owned.Append(nil), closed)
	for _, p := range parts {
		shape = binary.LittleEndian.AppendUint64(shape, uint64(p.ID))
		if p.Quarantined { // otherwise its id stands for its extent
			shape = p.Extent.Append(shape)
		}
	}
	for _, s := range files {
		shape = append(shape, s.name...)
	}
	return xxh3.Hash(shape)
}

func (b *Builder) plan(ctx context.Context, day extent.Day, parts []*store.Part) (plan, error) {
	files := b.cfg.Index.on(ctx, day)
	held := b.cfg.Store.Held(extent.All, day, day).On(day) // after the files, so that it has the writes of the latest
	if held.IsEmpty() {
		return plan{drop: files.stored}, nil
	}
	listings, err := files.open()
	if err != nil {
		return plan{}, err
	}
	return planDay(dayView{files.stored, listings, parts, held, b.cfg.Owned(day), b.cfg.Closed(day)}, b.cfg.MinBytes), nil
}

func (b *Builder) discard(files []*Stored) {
	for _, s := range files {
		b.cfg.Index.discard(s)
	}
}

// build carries out a day's plan.
func (b *Builder) build(ctx context.Context, day extent.Day, state *dayState) {
	snapshot := b.cfg.Store.SnapshotParts(extent.All, day, day)
	defer snapshot.Close()
	if len(snapshot.Days) == 0 {
		return
	}
	p, err := b.copyAndPlan(ctx, day, snapshot.Days[0].Parts) // a peer may have put its deltas off
	if err == nil && len(p.parts) > 0 {
		err = b.write(ctx, day, p.parts)
	}
	switch {
	case err == nil:
		b.discard(p.drop)
		*state = dayState{}
	case ctx.Err() == nil:
		if !errors.Is(err, errUnerased) {
			b.noteFailure(day, err)
		}
		state.retry = b.rt.Uptime() + state.backoff.Next(b.cfg.Interval, maxBackoff)
	}
}

func (b *Builder) noteFailure(day extent.Day, err error) {
	b.failed.Inc()
	b.cfg.Index.cfg.Log.Warn("a label file was not written; queries of its day are slower until it is", "day", day, "err", err)
}

func (b *Builder) report() {
	var bytes int64
	for _, state := range b.days {
		bytes += state.unindexed
	}
	b.unindexed.Set(float64(bytes))
}
