package parse

import (
	"context"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/quota"
	"github.com/corvane-telemetry/stemma/internal/sys/fields"
)

// relabelPending applies the tenant's relabelling to the pending series, before anything checks or counts them.
func (c *Collector) relabelPending() {
	p, row := &c.pending, len(c.batch.Series)
	for i, sent := range p.labels[:p.count] {
		first := row
		if row += p.rows[i]; sent == nil {
			continue
		}
		p.labels[i], p.sentAs[i] = c.relabelSent(sent, p.raw[i])
		if p.raw[i] = false; p.labels[i] == nil {
			c.countDropped(first, row)
		}
	}
}

// relabelSent returns the labels to store, or nil if their series is dropped, and a hash of those that were sent, or 0 if they are the same.
func (c *Collector) relabelSent(sent []byte, raw bool) (stored []byte, sentAs uint32) {
	if raw && !isCanonical(fields.View(sent)) {
		c.readLabelFields(sent)
		sent = c.encodePairs()
	}
	if stored = c.relabel(sent); stored != nil && string(stored) == string(sent) {
		return stored, 0
	}
	if c.relabelledBy == nil {
		c.relabelledBy = new(c.limits.Quota)
	}
	return stored, uint32(xxh3.Hash(sent)) | 1
}

// relabelCurrent is relabelSent for the current series, which it leaves pending as it is.
func (c *Collector) relabelCurrent() (stored []byte, sentAs uint32) {
	p := &c.pending
	if !p.current.relabelled {
		p.current.stored, p.current.sentAs = c.relabelSent(p.labels[p.count-1], p.raw[p.count-1])
		p.current.relabelled = true
	}
	return p.current.stored, p.current.sentAs
}

// relabel returns the labels to store for canonical ones, or nil if their series is dropped. It leaves those that are to be refused as they are.
func (c *Collector) relabel(sent []byte) []byte {
	if hasRepeatedName(fields.View(sent)) || len(sent) > MaxLabelsBytes {
		return sent
	}
	if c.builder == nil {
		c.builder = labels.NewBuilder(labels.EmptyLabels())
	}
	c.builder.Reset(rows.DecodeLabels(fields.View(sent)))
	if !c.limits.Quota.Apply(c.limits.Tenant, c.builder) {
		return nil
	}
	start := len(c.pending.arena)
	c.builder.Labels().Range(func(l labels.Label) { c.pending.arena = rows.AppendLabel(c.pending.arena, l.Name, l.Value) })
	if len(c.pending.arena) == start { // Prometheus drops a series that has no label left
		return nil
	}
	c.charge(len(c.pending.arena) - start)
	return c.pending.arena[start:]
}

// hasRepeatedName is true of labels that have no names too.
func hasRepeatedName(encoded string) bool {
	previous := ""
	for name := range rows.AllLabels(encoded) {
		if name == previous {
			return true
		}
		previous = name
	}
	return previous == ""
}

func (c *Collector) countDropped(from, to int) {
	c.rejects.Dropped += to - from
	for _, extra := range c.batch.Extras[min(from, len(c.batch.Extras)):min(to, len(c.batch.Extras))] {
		if rows.IsHistogram(extra) {
			c.rejects.DroppedHistograms++
		}
	}
}

// refuseMixed rejects some of the rows of the sources. It only drops a stale marker, which would end the series of its origin's successor.
func (c *Collector) refuseMixed(mixed quota.RowSet) {
	before := 0
	for _, s := range c.admission.sources {
		isMixed := func(row int) bool { return mixed.Has(before + row - s.firstRow) }
		for row := s.firstRow; row < s.firstRow+s.rows; row++ {
			if c.batch.Values[row] == value.StaleNaN && c.batch.Series[row] != nil && isMixed(row) {
				c.batch.Series[row] = nil
				c.countDropped(row, row+1)
			}
		}
		c.refuseRows(s.firstRow, s.firstRow+s.rows, s.sentAs, isMixed, Merged, func() string {
			return "the tenant's relabelling makes this series of two that have rows at the same times; keep a label that tells them apart, or drop one"
		})
		before += s.rows
	}
}

// ConfirmRelabelling reports whether the rows collected were dropped or changed only by what is in force.
// A client does not send a dropped row again, so an operator who ends a relabelling must be able to rely on that.
func (c *Collector) ConfirmRelabelling(ctx context.Context) bool {
	return c.relabelledBy == nil || c.relabelledBy.ConfirmRelabelling(ctx)
}
