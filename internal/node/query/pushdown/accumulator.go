package pushdown

import (
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// AggregateBytes is the memory that an aggregate takes.
const AggregateBytes = 24

// groupBytes is that of a group without its aggregates and labels.
const groupBytes = 128

// Aggregate combines Count series at one step. With none, the rest means nothing.
type Aggregate struct {
	Value float64
	// Carry is what rounding has taken from a sum. For a least or greatest value, it is NaN if that is both 0 and -0.
	Carry float64
	Count uint32
}

// Group is a partial result: the aggregates of one label set, for the steps from From on.
type Group struct {
	// Labels is in the encoding of package rows.
	Labels     string
	From       int
	Aggregates []Aggregate
}

// Keep drops the steps that are not wanted, and reports whether any is left.
func (g *Group) Keep(wanted func(step int) bool) bool {
	first, end := len(g.Aggregates), 0
	for i := range g.Aggregates {
		if c := &g.Aggregates[i]; c.Count > 0 && wanted(g.From+i) {
			first, end = min(first, i), i+1
		} else {
			*c = Aggregate{}
		}
	}
	g.From, g.Aggregates = g.From+first, g.Aggregates[min(first, end):end]
	return end > 0
}

// merge adds the aggregates of other series, and returns how many aggregates g grew by.
func (g *Group) merge(op Op, from int, aggregates []Aggregate) (grown int) {
	if len(g.Aggregates) == 0 {
		g.From, g.Aggregates = from, slices.Clone(aggregates)
		return len(aggregates)
	}
	before, after := max(g.From-from, 0), max(from+len(aggregates)-g.From-len(g.Aggregates), 0)
	if grown = before + after; grown > 0 {
		g.From, g.Aggregates = g.From-before, slices.Concat(make([]Aggregate, before), g.Aggregates, make([]Aggregate, after))
	}
	into := g.Aggregates[from-g.From:][:len(aggregates)]
	if op == Sum || op == Avg {
		add(into, aggregates)
	} else {
		choose(into, aggregates, op)
	}
	return grown
}

// add sums with Knuth's error-free addition, which has the result of the engine's
// compensated sum and none of its branches. An infinity leaves a Carry of NaN.
func add(into, aggregates []Aggregate) {
	for i := range aggregates {
		c, total := &aggregates[i], &into[i]
		if c.Count == 0 || total.Count == 0 {
			if c.Count > 0 {
				*total = *c
			}
			continue
		}
		sum := total.Value + c.Value
		taken := sum - total.Value
		total.Carry += c.Carry + ((total.Value - (sum - taken)) + (c.Value - taken))
		total.Value, total.Count = sum, total.Count+c.Count
	}
}

// choose counts series, and keeps the least or the greatest value. Any number beats NaN.
func choose(into, aggregates []Aggregate, op Op) {
	least := op == Min
	for i, c := range aggregates {
		total := &into[i]
		switch {
		case c.Count == 0:
		case total.Count == 0 || math.IsNaN(total.Value) || (least && c.Value < total.Value) || (!least && c.Value > total.Value):
			total.Value, total.Carry = c.Value, c.Carry
		case c.Value == 0 && total.Value == 0 && (math.Signbit(c.Value) != math.Signbit(total.Value) || math.IsNaN(c.Carry)):
			total.Carry = math.NaN()
		}
		total.Count += c.Count
	}
}

// Value returns the result of an aggregate that has all its series, of which there is at least one.
func (p *Plan) Value(c Aggregate) (float64, error) {
	switch n := float64(c.Count); p.Op {
	case Sum:
		if math.IsNaN(c.Carry) {
			return c.Value, nil
		}
		return c.Value + c.Carry, nil
	case Avg:
		if math.IsNaN(c.Carry) {
			return 0, ErrDeclined
		}
		return c.Value/n + c.Carry/n, nil
	case Count:
		return n, nil
	case Present:
		return 1, nil
	default:
		if math.IsNaN(c.Carry) {
			return 0, ErrDeclined // the engine keeps the zero whose labels come first
		}
		return c.Value, nil
	}
}

// Accumulator collects the groups of one plan. It is safe for concurrent use.
type Accumulator struct {
	// Unseen says that the groups deserve pairs.ErrUnseen.
	Unseen atomic.Bool

	plan                   *Plan
	aggregates, labelBytes atomic.Int64

	mu        sync.RWMutex
	groups    map[string]*lockedGroup
	conflicts rows.Conflicts
	counts    Counts
}

// Counts are the samples of an evaluation, as Prometheus counts them: Used once for each window that they are in, and Read only once.
type Counts struct {
	Read int64 `cbor:"1,keyasint"`
	Used int64 `cbor:"2,keyasint"`
}

// Add adds those of another evaluation.
func (c *Counts) Add(o Counts) { c.Read, c.Used = c.Read+o.Read, c.Used+o.Used }

type lockedGroup struct {
	sync.Mutex
	Group
}

// NewAccumulator returns an empty Accumulator.
func NewAccumulator(plan *Plan) *Accumulator {
	return &Accumulator{plan: plan, groups: map[string]*lockedGroup{}}
}

// Merge adds a partial result. Its series must not have been added before.
func (acc *Accumulator) Merge(g *Group) { acc.merge([]byte(g.Labels), g.From, g.Aggregates) }

// Adopt is Merge for a group whose labels the table lacks. It keeps the group's memory.
func (acc *Accumulator) Adopt(g *Group) {
	acc.create(g.Labels).Group = *g
	acc.aggregates.Add(int64(len(g.Aggregates)))
}

func (acc *Accumulator) merge(labels []byte, from int, aggregates []Aggregate) {
	acc.mu.RLock()
	g := acc.groups[string(labels)]
	acc.mu.RUnlock()
	if g == nil {
		g = acc.create(string(labels))
	}
	g.Lock()
	defer g.Unlock()
	if grown := g.merge(acc.plan.Op, from, aggregates); grown > 0 {
		acc.aggregates.Add(int64(grown))
	}
}

func (acc *Accumulator) create(labels string) *lockedGroup {
	acc.mu.Lock()
	defer acc.mu.Unlock()
	if acc.groups[labels] == nil {
		acc.groups[labels] = &lockedGroup{Group: Group{Labels: labels}}
		acc.labelBytes.Add(int64(len(labels) + groupBytes))
	}
	return acc.groups[labels]
}

// NoteConflicts records values that were passed over in making the groups.
func (acc *Accumulator) NoteConflicts(conflicts rows.Conflicts) {
	if conflicts.Count == 0 {
		return
	}
	acc.mu.Lock()
	defer acc.mu.Unlock()
	acc.conflicts.Merge(conflicts)
}

// Conflicts returns all that were noted.
func (acc *Accumulator) Conflicts() rows.Conflicts {
	acc.mu.RLock()
	defer acc.mu.RUnlock()
	return acc.conflicts
}

// Count adds to the samples that went into the groups, and returns the total.
func (acc *Accumulator) Count(more Counts) Counts {
	acc.mu.Lock()
	defer acc.mu.Unlock()
	acc.counts.Add(more)
	return acc.counts
}

// Size returns the table's aggregates, and an estimate of its memory.
func (acc *Accumulator) Size() (aggregates, bytes int64) {
	aggregates = acc.aggregates.Load()
	return aggregates, aggregates*AggregateBytes + acc.labelBytes.Load()
}

// Groups returns the groups, in a fixed order. Nothing may be added afterwards.
func (acc *Accumulator) Groups() []*Group { return acc.GroupsYielding(func() {}) }

// GroupsYielding is Groups with many calls of yield.
func (acc *Accumulator) GroupsYielding(yield func()) []*Group {
	groups := make([]*Group, 0, len(acc.groups))
	for g := range maps.Values(acc.groups) {
		groups = append(groups, &g.Group)
	}
	SortYielding(groups, func(a, b *Group) int { return strings.Compare(a.Labels, b.Labels) }, yield)
	return groups
}

// SortYielding is slices.SortFunc with a call of yield after every few hundred comparisons.
func SortYielding[S ~[]E, E any](list S, compare func(a, b E) int, yield func()) {
	var compared uint8
	slices.SortFunc(list, func(a, b E) int {
		if compared++; compared == 0 {
			yield()
		}
		return compare(a, b)
	})
}
