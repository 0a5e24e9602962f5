package part

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/sys/fields"
)

// Contents is an opened block: its series in order, numbered from 0. Labels are
// expanded on first use, and samples are decoded one series at a time. It is
// safe for concurrent use.
type Contents struct {
	Block Block

	name    string // of the part, for errors
	keys    keyList
	ends    []int64 // where each series' pages end in samples
	samples []byte
	clock   clock

	// names are the labels, which take more memory when they are expanded.
	names    table
	expand   sync.Once
	expanded atomic.Bool
	// grown, if set, is called once they are.
	grown func()

	// If unheld is set, samples ends before the last series, which is read through reader.
	unheld *unheld
	reader *Reader
	wait   func() (resume func())
}

// Decode opens a block whose checksum has been verified. The result refers to raw.
func Decode(name string, b Block, raw []byte) (*Contents, error) { return decode(name, b, raw, 0) }

// decode is Decode of all but the block's last unread bytes. If there are any, its samples must not be read.
func decode(name string, b Block, raw []byte, unread int64) (*Contents, error) {
	c := cursorAt(slices.Clip(raw)) // a frame reads on to the capacity, and what follows the block may be another task's
	if version := c.Byte(); version > blockVersion {
		return nil, fmt.Errorf("part %s has a block of version %d: %w", name, version, ErrVersion)
	}
	const minSeriesBytes = 8
	n := c.Count(len(raw) / minSeriesBytes)
	out := &Contents{Block: b, name: name, ends: make([]int64, n)}
	out.clock = clock{start: c.Varint(), step: c.Varint()}
	out.keys = c.keys(n, b.Keys)
	c.frame(out.ends, 0)
	out.names = c.table(n)
	out.samples = c.Rest

	var end int64
	for i, size := range out.ends {
		if size <= 0 || size > int64(len(raw))+unread {
			c.Fail()
		}
		end += size
		out.ends[i] = end
	}
	if c.Failed || end != int64(len(out.samples))+unread || int64(n) != b.Series {
		return nil, corrupt(name, b, "malformed series directory")
	}
	return out, nil
}

// Len returns the number of series.
func (c *Contents) Len() int { return len(c.ends) }

// Size returns the bytes that series i takes: its samples, and an equal share of the rest of the block.
func (c *Contents) Size(i int) int64 {
	return c.ends[i] - c.start(i) + (c.Block.Size-c.ends[len(c.ends)-1])/int64(len(c.ends))
}

// start returns where the pages of series i begin in samples.
func (c *Contents) start(i int) int64 {
	if i == 0 {
		return 0
	}
	return c.ends[i-1]
}

// Is reports whether series i is s, without building its labels.
func (c *Contents) Is(i int, s *rows.Series) (bool, error) {
	if err := c.expandNames(); err != nil {
		return false, err
	}
	return c.Key(i) == s.Key && c.names.is(i, s.Tenant, s.Labels), nil
}

// Series returns series i, which shares no memory with the block.
func (c *Contents) Series(i int) (*rows.Series, error) {
	if err := c.expandNames(); err != nil {
		return nil, err
	}
	var buf [512]byte
	return &rows.Series{Key: c.Key(i), Tenant: string(c.names.tenant(i)), Labels: string(c.names.appendLabels(buf[:0], i))}, nil
}

// Borrower lends out one series at a time, in memory that it uses again.
type Borrower struct {
	series rows.Series
	text   []byte
}

// Borrow is [Contents.Series] without allocating. The result, strings and all, is valid until the next call.
func (b *Borrower) Borrow(c *Contents, i int) (*rows.Series, error) {
	if err := c.expandNames(); err != nil {
		return nil, err
	}
	tenant := c.names.tenant(i)
	b.text = c.names.appendLabels(append(b.text[:0], tenant...), i)
	return b.lend(c.Key(i), len(tenant)), nil
}

// hold lends out a copy of s.
func (b *Borrower) hold(s *rows.Series) {
	b.text = append(append(b.text[:0], s.Tenant...), s.Labels...)
	b.lend(s.Key, len(s.Tenant))
}

func (b *Borrower) lend(key extent.Key, tenantBytes int) *rows.Series {
	b.series = rows.Series{Key: key, Tenant: fields.View(b.text[:tenantBytes]), Labels: fields.View(b.text[tenantBytes:])}
	return &b.series
}

// AllSeries returns every series, in order.
func (c *Contents) AllSeries() ([]rows.Series, error) {
	if err := c.expandNames(); err != nil {
		return nil, err
	}
	all := make([]rows.Series, len(c.ends))
	var tenant string
	var buf []byte
	for i := range all {
		if next := c.names.tenant(i); tenant != string(next) {
			tenant = string(next)
		}
		buf = c.names.appendLabels(buf[:0], i)
		all[i] = rows.Series{Key: c.Key(i), Tenant: tenant, Labels: string(buf)}
	}
	return all, nil
}

// Labels is the labels of a block's series, cut into numbered entries that series share.
type Labels struct{ table *table }

// Labels returns the block's entries.
func (c *Contents) Labels() (Labels, error) { return Labels{&c.names}, c.expandNames() }

// Len returns the number of entries.
func (l Labels) Len() int { return l.table.count - l.tenants() }

// Entry returns encoded labels: usually one, but perhaps none or several. The result refers to the block.
func (l Labels) Entry(n int) string {
	entry := l.table.entries[l.tenants()+n]
	return fields.View(l.table.plain[entry.from:entry.to])
}

// Tenant returns that of series i. The result refers to the block.
func (l Labels) Tenant(i int) string { return fields.View(l.table.tenant(i)) }

// AppendEntriesOf appends the numbers of the entries that make up the labels of series i.
func (l Labels) AppendEntriesOf(entries []int, i int) []int {
	for column := 1; column < len(l.table.columns); column++ {
		entries = append(entries, l.table.columns[column].entryOf(i)-l.tenants())
	}
	return entries
}

// tenants returns how many entries of the table come before those of labels.
func (l Labels) tenants() int {
	if len(l.table.columns) == 0 {
		return 0
	}
	return l.table.columns[0].entries
}

// Expanded reports whether the labels are ready. Making them so costs far more than reading a series.
func (c *Contents) Expanded() bool { return c.expanded.Load() }

func (c *Contents) expandNames() error {
	c.expand.Do(func() {
		if c.expanded.Store(c.names.expand()); c.grown != nil {
			c.grown()
		}
	})
	if !c.Expanded() {
		return corrupt(c.name, c.Block, "malformed labels")
	}
	return nil
}

// Samples replaces into with the rows of series i from minT to maxT, inclusive.
// They are normalized. Only the pages that overlap those times are decoded.
func (c *Contents) Samples(i int, minT, maxT int64, into *rows.Samples) error {
	p := c.pagesFrom(i, minT)
	return p.readRun(minT, maxT, math.MaxInt, into)
}

// memory estimates the bytes that c holds.
func (c *Contents) memory() int64 {
	const fixedBytes, seriesBytes, entryBytes = 1024, 8, 8
	held := c.Block.Size
	if u := c.unheld; u != nil {
		const perSum = 16 // with the marks
		held = u.from + int64(len(c.samples)+perSum*len(u.sums))
	}
	if c.Expanded() {
		held += int64(entryBytes*c.names.count + c.names.text.size)
	}
	return held + int64(fixedBytes+seriesBytes*c.Len()+c.keys.memory())
}
