package tenant

import (
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/core/pattern"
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
func keyOf(matchers []pattern.Stored) (key *pattern.Stored) {
	for i, m := range matchers {
		if m.Type == labels.MatchEqual && m.Value != "" && (key == nil || key.Name == rows.MetricName) {
			key = &matchers[i]
		}
	}
	return key
}

func (p *postings[T]) add(key *pattern.Stored, item T) {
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

const (
	// fewScopes are quicker to try than to remember.
	fewScopes = 3
	// SieveBytes is the most that a Sieve's verdicts take, at verdictBytes each beside their labels and deletions.
	SieveBytes, verdictBytes = 2 << 20, 128
)

// Sieve finds the deletions that select a series. It passes over those that name another value, and judges the labels
// that the rest test only once for all the series that share them. It is safe for concurrent use.
type Sieve struct {
	Scopes   Scopes
	indexing sync.Once
	bySalt   []salted
	// names are those of the labels that any tests. verdicts has the result for each combination of those labels.
	names      []string
	verdicts   sync.Map
	remembered atomic.Int64
}

// salted has the deletions with one salt, or with none.
type salted struct {
	salt    uint64
	byLabel postings[*Scope]
}

func (sv *Sieve) index() {
	for _, s := range sv.Scopes {
		c, i := s.ready(), slices.IndexFunc(sv.bySalt, func(group salted) bool { return group.salt == s.Salt })
		if i < 0 {
			i, sv.bySalt = len(sv.bySalt), append(sv.bySalt, salted{salt: s.Salt})
		}
		if len(c.byLabel.rest) > 0 {
			sv.bySalt[i].byLabel.add(nil, s)
		} else {
			for _, matchers := range c.selectors {
				sv.bySalt[i].byLabel.add(keyOf(matchers), s)
			}
		}
		sv.names = append(sv.names, c.names...)
	}
	sv.names = slices.Compact(slices.Sorted(slices.Values(sv.names)))
}

// Selecting returns the deletions that select the series with some encoded labels. The caller must not change the result.
func (sv *Sieve) Selecting(encoded string) Scopes {
	if sv.indexing.Do(sv.index); len(sv.Scopes) <= fewScopes {
		return sv.judge(encoded)
	}
	var scratch [256]byte
	tested := scratch[:0]
	for name, value := range rows.AllLabels(encoded) {
		if slices.Contains(sv.names, name) {
			tested = rows.AppendLabel(tested, name, value)
		}
	}
	key := string(tested)
	if found, ok := sv.verdicts.Load(key); ok {
		return found.(Scopes)
	}
	found := sv.judge(key)
	if !sv.IsFull() {
		sv.remembered.Add(int64(verdictBytes + len(key) + 8*cap(found)))
		sv.verdicts.Store(key, found)
	}
	return found
}

// IsFull reports whether it remembers no more verdicts.
func (sv *Sieve) IsFull() bool { return sv.remembered.Load() >= SieveBytes }

func (sv *Sieve) judge(encoded string) (found Scopes) {
	for _, group := range sv.bySalt {
		stored := redactLabels(group.salt, encoded, sv.names)
		for s := range group.byLabel.candidates(stored) {
			if !slices.Contains(found, s) && s.ready().selects(stored) {
				found = append(found, s)
			}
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
		if during := ss.During(batch.Bounds()); len(during) > 0 {
			(&Sieve{Scopes: during}).eachCovered(batch, 0)(yield)
		}
	}
}

// eachCovered is the same for the sieve's deletions, from one row on.
func (sv *Sieve) eachCovered(batch *rows.Batch, first int) iter.Seq2[int, Scopes] {
	return func(yield func(int, Scopes) bool) {
		var (
			last                *rows.Handle
			text                []byte
			selecting, covering Scopes
		)
		for row := first; row < batch.Len(); row++ {
			if h := batch.Series[row]; h != last {
				last, text = h, h.AppendLabels(text[:0])
				selecting = sv.Selecting(fields.View(text))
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

// Exempting returns the deletions that a new row names if they cover it.
func (r *Policy) Exempting() Scopes {
	return r.mayApply(func(d SeriesDeletion) bool { return !d.Blocks })
}

// ExemptionBytes returns what naming the sieve's deletions would add to a batch, from one row on.
func (sv *Sieve) ExemptionBytes(batch *rows.Batch, first int) (bytes int) {
	if times := batch.Times[first:]; len(times) == 0 || len(sv.Scopes.During(slices.Min(times), slices.Max(times))) == 0 {
		return 0
	}
	for _, covering := range sv.eachCovered(batch, first) {
		bytes += rows.ExemptionsBytes(len(covering))
	}
	return bytes
}

// Exempt has the rows of a batch of the tenant's, which have no exemptions yet, name the deletions that cover them and do not block.
// It must come before the rows get a write's id, since one id means the same bytes everywhere.
func (r *Policy) Exempt(batch *rows.Batch) {
	var ids, lastIDs []uint64
	var sent, exempt string
	for row, covering := range r.Exempting().eachCovered(batch) {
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

// DeletesAny reports whether a deletion of series that applies, or may yet, takes any row of a batch of the tenant's.
// Such a batch must not be acknowledged.
func (r *Policy) DeletesAny(batch *rows.Batch) bool {
	for row, covering := range r.mayApply(nil).eachCovered(batch) {
		if slices.ContainsFunc(covering, func(s *Scope) bool { return s.Takes(batch.Times[row], batch.Extra(row)) }) {
			return true
		}
	}
	return false
}
