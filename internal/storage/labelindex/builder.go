package labelindex

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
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
	Archive *Archive
	Store   *store.Store
	Budget  *pace.Budget
	// Owned returns the keys whose rows of a day are to be indexed: none unless it is closed.
	Owned func(extent.Day) extent.Ranges
	// Tenants, if set, returns the rules by which rows are purged.
	Tenants func() tenant.Rules
	// Healing reports whether the node is fetching rows. It must not block.
	Healing func() bool
	// Interval is how often the days are looked at.
	Interval time.Duration
	// MinBytes of parts are worth a file. The default is one block, which a query would read anyway.
	MinBytes int64
}

// Builder writes the label files that a node's closed days lack, and deletes those that are of no more use.
type Builder struct {
	cfg     BuilderConfig
	rt      sched.Runtime
	days    map[extent.Day]*dayState
	purging purging

	written, failed prometheus.Counter
	unindexed       prometheus.Gauge
}

// dayState is what the last look at a day found.
type dayState struct {
	// shape is a hash of its parts, files and owned keys. While that stays the same, so does the plan.
	shape uint64
	// unindexed is the size of the parts that wait for a file, since the uptime waiting.
	unindexed int64
	waiting   time.Duration
	// After a failure, the next attempt is at the uptime retry.
	retry   time.Duration
	backoff sched.Backoff
}

// NewBuilder returns a Builder, and registers its metrics.
func NewBuilder(cfg BuilderConfig) *Builder {
	cfg.Interval, cfg.MinBytes = cmp.Or(cfg.Interval, defaultInterval), cmp.Or(cfg.MinBytes, part.DefaultBlockBytes)
	metrics := promauto.With(cfg.Archive.cfg.Metrics)
	return &Builder{
		cfg: cfg, rt: cfg.Archive.cfg.Runtime, days: map[extent.Day]*dayState{},
		written: metrics.NewCounter(prometheus.CounterOpts{Name: "stemma_label_files_written_total", Help: "Label files that were written."}),
		failed:  metrics.NewCounter(prometheus.CounterOpts{Name: "stemma_label_files_failures_total", Help: "Label files that could not be written."}),
		unindexed: metrics.NewGauge(prometheus.GaugeOpts{
			Name: "stemma_label_files_unindexed_bytes", Help: "Size of the parts of closed days that wait for a label file.",
		}),
	}
}

// Run keeps the files up to date until ctx ends. It is the least urgent of a node's work.
func (b *Builder) Run(ctx context.Context) {
	ctx = b.cfg.Budget.For(ctx, pace.Balance)
	for sched.Sleep(ctx, b.rt, b.cfg.Interval) {
		b.Step(ctx)
	}
}

// Step looks at every day, and then writes the files that are due, the newest day's first.
// A day's file is due at the second Step that finds it the same. Calls must not overlap.
func (b *Builder) Step(ctx context.Context) {
	archive := b.cfg.Archive
	if archive.list(ctx) != nil {
		return
	}
	b.discardPurged(ctx)
	due := b.survey(ctx)
	archive.deleteDiscarded()
	b.report()
	for _, day := range slices.Backward(due) {
		if state := b.days[day]; ctx.Err() == nil && (!b.cfg.Healing() || b.overdue(state)) {
			b.build(ctx, day, state)
			archive.deleteDiscarded()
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
	days := b.cfg.Archive.storedDays()
	for _, view := range snapshot.Days {
		days, parts[view.Day] = append(days, view.Day), view.Parts
	}
	slices.Sort(days)
	before := b.days
	b.days = map[extent.Day]*dayState{}
	for _, day := range slices.Compact(days) {
		state := cmp.Or(before[day], &dayState{})
		b.days[day] = state
		changed := b.look(ctx, day, parts[day], state)
		if state.unindexed > 0 && (!changed || b.overdue(state)) && b.rt.Uptime() >= state.retry {
			due = append(due, day)
		}
	}
	return due
}

// look brings a day's state up to date, and reports whether the day has changed.
func (b *Builder) look(ctx context.Context, day extent.Day, parts []*store.Part, state *dayState) (changed bool) {
	shape := shapeOf(parts, b.cfg.Archive.On(ctx, day), b.cfg.Owned(day))
	if shape == state.shape {
		return false
	}
	p, dropped, err := b.plan(ctx, day, parts)
	if err != nil {
		return true
	}
	if state.unindexed == 0 {
		state.waiting = b.rt.Uptime()
	}
	if state.shape, state.unindexed = shape, bytesIn(p.parts); len(p.parts) == 0 {
		b.discard(dropped)
	}
	return true
}

func shapeOf(parts []*store.Part, files []*Stored, owned extent.Ranges) uint64 {
	shape := owned.Append(nil)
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

// plan returns a day's plan, and the files that it drops.
func (b *Builder) plan(ctx context.Context, day extent.Day, parts []*store.Part) (p plan, dropped []*Stored, err error) {
	stored := b.cfg.Archive.On(ctx, day)
	if len(parts) == 0 {
		return plan{}, stored, nil
	}
	files := make([]*labelfile.File, len(stored))
	for i, s := range stored {
		if files[i], err = s.File(); err != nil {
			return plan{}, nil, err
		}
	}
	p = planDay(files, parts, b.cfg.Owned(day), b.cfg.MinBytes)
	for _, f := range p.drop {
		dropped = append(dropped, stored[slices.Index(files, f)])
	}
	return p, dropped, nil
}

func (b *Builder) discard(files []*Stored) {
	for _, s := range files {
		b.cfg.Archive.discard(s)
	}
}

// build carries out a day's plan.
func (b *Builder) build(ctx context.Context, day extent.Day, state *dayState) {
	snapshot := b.cfg.Store.SnapshotParts(extent.All, day, day)
	defer snapshot.Close()
	if len(snapshot.Days) == 0 {
		return
	}
	p, dropped, err := b.plan(ctx, day, snapshot.Days[0].Parts)
	if err == nil && len(p.parts) > 0 {
		err = b.write(ctx, day, p.parts)
	}
	switch {
	case err == nil:
		b.discard(dropped)
		*state = dayState{}
	case ctx.Err() == nil:
		b.failed.Inc()
		state.retry = b.rt.Uptime() + state.backoff.Next(b.cfg.Interval, maxBackoff)
		b.cfg.Archive.cfg.Log.Warn("a label file was not written; queries of its day are slower until it is", "day", day, "err", err)
	}
}

func (b *Builder) report() {
	var bytes int64
	for _, state := range b.days {
		bytes += state.unindexed
	}
	b.unindexed.Set(float64(bytes))
}
