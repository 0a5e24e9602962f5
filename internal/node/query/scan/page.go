package scan

import (
	"errors"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query/pushdown"
)

// Page is a selection's answer on the keys up to last.
//
// It has every selected row of the writes in read, and may have others. No
// series in it lies past last.
type Page struct {
	Last extent.Key
	Read extent.ByDay
	// Arrived is the writes that came during the scan, if the selection asks for them. The page has no rows but theirs and Read's.
	Arrived extent.ByDay
	// Series is in the order of rows.Compare, each series once.
	Series []Series
	// Words are label names or values: sorted, each once.
	Words []string
	// Rolled takes the place of series if the replica applied the selection's plan.
	Rolled *Rolled
	// Postponed is set by an asker that has met ErrSlow. It has the keys that are left for plans with fewer steps.
	Postponed extent.Ranges
}

// NothingRolled returns the page of a replica that cannot evaluate a plan. It claims to have read nothing.
func NothingRolled() *Page { return &Page{Last: extent.All.Last, Rolled: &Rolled{}} }

// Merge makes p the set union of both pages, on the keys that both reach.
func (p *Page) Merge(o *Page) {
	if o.Last.Less(p.Last) {
		p.Last = o.Last
	}
	p.Read = extent.UnionByDay(p.Read, o.Read)
	p.Arrived = extent.UnionByDay(p.Arrived, o.Arrived)
	p.Words = UnionWords(p.Words, o.Words)
	p.Series = unionSeries(p.Series, o.Series)
	for len(p.Series) > 0 && p.Last.Less(p.Series[len(p.Series)-1].Key) {
		p.Series = p.Series[:len(p.Series)-1]
	}
}

// Cost returns what the page counts toward a query's limits.
func (p *Page) Cost() Cost {
	if p.Rolled != nil {
		return Cost{Series: p.Rolled.Series}
	}
	cost := Cost{Series: int64(len(p.Series) + len(p.Words))}
	for i := range p.Series {
		s := &p.Series[i]
		cost.Samples += int64(s.Len())
		cost.Bytes += rowBytes * sizeInRows(s.Series, &s.Samples)
	}
	for _, word := range p.Words {
		cost.Bytes += rowBytes + int64(len(word))
	}
	return cost
}

// UnionWords merges two sorted lists of distinct words.
func UnionWords(a, b []string) []string {
	if len(a) == 0 {
		return b
	}
	all := slices.Concat(a, b)
	slices.Sort(all)
	return slices.Compact(all)
}

func unionSeries(a, b []Series) []Series {
	if len(a) == 0 {
		return b
	}
	all := make([]Series, 0, max(len(a), len(b)))
	for len(a) > 0 && len(b) > 0 {
		switch order := rows.Compare(a[0].Series, b[0].Series); {
		case order < 0:
			all, a = append(all, a[0]), a[1:]
		case order > 0:
			all, b = append(all, b[0]), b[1:]
		default:
			a[0].Merge(&b[0].Samples)
			all, a, b = append(all, a[0]), a[1:], b[1:]
		}
	}
	return append(append(all, a...), b...)
}

// Cost is the size of a share of a selection.
type Cost struct {
	// Samples are held, and Series were read. A label name or value counts as a series.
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

// Rolled is a page's series after a plan was applied to them. Unlike rows it
// cannot be merged as a set, so it is used only if its page covers all that is wanted.
type Rolled struct {
	Groups []*pushdown.Group `cbor:"-"`
	// Series counts those that went into it.
	Series int64 `cbor:"2,keyasint"`
	// Conflicts are the values that were passed over.
	Conflicts rows.Conflicts `cbor:"3,keyasint,omitzero"`
	// Unseen says that the groups deserve pairs.ErrUnseen.
	Unseen  bool            `cbor:"4,keyasint,omitempty"`
	Samples pushdown.Counts `cbor:"5,keyasint,omitzero"`
}

// smallPageShare of Limits.ScanBytes, by its denominator, is the most that a small page has.
const smallPageShare = 256

// ErrLarge asks for the request to be made again, once the asker has room for a page that is not small.
var ErrLarge = errors.New("the selection has a large page")

// keepSmall notes that a task has gathered more rows, and abandons the scan if its page must be small and is not.
func (sc *scan) keepSmall(rows int64) {
	if sc.small && sc.gathered.Add(rows)+sc.tableRows() > sc.cfg.ScanBytes/smallPageShare/rowBytes {
		sc.abandon(ErrLarge)
	}
}
