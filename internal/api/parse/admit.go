package parse

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/quota"
)

// A tenant's limits on rows and series are counted on another node, so they are applied once, to all the rows collected.
// Until then a series that may be refused is kept out of the table.

// admission is what Admit needs to know of the rows collected.
type admission struct {
	// held has the series that wait to enter the table.
	held []heldSeries
	// points has the rows that came from OTLP points, in order.
	points []pointRow
	// keys has the series that are asked about, and firstRows where the rows of each begin.
	keys      []byte
	firstRows []int
	// sources has every series, if the relabelling may make two equal, and claims what is asked of them.
	sources []source
	claims  []byte
}

type heldSeries struct{ firstRow, rows int }

type source struct {
	heldSeries
	sentAs uint32
}

type pointRow struct{ row, point int }

// truncate forgets all but the first rows.
func (a *admission) truncate(rows int) {
	a.held = slices.DeleteFunc(a.held, func(h heldSeries) bool { return h.firstRow >= rows })
	a.sources = slices.DeleteFunc(a.sources, func(s source) bool { return s.firstRow >= rows })
	a.points = slices.DeleteFunc(a.points, func(p pointRow) bool { return p.row >= rows })
}

// hold takes the table's place for the pending series that it lacks.
func (c *Collector) hold(labels [][]byte, series []*rows.Handle) {
	a, row, mayMerge := &c.admission, len(c.batch.Series), c.limits.Quota.MayMerge()
	for i, encoded := range labels {
		if encoded == nil {
			continue
		}
		if series[i] == nil {
			series[i] = rows.NewSeries(c.limits.Tenant, string(encoded)).Handle()
			a.held = append(a.held, heldSeries{row, c.pending.rows[i]})
		}
		if mayMerge {
			a.sources = append(a.sources, source{heldSeries{row, c.pending.rows[i]}, c.pending.sentAs[i]})
		}
		if point := c.pending.points[i]; point != 0 {
			a.points = append(a.points, pointRow{row, point})
		}
		row += c.pending.rows[i]
	}
}

// Admit counts so many rows against the tenant's rate, and rejects the recent rows of series that are over its limits.
// It also rejects the rows by which the relabelling would mix two series.
// If the tenant has no rows left, it changes nothing and returns how long to wait.
func (c *Collector) Admit(ctx context.Context, count int) (wait time.Duration) {
	a := &c.admission
	a.keys, a.firstRows, a.claims = a.keys[:0], a.firstRows[:0], a.claims[:0]
	if c.limits.Quota.CountsSeries() {
		c.listActive()
	}
	for _, s := range a.sources {
		end := s.firstRow + s.rows
		a.claims = quota.AppendClaim(a.claims, c.batch.Series[s.firstRow].Key, s.sentAs, c.batch.Times[s.firstRow:end], c.batch.Values[s.firstRow:end])
	}
	verdict := c.limits.Quota.Admit(ctx, count, a.keys, a.claims)
	if verdict.OverRate {
		return verdict.Wait
	}
	for _, i := range verdict.Refused {
		_, byMetric := slices.BinarySearch(verdict.ByMetric, i)
		c.refuseSeries(a.firstRows[i], byMetric, verdict.Top)
	}
	if len(verdict.Mixed) > 0 {
		c.refuseMixed(verdict.Mixed)
	}
	c.enterHeld()
	if len(verdict.Refused)+len(verdict.Mixed) > 0 {
		c.dropRefused()
	}
	a.truncate(0)
	return 0
}

// listActive lists the series with a recent row. A backfill must not use up the room of those that are live.
func (c *Collector) listActive() {
	a, since := &c.admission, c.limits.activeSince()
	var last *rows.Handle
	for row, s := range c.batch.Series {
		if s == last {
			continue
		}
		if last = nil; c.batch.Times[row] >= since {
			a.keys, a.firstRows, last = quota.AppendSeries(a.keys, s.Key), append(a.firstRows, row), s
		}
	}
}

// refuseSeries takes the series from the recent rows of the run that begins at a row.
func (c *Collector) refuseSeries(first int, byMetric bool, top []quota.MetricCount) {
	end := first
	for end < c.batch.Len() && c.batch.Series[end] == c.batch.Series[first] {
		end++
	}
	reason, why := TooManySeries, func() string { return c.explainActiveSeries(top) }
	if byMetric {
		reason, why = refuse(TooManyOfMetric, "a new series is over the limit max_global_series_per_metric=%d", c.limits.Quota.SeriesPerMetric)
	}
	since := c.limits.activeSince()
	c.refuseRows(first, end, anyOrigin, func(row int) bool { return c.batch.Times[row] >= since }, reason, why)
}

// refuseRows takes their one series from those of some rows that still have it, and are chosen. The exemplars of their origin go with them.
func (c *Collector) refuseRows(first, end int, sentAs uint32, chosen func(row int) bool, reason Reason, why func() string) {
	b, refused := &c.batch, 0
	for row := first; row < end; row++ {
		s := b.Series[row]
		if s == nil || !chosen(row) {
			continue
		}
		if refused++; refused == 1 {
			c.rejects.add(reason, 0, func() string { return describeSeries(s.Labels()) + ": " + why() })
			c.memos.refuse(s, sentAs)
		}
		b.Series[row] = nil
		if i, ok := slices.BinarySearchFunc(c.admission.points, row, func(p pointRow, row int) int { return p.row - row }); ok {
			c.rejects.addPoint(c.admission.points[i].point)
		}
	}
	c.rejects.rows[reason] += refused
}

// enterHeld gives the table the held series that have kept a row, and gives those rows the table's own.
func (c *Collector) enterHeld() {
	var arena []byte
	for held := range slices.Chunk(c.admission.held, rows.ChunkSeries) {
		var labels [rows.ChunkSeries][]byte
		var series [rows.ChunkSeries]*rows.Handle
		arena = arena[:0]
		for i, h := range held {
			for kept := range c.keptOf(h) {
				arena = (*kept).AppendLabels(arena)
				labels[i] = arena[len(arena)-(*kept).LabelBytes():]
				break
			}
		}
		c.enter(labels[:len(held)], series[:], slices.ContainsFunc(held, func(h heldSeries) bool { return h.rows > 1 }))
		for i, h := range held {
			for kept := range c.keptOf(h) {
				*kept = series[i]
			}
		}
	}
}

// keptOf yields the place of the series in each row that it has kept.
func (c *Collector) keptOf(h heldSeries) iter.Seq[**rows.Handle] {
	return func(yield func(**rows.Handle) bool) {
		for row := h.firstRow; row < h.firstRow+h.rows; row++ {
			if c.batch.Series[row] != nil && !yield(&c.batch.Series[row]) {
				return
			}
		}
	}
}

// dropRefused drops the rows that have no series.
func (c *Collector) dropRefused() {
	all := c.batch.Series
	c.batch.Series = all[:0]
	for from, s := range all {
		if s != nil {
			c.keepRow(from, s)
		}
	}
	c.dropUnkept()
}

func (c *Collector) explainActiveSeries(top []quota.MetricCount) string {
	const shown = 3
	over := fmt.Sprintf("a new series is over the limit active_series=%d", c.limits.Quota.ActiveSeries)
	if len(top) == 0 {
		return over
	}
	var largest []string
	for _, m := range top[:min(len(top), shown)] {
		if m.Metric == "" { // its first rows may be these
			if row := slices.IndexFunc(c.batch.Series, func(s *rows.Handle) bool { return s != nil && quota.MetricOf(s.Key) == m.Hash }); row >= 0 {
				m.Metric = rows.LabelValue(c.batch.Series[row].Labels(), rows.MetricName)
			}
		}
		largest = append(largest, fmt.Sprintf("%.60s (%d)", cmp.Or(m.Metric, "a new one"), m.Series))
	}
	return fmt.Sprintf("%s; the metrics with the most are %s; GET /api/v1/status/limits lists more", over, strings.Join(largest, ", "))
}
