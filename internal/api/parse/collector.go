// Package parse turns the bodies of write requests into batches of valid rows.
//
// There is one parser for each protocol. All feed a [Collector], which applies
// the rules that rows must meet, keeps the good ones and describes the bad.
// A parser returns an error only when it cannot go on; a bad row is not one.
package parse

import (
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"github.com/corvane-telemetry/stemma/internal/api/limits"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/memo"
	"github.com/corvane-telemetry/stemma/internal/node/quota"
)

// Limits on every tenant's rows.
const (
	// MaxAhead is how far past the present a row's time may be.
	MaxAhead = 10 * time.Minute
	// MaxLabelsBytes bounds the encoded labels of one series: their names and
	// values, and six or more bytes for each label.
	MaxLabelsBytes = 64 << 10
	// MaxHistogramBytes bounds one native histogram, as sent and as stored.
	MaxHistogramBytes = 64 << 10
)

const (
	// rowMemoryBytes is charged for each row: it is held while the collector
	// grows, in the finished batch, and on its way to the replicas.
	rowMemoryBytes = 96
	// seriesMemoryBytes is charged, with the labels, for each new series.
	seriesMemoryBytes = 96
	// reserveStepBytes is how much is charged between calls of Rules.Reserve.
	reserveStepBytes = 64 << 10
	// maxPooledItems keeps one huge request from pinning its buffers.
	maxPooledItems = 1 << 16
)

// Limits is what a request's rows are held to.
type Limits struct {
	Tenant string
	// MinTime and MaxTime are the first and last accepted millisecond.
	MinTime, MaxTime int64
	// Reopened says that MinTime is the end of the tenant's deletion.
	Reopened bool
	// TimeDoubt, if set, says that MaxTime may be too early. A later row stops the parser, which returns it.
	TimeDoubt error
	Quota     limits.Quota
	// Blocking, if set, has the deletions of series whose rows are rejected.
	Blocking *tenant.Sieve
	// Exempting, if set, has the deletions that the rows which they cover are going to name.
	Exempting *tenant.Sieve
	// WantsMetadata, if set, says which metadata is worth collecting. It must keep none of its strings.
	WantsMetadata func(tenant string, m memo.Metadata) bool
	// Reserve, if set, is told of the memory that parsing takes as it grows.
	// An error stops the parser, which returns it.
	Reserve func(bytes int64) error
}

// checkEverySeries reports whether even the series that the table knows may be refused or changed.
func (r *Limits) checkEverySeries() bool {
	return r.Quota.LabelLimits != quota.LabelLimits{} || r.Quota.Relabels()
}

// activeSince returns the time of the oldest row that makes its series count as active.
func (r *Limits) activeSince() int64 { return r.MaxTime - (MaxAhead + limits.ActiveFor).Milliseconds() }

// Collector gathers the rows of one request. A parser starts a series, adds
// its rows, and at the end calls finish.
//
// Series are settled a chunk at a time: looked up together, and checked and
// interned if new. Only series with a good row are, so rejected input leaves
// nothing behind.
type Collector struct {
	table  *rows.SeriesTable
	limits Limits
	// extraLabels are set on every series.
	extraLabels []labels.Label
	relabelled  relabelled
	// relabelledBy is the quota by which some of the rows collected were dropped or changed, if any were.
	relabelledBy *limits.Quota

	// batch has the rows of settled series, then the samples of pending ones:
	// batch.Series is shorter than batch.Times until they are settled.
	batch     rows.Batch
	pending   chunk
	rejects   Rejects
	admission admission
	memos     memos
	blockedBy tenant.Scopes
	// newestTooOld is the time of the latest row that was rejected for its age, if any was.
	newestTooOld int64

	lastStart      int64
	lastStartExtra string // the encoding of lastStart

	// addedBytes is what saving adds to the rows, and weighed is how many have had their exemptions counted in that.
	addedBytes, weighed int

	unreserved int
	err        error // why the parser must stop

	// Scratch space.
	pairs     []labels.Label
	pairBytes int
	symbols   []string
	usual     usualChunk
	builder   *labels.Builder
}

var collectors = sync.Pool{New: func() any { return new(Collector) }}

// NewCollector returns an empty collector that interns series in table.
// Calling Close afterwards lets its buffers be used again.
func NewCollector(table *rows.SeriesTable, rowLimits Limits) *Collector {
	c := collectors.Get().(*Collector)
	c.table, c.limits = table, rowLimits
	return c
}

// Close ends the use of c. What Rejects returned stays valid.
func (c *Collector) Close() {
	if max(cap(c.batch.Times), cap(c.symbols), cap(c.pairs), cap(c.pending.arena)/16) > maxPooledItems {
		return
	}
	c.Clear()
	clear(c.pairs[:cap(c.pairs)])
	clear(c.symbols)
	*c = Collector{batch: c.batch, pending: chunk{arena: c.pending.arena[:0]}, pairs: c.pairs[:0], symbols: c.symbols[:0], admission: c.admission}
	collectors.Put(c)
}

// SetLimits replaces the limits. A long import calls it as time passes.
func (c *Collector) SetLimits(rowLimits Limits) { c.limits = rowLimits }

// Len returns the number of good rows.
func (c *Collector) Len() int { return c.batch.Len() }

// Clear drops the good rows so far.
func (c *Collector) Clear() {
	c.batch.Reset()
	c.admission.truncate(0)
	c.addedBytes, c.weighed, c.relabelledBy = 0, 0, nil
}

// Batch returns the good rows so far, and says how many of them are native
// histograms. They are valid until c is next used.
func (c *Collector) Batch() (batch *rows.Batch, histograms int) {
	batch = &c.batch
	for _, extra := range batch.Extras {
		if rows.IsHistogram(extra) {
			histograms++
		}
	}
	return batch, histograms
}

// Whole runs a parser for one record of a stream. If that fails, c is left as it was, so that the record can be parsed again.
func (c *Collector) Whole(parse func() error) error {
	b, kept, rejects := &c.batch, c.batch.Len(), c.rejects
	err := parse()
	if err != nil {
		b.Series, b.Times, b.Values, b.Extras = b.Series[:kept], b.Times[:kept], b.Values[:kept], b.Extras[:min(kept, len(b.Extras))]
		c.pending.count, c.pending.arena, c.rejects, c.err = 0, c.pending.arena[:0], rejects, nil
		c.admission.truncate(kept)
		c.weighed = min(c.weighed, kept)
	}
	return err
}

// Rejects describes the bad rows so far.
func (c *Collector) Rejects() Rejects { return c.rejects }

// NewestTooOld returns the time of the latest row that was rejected for its age.
func (c *Collector) NewestTooOld() (t int64, found bool) {
	for reason := range c.rejects.Counts() {
		found = found || reason == TooOld
	}
	return c.newestTooOld, found
}

// add adds one row of the current series, or rejects it.
func (c *Collector) add(t int64, value uint64, extra string) {
	if t < c.limits.MinTime || t > c.limits.MaxTime {
		c.rejectTime(t)
		return
	}
	c.batch.Append(t, value, extra)
	c.pending.rows[c.pending.count-1]++
	c.charge(rowMemoryBytes + 2*len(extra))
}

// addHistogram adds a row that holds a native histogram, if that is valid.
func (c *Collector) addHistogram(t int64, extra rows.Extra) {
	err := extra.CheckLayout() // first, since merging buckets would hide an index that overflows
	switch h := extra.Histogram; {
	case err != nil:
	case h != nil:
		err = fitHistogram(h, h.Schema)
	default:
		err = fitHistogram(extra.FloatHistogram, extra.FloatHistogram.Schema)
	}
	if err != nil {
		c.rejectRow(BadHistogram, func() string { return fmt.Sprintf("at %d: %v", t, err) })
		return
	}
	if encoded := rows.EncodeExtra(extra); c.histogramFits(len(encoded)) {
		c.add(t, extra.Value(), encoded)
	}
}

// anyHistogram is a native histogram of integers or of floats.
type anyHistogram interface {
	ReduceResolution(schema int32) error
	Validate() error
}

// fitHistogram merges buckets that are finer than PromQL can read, as Prometheus does, and validates the result.
func fitHistogram(h anyHistogram, schema int32) error {
	if schema > histogram.ExponentialSchemaMax && histogram.IsExponentialSchemaReserved(schema) {
		if err := h.ReduceResolution(histogram.ExponentialSchemaMax); err != nil {
			return err
		}
	}
	return h.Validate()
}

// histogramFits rejects a row unless its histogram is within the limit.
func (c *Collector) histogramFits(size int) bool {
	if size > MaxHistogramBytes {
		c.rejectRow(BadHistogram, func() string {
			return fmt.Sprintf("a histogram of %d bytes is over the limit of %d", size, MaxHistogramBytes)
		})
	}
	return size <= MaxHistogramBytes
}

func (c *Collector) rejectTime(t int64) {
	if t > c.limits.MaxTime && c.limits.TimeDoubt != nil {
		c.err = c.limits.TimeDoubt
		return
	}
	reason, bound, text := TooOld, c.limits.MinTime, "before the retention horizon"
	if t > c.limits.MaxTime {
		reason, bound, text = TooNew, c.limits.MaxTime, "past the limit of 10 minutes ahead"
	} else if c.limits.Reopened {
		text = "before the first time that this tenant takes since it was deleted and reopened"
	}
	if newest, found := c.NewestTooOld(); reason == TooOld && (!found || t > newest) {
		c.newestTooOld = t
	}
	c.rejectRow(reason, func() string {
		return fmt.Sprintf("time %d ms (%s) is %s, %s", t, formatTime(t), text, formatTime(bound))
	})
}

func formatTime(ms int64) string { return time.UnixMilli(ms).UTC().Format(time.RFC3339) }

// charge accounts for memory. A refusal is left in c.err for the parser.
func (c *Collector) charge(bytes int) {
	if c.unreserved += bytes; c.unreserved >= reserveStepBytes {
		c.reserve()
	}
}

func (c *Collector) reserve() {
	if c.err == nil && c.limits.Reserve != nil {
		c.err = c.limits.Reserve(int64(c.unreserved))
	}
	c.unreserved = 0
}

// Samples collects the result of a rule.
func (c *Collector) Samples(samples promql.Vector) error {
	for i := 0; i < len(samples) && c.err == nil; i++ {
		s := &samples[i]
		c.beginLabels()
		s.Metric.Range(func(l labels.Label) { c.addLabel(l.Name, l.Value) })
		if c.startSeries(); s.H != nil {
			c.addHistogram(s.T, rows.Extra{FloatHistogram: s.H})
		} else {
			c.add(s.T, math.Float64bits(s.F), "")
		}
	}
	return c.finish()
}
