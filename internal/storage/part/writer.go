package part

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// DefaultBlockBytes is the size at which a Writer ends a block. A block runs
// over by its last series, since it may end only between keys.
const DefaultBlockBytes = 64 << 10

var encoders = sync.Pool{New: func() any { return new(blockEncoder) }}

// Writer writes one part, from series and copied blocks in order of key. It
// must not be used after an error.
type Writer struct {
	out        io.Writer
	blockBytes int64
	// yield, if set, lets requests go first.
	yield func()

	// blocks are those written. Their ranges are sorted and disjoint, and
	// Finish widens them to close the gaps.
	blocks  []Block
	size    int64
	tenants []string // of added series
	copied  []string // tenants of copied blocks
	exact   bool

	open *blockEncoder // nil between blocks
	last Borrower      // the open block's last series
}

// NewWriter returns a Writer to out. A blockBytes of 0 means DefaultBlockBytes.
func NewWriter(out io.Writer, blockBytes int64) *Writer {
	return &Writer{out: out, blockBytes: cmp.Or(blockBytes, DefaultBlockBytes)}
}

// Add writes the normalized samples of a series that sorts after all before it.
// It does not keep either argument, and ignores a series with no samples.
func (w *Writer) Add(s *rows.Series, samples *rows.Samples) error {
	if samples.Len() == 0 {
		return nil
	}
	if w.yield != nil {
		w.yield()
	}
	if !slices.IsSorted(samples.Times) {
		return fmt.Errorf("write part: the samples of key %v are out of order", s.Key)
	}
	if w.open != nil && s.Key != w.last.series.Key && w.open.size() >= w.blockBytes {
		if err := w.endBlock(); err != nil {
			return err
		}
	}
	if !w.follows(s.Key) || (w.open != nil && rows.Compare(&w.last.series, s) >= 0) {
		return fmt.Errorf("write part: the series of key %v is out of order", s.Key)
	}
	if w.open == nil {
		w.open = encoders.Get().(*blockEncoder)
	}
	if n := len(w.tenants); n == 0 || w.tenants[n-1] != s.Tenant {
		w.tenants = append(w.tenants, strings.Clone(s.Tenant))
	}
	w.open.add(s, samples)
	w.last.hold(s)
	return nil
}

// Extend is Add, except that s may be the series that was added last. The samples then follow those that it has.
func (w *Writer) Extend(s *rows.Series, samples *rows.Samples) error {
	if samples.Len() == 0 || w.open == nil || !rows.Same(&w.last.series, s) {
		return w.Add(s, samples)
	}
	if samples.Times[0] < w.open.pages.header.last || !slices.IsSorted(samples.Times) {
		return fmt.Errorf("write part: the samples of key %v are out of order", s.Key)
	}
	w.open.extend(samples)
	return nil
}

// AddRows is Extend with the rows from minT to maxT of series i of a block, a run at a time. It overwrites scratch.
func (w *Writer) AddRows(s *rows.Series, c *Contents, i int, minT, maxT int64, scratch *rows.Samples) error {
	for run, err := range c.Runs(i, minT, maxT, scratch) {
		if err == nil {
			err = w.Extend(s, run)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// follows reports whether key lies past every written block.
func (w *Writer) follows(key extent.Key) bool {
	return len(w.blocks) == 0 || w.blocks[len(w.blocks)-1].Keys.Last.Less(key)
}

// endBlock writes the open block, if there is one.
func (w *Writer) endBlock() error {
	encoder := w.open
	if encoder == nil {
		return nil
	}
	w.open = nil
	defer encoders.Put(encoder)
	b, raw := encoder.finish()
	return w.write([]Block{b}, raw)
}

// AddBlocks verifies and copies blocks of another part, whose bytes lie end to
// end in raw. Their ranges must follow everything written before.
func (w *Writer) AddBlocks(blocks []Block, raw []byte) error {
	if Bytes(blocks) != int64(len(raw)) || slices.ContainsFunc(blocks, func(b Block) bool { return b.Size <= 0 }) {
		return fmt.Errorf("write part: got %d bytes for blocks of %d", len(raw), Bytes(blocks))
	}
	if bad := check("being copied", blocks, raw); len(bad) > 0 {
		return bad[0]
	}
	if err := w.endBlock(); err != nil {
		return err
	}
	return w.write(blocks, raw)
}

// AddTenants names the tenants of copied blocks. Finish drops any that lie outside the part.
func (w *Writer) AddTenants(tenants []string) { w.copied = append(w.copied, tenants...) }

// MarkExact promises that the part will be Exact.
func (w *Writer) MarkExact() { w.exact = true }

func (w *Writer) write(blocks []Block, raw []byte) error {
	if err := w.list(blocks); err != nil {
		return err
	}
	_, err := w.out.Write(raw)
	return err
}

// list notes the blocks whose bytes come next in the file.
func (w *Writer) list(blocks []Block) error {
	for _, b := range blocks {
		if !w.follows(b.Keys.First) || b.Keys.Last.Less(b.Keys.First) {
			return fmt.Errorf("write part: the block of keys %v is out of order", b.Keys)
		}
		b.Offset = w.size
		w.blocks = append(w.blocks, b)
		w.size += b.Size
	}
	return nil
}

// endBlocks writes the last block, and has the blocks answer for all of keys.
func (w *Writer) endBlocks(keys extent.Range) error {
	if err := w.endBlock(); err != nil {
		return err
	}
	if len(w.blocks) == 0 {
		// A range with no rows still needs a block, for repair to copy its coverage.
		b, raw := new(blockEncoder).finish()
		b.Keys = keys
		if err := w.write([]Block{b}, raw); err != nil {
			return err
		}
	}
	return tile(w.blocks, keys)
}

// Finish writes the footer and returns it complete. The caller gives ID, Day,
// Keys, Extent, Claim, and the Tenants of any copied blocks.
func (w *Writer) Finish(f Footer) (Footer, error) {
	if err := w.endBlocks(f.Keys); err != nil {
		return Footer{}, err
	}
	f.Blocks, f.Exact = w.blocks, f.Exact || w.exact
	f.total()
	f.Tenants = slices.DeleteFunc(slices.Concat(f.Tenants, w.copied), func(t string) bool { return !rows.TenantRange(t).Overlaps(f.Keys) })
	f.Tenants = slices.Compact(slices.Sorted(slices.Values(append(f.Tenants, w.tenants...))))

	tail, err := encodeFooter(&f)
	if err == nil {
		_, err = w.out.Write(tail)
	}
	f.Size = w.size + int64(len(tail))
	return f, err
}

// tile widens the ranges of blocks until they cover keys with no gap.
func tile(blocks []Block, keys extent.Range) error {
	last := len(blocks) - 1
	if !keys.Covers(extent.Range{First: blocks[0].Keys.First, Last: blocks[last].Keys.Last}) {
		return errors.New("write part: rows lie outside the part's keys " + keys.String())
	}
	blocks[0].Keys.First, blocks[last].Keys.Last = keys.First, keys.Last
	for i := range last {
		blocks[i].Keys.Last = blocks[i+1].Keys.First.Prev()
	}
	return nil
}
