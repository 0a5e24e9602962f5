package query

import (
	"context"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query/pushdown"
)

const (
	// shardWidth is how many shards one selection reads at once.
	shardWidth = 32
	// maxMetrics is the longest list of metric names that narrows a selection's keys.
	maxMetrics = 256
)

// Request selects one tenant's rows.
type Request struct {
	Tenant   string
	Matchers []*labels.Matcher
	// MinTime and MaxTime are inclusive Unix milliseconds.
	MinTime, MaxTime int64
	// Partial asks for the rows that can be had, with their Gaps, in place of a refusal.
	Partial bool
	// LabelsOnly asks for the series that have rows in range, without the rows.
	LabelsOnly bool
	// LeadIn asks for one more row of each native histogram series: the last before
	// MinTime, if it is recent and at hand. It shows whether the first is a counter reset.
	LeadIn bool
	// Charge, if set, is told the cost of each page, perhaps by several tasks at
	// once. An error from it ends the selection.
	Charge func(Cost) error
}

func (req Request) charge(cost Cost) error {
	if req.Charge == nil {
		return nil
	}
	return req.Charge(cost)
}

// Cost is the size of a share of a selection.
type Cost struct {
	// Samples and Series were read. A label name or value counts as a series.
	Samples, Series int64
	// Points were computed by a rollup.
	Points int64
	// Bytes is the memory that the result takes.
	Bytes int64
}

// Add adds another share's cost.
func (c *Cost) Add(o Cost) {
	c.Samples, c.Series, c.Points, c.Bytes = c.Samples+o.Samples, c.Series+o.Series, c.Points+o.Points, c.Bytes+o.Bytes
}

// Series is one series with its rows in order, each once.
type Series struct {
	*rows.Series
	rows.Samples
}

// Result is a selection's answer. It is whole if and only if Gaps is empty.
type Result struct {
	// Series is in the order of rows.Compare.
	Series []Series
	Gaps   Gaps
}

// Select returns the rows that match. Without full coverage it fails with a
// *GapError, unless the request is for a partial answer.
func (r *Reader) Select(ctx context.Context, req Request) (Result, error) {
	var (
		mu    sync.Mutex
		pages [][]Series
	)
	gaps, err := r.run(ctx, req, req.selection(), shardWidth, func(p *page) error {
		mu.Lock()
		defer mu.Unlock()
		if len(p.series) > 0 {
			pages = append(pages, p.series)
		}
		return nil
	})
	if err != nil {
		return Result{}, err
	}
	slices.SortFunc(pages, func(a, b []Series) int { return rows.Compare(a[0].Series, b[0].Series) })
	return Result{Series: slices.Concat(pages...), Gaps: gaps}, nil
}

// Stream is Select in bounded memory. It hands over the series in order, each
// once and only after its coverage was checked. It may fail after some of them.
func (r *Reader) Stream(ctx context.Context, req Request, each func(Series) error) (Gaps, error) {
	return r.run(ctx, req, req.selection(), 1, func(p *page) error {
		for _, s := range p.series {
			if err := each(s); err != nil {
				return err
			}
		}
		return nil
	})
}

// LabelNames returns the sorted label names of the series that Select would.
func (r *Reader) LabelNames(ctx context.Context, req Request) ([]string, Gaps, error) {
	sel := req.selection()
	sel.Yield = yieldNames
	return r.words(ctx, req, sel)
}

// LabelValues returns the sorted values of one label in the series that Select would.
func (r *Reader) LabelValues(ctx context.Context, req Request, name string) ([]string, Gaps, error) {
	sel := req.selection()
	sel.Yield, sel.Label = yieldValues, name
	return r.words(ctx, req, sel)
}

func (r *Reader) words(ctx context.Context, req Request, sel *selection) ([]string, Gaps, error) {
	var (
		mu    sync.Mutex
		words []string
	)
	gaps, err := r.run(ctx, req, sel, shardWidth, func(p *page) error {
		mu.Lock()
		defer mu.Unlock()
		words = unionWords(words, p.words)
		return nil
	})
	return words, gaps, err
}

// yield is what a selection returns.
type yield uint8

const (
	yieldRows yield = iota
	yieldSeries
	yieldNames
	yieldValues
)

// selection is the part of a request that replicas act on.
type selection struct {
	Tenant   string   `cbor:"1,keyasint"`
	Matchers matchers `cbor:"2,keyasint"`
	MinTime  int64    `cbor:"3,keyasint"`
	MaxTime  int64    `cbor:"4,keyasint"`
	Yield    yield    `cbor:"5,keyasint,omitempty"`
	Label    string   `cbor:"6,keyasint,omitempty"` // for yieldValues
	LeadIn   bool     `cbor:"7,keyasint,omitempty"`
	// Plan, if set, asks for the rows to be rolled up.
	Plan *pushdown.Plan `cbor:"8,keyasint,omitempty"`
}

func (req Request) selection() *selection {
	sel := &selection{Tenant: req.Tenant, Matchers: req.Matchers, MinTime: req.MinTime, MaxTime: req.MaxTime, LeadIn: req.LeadIn}
	if req.LabelsOnly {
		sel.Yield = yieldSeries
	}
	return sel
}

// keys returns where matching series can lie: in the metrics that the matchers
// name, or else anywhere in the tenant.
func (s *selection) keys() extent.Ranges {
	keys := extent.Ranges{rows.TenantRange(s.Tenant)}
	for _, m := range s.Matchers {
		if names := metricsNamed(m); len(names) > 0 {
			metrics := make([]extent.Range, len(names))
			for i, name := range names {
				metrics[i] = rows.MetricRange(s.Tenant, name)
			}
			keys = keys.Intersect(extent.RangesOf(metrics...))
		}
	}
	return keys
}

// metricsNamed returns the only metric names that m matches, or none if it cannot list them.
func metricsNamed(m *labels.Matcher) []string {
	switch {
	case m.Name == rows.MetricName && m.Type == labels.MatchEqual:
		return []string{m.Value}
	case m.Name == rows.MetricName && m.Type == labels.MatchRegexp && len(m.SetMatches()) <= maxMetrics:
		return m.SetMatches()
	}
	return nil
}

func (s *selection) readsRows() bool { return s.Yield == yieldRows }

// matches checks a series by its identity, since keys are only hashes.
func (s *selection) matches(series *rows.Series) bool {
	return series.Tenant == s.Tenant && Match(s.Matchers, series.Labels)
}

func (s *selection) overlaps(minT, maxT int64) bool { return minT <= s.MaxTime && s.MinTime <= maxT }
