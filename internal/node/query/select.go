package query

import (
	"context"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query/scan"
)

const (
	// shardWidth is how many shards one selection reads at once.
	shardWidth = 32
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
	// Windows, if set, lets the rows that are in none of them be left out.
	Windows *scan.Windows
	// Subset, if set, selects only some of the series that match.
	Subset *scan.Subset
	// PageRows, if set, is asked by Stream before each page for the most rows that it should have.
	PageRows func() int64
	// Charge, if set, is told the cost of each page, perhaps by several tasks at
	// once. An error from it ends the selection.
	Charge func(scan.Cost) error
	// NoCache has a plan evaluated from the rows, and its result not kept.
	NoCache bool
	// Piece keeps apart the cached results of one query's pieces.
	Piece int64
	// Has, if set, is writes whose rows may be left out, since the caller has read them before.
	Has extent.ByDay

	// owed, if set, is filled in place of reading any.
	owed *owed
	// skip has keys that are not read.
	skip extent.Ranges
	// only is that of the selection.
	only []uint64
}

// Within returns the request on only some keys.
func (req Request) Within(keys extent.Range) Request {
	req.skip = extent.Ranges{extent.All}.Subtract(extent.Ranges{keys})
	return req
}

// Needing returns the request for at least the series with some keys.
func (req Request) Needing(keys []extent.Key) Request {
	const maxRanges = 256
	var metrics []extent.Range
	req.only = nil
	for _, key := range slices.SortedFunc(slices.Values(keys), extent.Key.Compare) {
		if n := len(metrics); n == 0 || (metrics[n-1].Last.Hi != key.Hi && n < maxRanges) {
			metrics = append(metrics, extent.Range{First: key})
		}
		metrics[len(metrics)-1].Last, req.only = key, append(req.only, key.Lo)
	}
	slices.Sort(req.only)
	req.skip = extent.Ranges{extent.All}.Subtract(extent.RangesOf(metrics...))
	return req
}

func (req Request) charge(cost scan.Cost) error {
	if req.Charge == nil {
		return nil
	}
	return req.Charge(cost)
}

// Result is a selection's answer. It is whole if and only if Gaps is empty.
type Result struct {
	// Series is in the order of rows.Compare.
	Series []scan.Series
	Gaps   Gaps
}

// Select returns the rows that match. Without full coverage it fails with a
// *GapError, unless the request is for a partial answer.
func (r *Reader) Select(ctx context.Context, req Request) (Result, error) {
	var (
		mu    sync.Mutex
		pages [][]scan.Series
	)
	gaps, err := r.run(ctx, req, req.selection(), shardWidth, func(p *scan.Page) error {
		mu.Lock()
		defer mu.Unlock()
		if len(p.Series) > 0 {
			pages = append(pages, p.Series)
		}
		return nil
	})
	if err != nil {
		return Result{}, err
	}
	slices.SortFunc(pages, func(a, b []scan.Series) int { return bySeries(a[0], b[0]) })
	series := slices.Concat(pages...)
	for i := 1; i < len(pages); i++ {
		if bySeries(pages[i-1][len(pages[i-1])-1], pages[i][0]) > 0 { // one keeper's shelves lie between another's
			slices.SortFunc(series, bySeries)
			break
		}
	}
	return Result{Series: series, Gaps: gaps}, nil
}

func bySeries(a, b scan.Series) int { return rows.Compare(a.Series, b.Series) }

// LabelNames returns the sorted label names of the series that Select would.
func (r *Reader) LabelNames(ctx context.Context, req Request) ([]string, Gaps, error) {
	sel := req.selection()
	sel.Yield = scan.YieldNames
	return r.words(ctx, req, sel)
}

// LabelValues returns the sorted values of one label in the series that Select would.
func (r *Reader) LabelValues(ctx context.Context, req Request, name string) ([]string, Gaps, error) {
	sel := req.selection()
	sel.Yield, sel.Label = scan.YieldValues, name
	return r.words(ctx, req, sel)
}

func (r *Reader) words(ctx context.Context, req Request, sel *scan.Selection) ([]string, Gaps, error) {
	var (
		mu    sync.Mutex
		words []string
	)
	gaps, err := r.run(ctx, req, sel, shardWidth, func(p *scan.Page) error {
		mu.Lock()
		defer mu.Unlock()
		words = scan.UnionWords(words, p.Words)
		return nil
	})
	return words, gaps, err
}

func (req Request) selection() *scan.Selection {
	sel := &scan.Selection{
		Tenant: req.Tenant, Matchers: req.Matchers, MinTime: req.MinTime, MaxTime: req.MaxTime, LeadIn: req.LeadIn, Windows: req.Windows,
		Subset: req.Subset, Only: req.only,
	}
	if !rows.IsAnnex(req.Tenant) { // or a loss of rule groups would mark every query that has no end
		sel.MaxTime = min(sel.MaxTime, extent.LastingDay.Start()-1)
	}
	if req.LabelsOnly {
		sel.Yield = scan.YieldSeries
	}
	return sel
}

// The types of an answer are those of the pages that it is made of.
type (
	// Series is one series with its rows.
	Series = scan.Series
	// Cost is the size of a share of a selection.
	Cost = scan.Cost
)
