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

// The memory that a cell takes, and a group without its cells and labels.
const cellBytes, groupBytes = 24, 128

// Cell is the aggregate of Count series at one step. With none, the rest means nothing.
type Cell struct {
	Value float64
	// Carry is what rounding has taken from a sum.
	Carry float64
	Count uint32
}

// Group is a partial result: the cells of one label set, for the steps from From on.
type Group struct {
	// Labels is in the encoding of package rows.
	Labels string
	From   int
	Cells  []Cell
}

// merge adds the cells of other series, and returns how many cells g grew by.
func (g *Group) merge(op Op, from int, cells []Cell) (grown int) {
	if len(g.Cells) == 0 {
		g.From, g.Cells = from, slices.Clone(cells)
		return len(cells)
	}
	before, after := max(g.From-from, 0), max(from+len(cells)-g.From-len(g.Cells), 0)
	if grown = before + after; grown > 0 {
		g.From, g.Cells = g.From-before, slices.Concat(make([]Cell, before), g.Cells, make([]Cell, after))
	}
	into := g.Cells[from-g.From:][:len(cells)]
	if op == Sum || op == Avg {
		add(into, cells)
	} else {
		choose(into, cells, op)
	}
	return grown
}

// add sums with Knuth's error-free addition, which has the result of the engine's
// compensated sum and none of its branches. An overflow leaves a Carry of NaN.
func add(into, cells []Cell) {
	for i := range cells {
		c, total := &cells[i], &into[i]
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
func choose(into, cells []Cell, op Op) {
	least := op == Min
	for i, c := range cells {
		total := &into[i]
		if c.Count > 0 && (total.Count == 0 || math.IsNaN(total.Value) || (least && c.Value < total.Value) || (!least && c.Value > total.Value)) {
			total.Value = c.Value
		}
		total.Count += c.Count
	}
}

// Value returns the result of a cell that has all its series, of which there is at least one.
func (p *Plan) Value(c Cell) (float64, error) {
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
		return c.Value, nil
	}
}

// Table collects the groups of one plan. It is safe for concurrent use.
type Table struct {
	plan              *Plan
	cells, labelBytes atomic.Int64

	mu        sync.RWMutex
	groups    map[string]*lockedGroup
	conflicts rows.Conflicts
}

type lockedGroup struct {
	sync.Mutex
	Group
}

// NewTable returns an empty Table.
func NewTable(plan *Plan) *Table { return &Table{plan: plan, groups: map[string]*lockedGroup{}} }

// Merge adds a partial result. Its series must not have been added before.
func (t *Table) Merge(g *Group) { t.merge([]byte(g.Labels), g.From, g.Cells) }

func (t *Table) merge(labels []byte, from int, cells []Cell) {
	t.mu.RLock()
	g := t.groups[string(labels)]
	t.mu.RUnlock()
	if g == nil {
		g = t.create(string(labels))
	}
	g.Lock()
	defer g.Unlock()
	if grown := g.merge(t.plan.Op, from, cells); grown > 0 {
		t.cells.Add(int64(grown))
	}
}

func (t *Table) create(labels string) *lockedGroup {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.groups[labels] == nil {
		t.groups[labels] = &lockedGroup{Group: Group{Labels: labels}}
		t.labelBytes.Add(int64(len(labels) + groupBytes))
	}
	return t.groups[labels]
}

// NoteConflicts records values that were passed over in making the groups.
func (t *Table) NoteConflicts(conflicts rows.Conflicts) {
	if conflicts.Count == 0 {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.conflicts.Merge(conflicts)
}

// Conflicts returns all that were noted.
func (t *Table) Conflicts() rows.Conflicts {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.conflicts
}

// Size returns the table's cells, and an estimate of its memory.
func (t *Table) Size() (cells, bytes int64) {
	cells = t.cells.Load()
	return cells, cells*cellBytes + t.labelBytes.Load()
}

// Groups returns the groups, in a fixed order. Nothing may be added afterwards.
func (t *Table) Groups() []*Group {
	groups := make([]*Group, 0, len(t.groups))
	for g := range maps.Values(t.groups) {
		groups = append(groups, &g.Group)
	}
	slices.SortFunc(groups, func(a, b *Group) int { return strings.Compare(a.Labels, b.Labels) })
	return groups
}
