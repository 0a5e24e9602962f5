package quorum

import (
	"errors"
	"fmt"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// ErrUnproven is a node's refusal to vouch or commit for a shard in which it has no standing.
var ErrUnproven = errors.New("not a proven member of the shard")

// StaleError rejects a message from an older epoch.
type StaleError struct {
	// Records are the newer records that overlap the one named.
	Records []*Record
}

func (e *StaleError) Error() string {
	return fmt.Sprintf("the shard has a newer record: %v", e.Records)
}

// Table is the newest record that a node has seen for each key: sorted and
// disjoint. Tables are immutable.
//
// Adopting one child of a split retires the parent (rule 10). The rest of the
// parent's range stays as a hint with epoch 0: it says whom to ask, and matches
// no message.
type Table []*Record

// IsHint reports whether the record is only what remains of a retired one.
func (r *Record) IsHint() bool { return r.Epoch == 0 }

func (t Table) span(keys extent.Range) (from, to int) {
	return spanOf(t, keys, func(r *Record) extent.Range { return r.Keys })
}

// spanOf returns the bounds of the items that overlap keys, in a list that is sorted and disjoint.
func spanOf[T any](list []T, keys extent.Range, keysOf func(T) extent.Range) (from, to int) {
	from, _ = slices.BinarySearchFunc(list, keys.First, func(item T, k extent.Key) int { return keysOf(item).Last.Compare(k) })
	to = from
	for to < len(list) && !keys.Last.Less(keysOf(list[to]).First) {
		to++
	}
	return from, to
}

// Overlapping returns the records that overlap keys, in order.
func (t Table) Overlapping(keys extent.Range) Table {
	from, to := t.span(keys)
	return t[from:to:to]
}

// Refs returns the names of the records and hints.
func (t Table) Refs() (refs []Ref) {
	for _, r := range t {
		refs = append(refs, r.Ref())
	}
	return refs
}

// At returns the record for a key, or nil.
func (t Table) At(key extent.Key) *Record {
	if found := t.Overlapping(extent.Range{First: key, Last: key}); len(found) > 0 {
		return found[0]
	}
	return nil
}

// Complete reports whether every key has a record or a hint.
func (t Table) Complete() bool {
	if len(t) == 0 || t[0].Keys.First != extent.All.First || t[len(t)-1].Keys.Last != extent.All.Last {
		return false
	}
	for i := 1; i < len(t); i++ {
		if t[i-1].Keys.Last.Next() != t[i].Keys.First {
			return false
		}
	}
	return true
}

// IsNews reports whether r is newer than every record that it overlaps.
func (t Table) IsNews(r *Record) bool {
	return !r.IsHint() && !slices.ContainsFunc(t.Overlapping(r.Keys), func(old *Record) bool { return old.newest() >= r.Epoch })
}

// Adopt returns the table with those of the records that are news.
func (t Table) Adopt(records ...*Record) Table {
	t = slices.Clone(t)
	for _, r := range records {
		if !t.IsNews(r) {
			continue
		}
		from, to := t.span(r.Keys)
		with := []*Record{r}
		if from < to && t[from].Keys.First.Less(r.Keys.First) {
			with = slices.Insert(with, 0, t[from].hint(t[from].Keys.First, r.Keys.First.Prev()))
		}
		if from < to && r.Keys.Last.Less(t[to-1].Keys.Last) {
			with = append(with, t[to-1].hint(r.Keys.Last.Next(), t[to-1].Keys.Last))
		}
		t = slices.Replace(t, from, to, with...)
	}
	return t
}

func (r *Record) hint(first, last extent.Key) *Record {
	return &Record{Keys: extent.Range{First: first, Last: last}, Members: r.Members, retired: r.newest()}
}

// newest returns the highest epoch that has been seen on the record's keys. A hint must
// remember it, or a delayed message could bring back a record that a join has retired.
func (r *Record) newest() Epoch { return max(r.Epoch, r.retired) }

// Match returns the record that ref names if it is the current one. Otherwise
// it fails with a *StaleError if the table has newer ones, or with ErrUnproven
// if the table itself is behind.
func (t Table) Match(ref Ref) (*Record, error) {
	var newer []*Record
	for _, r := range t.Overlapping(ref.Keys) {
		if r.Ref() == ref && !r.IsHint() {
			return r, nil
		}
		if r.Epoch > ref.Epoch {
			newer = append(newer, r)
		}
	}
	if len(newer) == 0 {
		return nil, ErrUnproven
	}
	return nil, &StaleError{newer}
}

// RebuildGap puts a rebuild's epoch above any that the lost control issued and no witness saw.
const RebuildGap = 1_000_000

// generationRandomBits is how many bits of a generation tell apart the controls of one epoch.
const generationRandomBits = 20

// NewGeneration picks a generation above those of earlier epochs, and unlike another control's at this one.
func NewGeneration(e Epoch, random uint64) uint64 {
	return uint64(e)<<generationRandomBits | max(random>>(64-generationRandomBits), 1)
}

// Rivals reports whether two generations are of rebuilds that knew nothing of each other. Those give
// out the same epochs and start counts for different records, so no fence keeps their starts apart (rule 8).
func Rivals(a, b uint64) bool {
	early, late := min(a, b)>>generationRandomBits, max(a, b)>>generationRandomBits
	return a != b && early >= RebuildGap && late-early < RebuildGap
}
