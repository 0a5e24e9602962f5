package tenant

import (
	"iter"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/sys/fields"
)

// postings finds the items that may apply to a series by one label that each requires.
type postings[T any] struct {
	byName []valuesOf[T]
	// rest require no one value.
	rest []T
}

type valuesOf[T any] struct {
	name  string
	items map[string][]T
}

// keyOf returns a matcher that names the value which a selector requires, or nil. A metric's name tells the fewest series apart.
func keyOf(matchers []*labels.Matcher) (key *labels.Matcher) {
	for _, m := range matchers {
		if m.Type == labels.MatchEqual && m.Value != "" && (key == nil || key.Name == rows.MetricName) {
			key = m
		}
	}
	return key
}

func (p *postings[T]) add(key *labels.Matcher, item T) {
	if key == nil {
		p.rest = append(p.rest, item)
		return
	}
	i := slices.IndexFunc(p.byName, func(v valuesOf[T]) bool { return v.name == key.Name })
	if i < 0 {
		i, p.byName = len(p.byName), append(p.byName, valuesOf[T]{key.Name, map[string][]T{}})
	}
	p.byName[i].items[key.Value] = append(p.byName[i].items[key.Value], item)
}

// candidates yields the items that may apply to some encoded labels.
func (p *postings[T]) candidates(encoded string) iter.Seq[T] {
	return func(yield func(T) bool) {
		for _, item := range p.rest {
			if !yield(item) {
				return
			}
		}
		for _, v := range p.byName {
			for _, item := range v.items[rows.LabelValue(encoded, v.name)] {
				if !yield(item) {
					return
				}
			}
		}
	}
}

// Scopes are those of some of one tenant's deletions.
type Scopes []*Scope

// During returns those that have any time from minT to maxT.
func (ss Scopes) During(minT, maxT int64) (some Scopes) {
	for _, s := range ss {
		if s.During(minT, maxT) {
			some = append(some, s)
		}
	}
	return some
}

// Find returns the one with an id, or nil.
func (ss Scopes) Find(id DeletionID) *Scope {
	if i := slices.IndexFunc(ss, func(s *Scope) bool { return s.ID == id }); i >= 0 {
		return ss[i]
	}
	return nil
}

// Sum is the same for two lists of the same deletions, and 0 for none.
func (ss Scopes) Sum() (sum uint64) {
	for _, s := range ss {
		sum ^= uint64(s.ID)
	}
	return sum
}

// Sieve finds the deletions that select a series, at a cost that hardly grows with their number. It is safe for concurrent use.
type Sieve struct {
	Scopes   Scopes
	indexing sync.Once
	byLabel  postings[*Scope]
}

// Selecting appends the deletions that select the series with some encoded labels.
func (sv *Sieve) Selecting(found Scopes, encoded string) Scopes {
	sv.indexing.Do(func() {
		for _, s := range sv.Scopes {
			if c := s.ready(); s.Redacted || len(c.byLabel.rest) > 0 {
				sv.byLabel.add(nil, s)
			} else {
				for _, matchers := range c.selectors {
					sv.byLabel.add(keyOf(matchers), s)
				}
			}
		}
	})
	for s := range sv.byLabel.candidates(encoded) {
		if !slices.Contains(found, s) && s.Selects(encoded) {
			found = append(found, s)
		}
	}
	return found
}

// eachCovered yields each row of a batch that some of the deletions cover, whatever its extra, and those deletions.
func (ss Scopes) eachCovered(batch *rows.Batch) iter.Seq2[int, Scopes] {
	return func(yield func(int, Scopes) bool) {
		if len(ss) == 0 {
			return
		}
		sieve := Sieve{Scopes: ss.During(batch.Bounds())}
		var (
			last                *rows.Handle
			text                []byte
			selecting, covering Scopes
		)
		for row := 0; row < batch.Len() && len(sieve.Scopes) > 0; row++ {
			if h := batch.Series[row]; h != last {
				last, text = h, h.AppendLabels(text[:0])
				selecting = sieve.Selecting(selecting[:0], fields.View(text))
			}
			covering = covering[:0]
			for _, s := range selecting {
				if t := batch.Times[row]; s.During(t, t) {
					covering = append(covering, s)
				}
			}
			if len(covering) > 0 && !yield(row, covering) {
				return
			}
		}
	}
}

// Exempt has the rows of a batch of the tenant's, which have no exemptions yet, name the deletions that cover them and do not block.
// It must come before the rows get a write's id, since one id means the same bytes everywhere.
func (r *Rule) Exempt(batch *rows.Batch) {
	var ids, lastIDs []uint64
	var sent, exempt string
	for row, covering := range r.Scopes(func(d SeriesDeletion) bool { return !d.Blocks }).eachCovered(batch) {
		ids = ids[:0]
		for _, s := range covering {
			ids = append(ids, uint64(s.ID))
		}
		if extra := batch.Extra(row); extra != sent || !slices.Equal(ids, lastIDs) {
			lastIDs = append(lastIDs[:0], ids...)
			sent, exempt = extra, rows.WithExemptions(extra, ids)
		}
		if len(batch.Extras) == 0 {
			batch.Extras = make([]string, batch.Len())
		}
		batch.Extras[row] = exempt
	}
}

// DeletesAny reports whether a deletion of series, confirmed or not, takes any row of a batch of the tenant's.
// Such a batch must not be acknowledged.
func (r *Rule) DeletesAny(batch *rows.Batch) bool {
	for row, covering := range r.Scopes(nil).eachCovered(batch) {
		if slices.ContainsFunc(covering, func(s *Scope) bool { return s.Takes(batch.Times[row], batch.Extra(row)) }) {
			return true
		}
	}
	return false
}
