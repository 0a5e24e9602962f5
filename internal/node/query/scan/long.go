package scan

import (
	"errors"
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
)

// A page has whole series, and what one takes is known only as it is decoded. A scan that meets a series of more than a page
// therefore ends. Its asker makes room and asks again, and a node runs one such scan at a time, on one task.

var (
	// ErrLong asks for the request to be made again, with Long set.
	ErrLong = errors.New("the selection has a long series")
	// ErrTooLong fails a selection in which one series is more than a node may hold.
	ErrTooLong = errors.New("one series has more than the limit")
)

// heldShare of Limits.ScanBytes, by its denominator, is for the large blocks that one task holds whole.
const heldShare = 16

// TooLongError is ErrTooLong, and says where the selection can be cut.
type TooLongError struct {
	_ struct{} `cbor:",toarray"`
	// Limit is in bytes. Key is that of the series, and Middle a time among its rows.
	Limit  int64
	Key    extent.Key
	Middle int64
}

func (e *TooLongError) Error() string { return TooLong(e.Limit).Error() }
func (e *TooLongError) Unwrap() error { return ErrTooLong }

// TooLong returns ErrTooLong for a limit.
func TooLong(bytes int64) error {
	return fmt.Errorf("%w of %s of rows in the time range: narrow it", ErrTooLong, humanize.IBytes(uint64(bytes)))
}

// longBytes is the size from which a series is long.
func (r *Scanner) longBytes() int64 { return r.cfg.ScanBytes / pagesInBudget }

// seriesLimit returns how much of one series the scan may hold.
func (sc *scan) seriesLimit() int64 {
	switch {
	case sc.cuts():
		return rowBytes * sc.pageRows
	case sc.long:
		return sc.cfg.ScanBytes
	}
	return sc.longBytes()
}

// cuts reports whether the asker takes a series in stretches of time, rather than in more than a page.
func (sc *scan) cuts() bool { return sc.sel.Cut && sc.sel.MinTime < sc.sel.MaxTime }

// overLimit returns why a series of more than that ends the scan.
func (sc *scan) overLimit(key extent.Key, some *rows.Samples) error {
	if sc.long || sc.cuts() {
		return &TooLongError{Limit: sc.seriesLimit(), Key: key, Middle: some.Times[some.Len()/2]}
	}
	return ErrLong
}

// holds reports whether a block is read whole. A task has one of each source, and a long series may have hundreds.
func (sc *scan) holds(b part.Block) bool {
	return b.Size <= max(part.UnheldBytes, sc.cfg.ScanBytes/heldShare/int64(len(sc.sources)))
}

// openBlock opens a block of a source. If its samples take further reads, wait is called around those.
func (sc *scan) openBlock(src *source, b part.Block, wait func() (resume func())) (*part.Contents, error) {
	if sc.holds(b) {
		return src.block(b)
	}
	return src.reader.Unheld(b, wait)
}

// openedBlock is a block of a part, by its offset.
type openedBlock struct {
	offset   int64
	contents *part.Contents
}

// block opens a block whole. Consecutive slices mostly need the same one, which the cache may have no room for.
func (src *source) block(b part.Block) (*part.Contents, error) {
	if last := src.opened.Load(); last != nil && last.offset == b.Offset {
		return last.contents, nil
	}
	src.opened.Store(nil) // so that the task holds one block at a time
	contents, err := src.reader.Block(b)
	if err == nil {
		src.opened.Store(&openedBlock{b.Offset, contents})
	}
	return contents, err
}
