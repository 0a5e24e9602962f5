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
		if p.raw[i] && !isCanonical(fields.View(sent)) {
			c.readLabelFields(sent)
			sent = c.encodePairs()
		}
		stored := c.relabel(sent)
		p.labels[i], p.raw[i], p.sentAs[i] = stored, false, 0
		switch {
		case stored == nil:
			c.countDropped(first, row)
		case string(stored) != string(sent):
			p.sentAs[i] = uint32(xxh3.Hash(sent)) | 1
		default:
			continue
		}
		if c.relabelledBy == nil {
			c.relabelledBy = new(c.limits.Quota)
		}
	}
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
		c.refuseRows(s.firstRow, s.firstRow+s.rows, isMixed, Merged, func() string {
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
