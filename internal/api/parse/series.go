package parse

import (
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/sys/fields"
)

const (
	// maxArenaBytes ends a chunk of very long labels early.
	maxArenaBytes = 256 << 10
	// labelOverheadBytes is the least that a label's encoding adds to its name and value.
	labelOverheadBytes = 6
)

// chunk is the series that wait to be settled. The last is the current one.
type chunk struct {
	count int
	// labels are canonical and lie in arena, or are raw: the label fields of a
	// remote write 1.0 series as they were sent. They are nil once refused.
	labels [rows.ChunkSeries][]byte
	raw    [rows.ChunkSeries]bool
	rows   [rows.ChunkSeries]int
	// points has the number of the OTLP point that each series is for, or 0.
	points [rows.ChunkSeries]int
	// origins is not set for raw labels, which get no extra ones.
	origins [rows.ChunkSeries]origin
	// sentAs is a hash of the labels that the relabelling has changed, or 0.
	sentAs [rows.ChunkSeries]uint32
	// current has what the relabelling makes of the last series, if a row or an exemplar has needed that before it is settled.
	current struct {
		relabelled bool
		stored     []byte
		sentAs     uint32
	}
	// sought says that the labels have been looked up, and are valid. found has the outcome.
	sought [rows.ChunkSeries]bool
	found  [rows.ChunkSeries]*rows.Handle
	arena  []byte
}

// startRaw starts a series from label fields that are probably canonical. If
// the table has them, they need no parsing, sorting or validating.
func (c *Collector) startRaw(fields []byte) {
	c.makeRoom()
	c.pending.push(fields, true)
}

// startSought starts a series whose labels have just been looked up. They must be plain if that has found nothing.
func (c *Collector) startSought(labels []byte, found *rows.Handle) {
	c.startRaw(labels)
	last := c.pending.count - 1
	c.pending.sought[last], c.pending.found[last] = true, found
}

// startSeries starts the series with the labels in c.pairs, and the extra ones.
func (c *Collector) startSeries() {
	from := c.applyExtraLabels()
	c.pending.push(c.encodePairs(), false)
	c.pending.origins[c.pending.count-1] = from
}

// makeRoom comes before a series is started. It overwrites c.pairs.
func (c *Collector) makeRoom() {
	if c.pending.count == rows.ChunkSeries || len(c.pending.arena) > maxArenaBytes {
		c.settle()
	}
}

func (p *chunk) push(labels []byte, raw bool) {
	p.labels[p.count], p.raw[p.count], p.rows[p.count] = labels, raw, 0
	p.points[p.count], p.sought[p.count], p.found[p.count] = 0, false, nil
	p.current.relabelled = false
	p.count++
}

// finish ends a parser's work, and returns its result. Afterwards nothing that
// will be used refers to the body.
func (c *Collector) finish() error {
	c.settle()
	c.chargeExemptions()
	return c.err
}

// settle gives the pending rows their series, or rejects them.
func (c *Collector) settle() {
	p := &c.pending
	if p.count == 0 {
		return
	}
	labels := p.labels[:p.count]
	for i := range labels {
		if p.rows[i] == 0 {
			labels[i] = nil
		}
	}
	if c.limits.Quota.Relabels() {
		c.relabelPending()
	}
	var unsought [rows.ChunkSeries][]byte
	for i := range labels {
		if !p.sought[i] {
			unsought[i] = labels[i]
		}
	}
	series := &p.found
	c.table.LookupAll(c.limits.Tenant, unsought[:p.count], series[:])

	var unchecked [rows.ChunkSeries]bool
	rewritten := false
	for i, sent := range unsought[:p.count] {
		if unchecked[i] = series[i] == nil && sent != nil && !isPlain(fields.View(sent)); unchecked[i] && p.raw[i] && !isCanonical(fields.View(sent)) {
			c.readLabelFields(sent)
			labels[i], rewritten = c.encodePairs(), true
		}
	}
	if rewritten {
		c.table.LookupAll(c.limits.Tenant, labels, series[:])
	}

	limited := c.limits.checkEverySeries() || len(c.extraLabels) > 0
	for i, encoded := range labels {
		if encoded == nil || series[i] != nil && !limited {
			continue
		}
		if reason, why := c.check(fields.View(encoded), series[i] == nil && unchecked[i], p.origins[i]); why != nil {
			c.rejects.add(reason, p.rows[i], func() string { return describeSeries(fields.View(encoded)) + ": " + why() })
			c.rejects.addPoint(p.points[i])
			labels[i], series[i] = nil, nil
		}
		if labels[i] != nil && series[i] == nil {
			c.charge(seriesMemoryBytes + len(encoded))
		}
	}
	c.rejectBlocked(labels, series[:])
	c.chargeDays(labels)
	switch {
	case c.err != nil:
	case c.limits.Quota.CountsSeries() || c.limits.Quota.MayMerge():
		c.hold(labels, series[:])
	default:
		c.enter(labels, series[:], slices.ContainsFunc(p.rows[:p.count], func(n int) bool { return n > 1 }))
	}
	c.assignRows(series[:p.count])
	p.count, p.arena = 0, p.arena[:0]
}

// enter fills in the series that the table lacked.
func (c *Collector) enter(labels [][]byte, series []*rows.Handle, manyRows bool) {
	if manyRows { // a series without a Ref would be spelled out again for each of its rows
		c.table.InternAll(c.limits.Tenant, labels, series)
	} else {
		c.table.AdmitAll(c.limits.Tenant, labels, series)
	}
}

// assignRows gives each pending sample its series, and drops it if that is nil.
func (c *Collector) assignRows(series []*rows.Handle) {
	from := len(c.batch.Series)
	for i, s := range series {
		for end := from + c.pending.rows[i]; from < end; from++ {
			if s != nil {
				c.keepRow(from, s)
			}
		}
	}
	c.dropUnkept()
}

// keepRow makes a sample the next row that has a series.
func (c *Collector) keepRow(from int, s *rows.Handle) {
	b := &c.batch
	if to := len(b.Series); to != from {
		b.Times[to], b.Values[to] = b.Times[from], b.Values[from]
		if len(b.Extras) > 0 {
			b.Extras[to] = b.Extras[from]
		}
	}
	b.Series = append(b.Series, s)
}

// dropUnkept drops the samples that have no series.
func (c *Collector) dropUnkept() {
	b, kept := &c.batch, len(c.batch.Series)
	b.Times, b.Values, b.Extras = b.Times[:kept], b.Values[:kept], b.Extras[:min(kept, len(b.Extras))]
}

// isCanonical reports whether label fields are sorted and laid out canonically.
func isCanonical(fields string) bool {
	for previous := ""; fields != ""; {
		name, _, rest, ok := rows.CutLabel(fields)
		if !ok || name < previous {
			return false
		}
		previous, fields = name, rest
	}
	return true
}

// encodePairs sorts c.pairs, and returns their encoding, which is not nil.
func (c *Collector) encodePairs() []byte {
	slices.SortFunc(c.pairs, func(a, b labels.Label) int { return strings.Compare(a.Name, b.Name) })
	arena := slices.Grow(c.pending.arena, 1)
	start := len(arena)
	for _, l := range c.pairs {
		arena = rows.AppendLabel(arena, l.Name, l.Value)
	}
	c.pending.arena = arena
	// Remote write 2.0 can name long labels in a few bytes. Charging for what
	// they expand to bounds a request's time as well as its memory.
	c.charge((len(arena) - start) / 4)
	return arena[start:]
}

// beginLabels comes before the addLabel calls for a new series.
func (c *Collector) beginLabels() {
	c.makeRoom()
	c.pairs, c.pairBytes = c.pairs[:0], 0
}

// addLabel adds to c.pairs. It keeps only enough of oversized labels for them
// to be refused, however many or long they are.
func (c *Collector) addLabel(name, value string) {
	if value == "" || c.labelsOverflow() {
		return
	}
	name, value = name[:min(len(name), MaxLabelsBytes)], value[:min(len(value), MaxLabelsBytes)]
	c.pairs = append(c.pairs, labels.Label{Name: name, Value: value})
	c.pairBytes += labelBytes(name, value)
}

func labelBytes(name, value string) int { return labelOverheadBytes + len(name) + len(value) }

// labelsOverflow reports whether c.pairs is already over the limit for one series.
func (c *Collector) labelsOverflow() bool { return c.pairBytes > MaxLabelsBytes }

// A request is saved as one write for each day, and each of those may spell out its series' labels.

// labelCopies is how many times such labels are held: for each of two peers, and for the log.
const labelCopies = 3

// AddedBytes returns what saving adds to the good rows so far: their labels on other days than their first, and their exemptions.
func (c *Collector) AddedBytes() int { return c.addedBytes }

// chargeExemptions charges for those that the new rows will be given. They are held as often as labels, and once in the batch.
func (c *Collector) chargeExemptions() {
	if c.limits.Exempting == nil || c.err != nil {
		return
	}
	bytes := c.limits.Exempting.ExemptionBytes(&c.batch, min(c.weighed, c.batch.Len()))
	c.addedBytes, c.weighed = c.addedBytes+bytes, c.batch.Len()
	c.charge((labelCopies + 1) * bytes)
}

// chargeDays charges for the labels of the pending series that are kept, on each day but that of the batch's first row.
func (c *Collector) chargeDays(kept [][]byte) {
	if c.batch.Len() == 0 {
		return
	}
	first, rest := extent.DayOf(c.batch.Times[0]), c.batch.Times[len(c.batch.Series):]
	for i, labels := range kept {
		bytes := len(labels) * otherDays(rest[:c.pending.rows[i]], first)
		rest = rest[c.pending.rows[i]:]
		c.addedBytes += bytes
		c.charge(labelCopies * bytes)
	}
}

// otherDays bounds the days that times lie in, apart from one. It is exact if they are in order.
func otherDays(times []int64, apart extent.Day) int {
	changes, previous, low, high := 0, apart, apart, apart
	for _, t := range times {
		if day := extent.DayOf(t); day != previous && day != apart {
			changes, previous, low, high = changes+1, day, min(low, day), max(high, day)
		}
	}
	return min(changes, int(high-low))
}

// isPlain reports whether label fields are canonical and pass checkLabels, for the usual ones: all ASCII, and so with
// lengths of one byte. Behind a balancer that takes nodes in turn, nearly every series is new to its node and comes here.
func isPlain(fields string) bool {
	if len(fields) > MaxLabelsBytes || !isASCII(fields) {
		return false
	}
	previous, named := "", false
	for len(fields) >= labelOverheadBytes {
		end, nameEnd := 2+int(fields[1]), 4+int(fields[3])
		if end > len(fields) || nameEnd == 4 || nameEnd+2 >= end || int(fields[nameEnd+1]) != end-nameEnd-2 ||
			uint64(fields[0]) != v1Label || uint64(fields[2]) != v1LabelName || uint64(fields[nameEnd]) != v1LabelValue {
			return false
		}
		name := fields[4:nameEnd]
		if previous != "" && previous[0] >= name[0] && previous >= name { // the first bytes usually decide
			return false
		}
		previous, named, fields = name, named || name == rows.MetricName, fields[end:]
	}
	return named && fields == ""
}
