package scan

import (
	"context"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
)

// A page mostly ends within a block of each source. Other scans may sweep those out of
// the block cache before the next page is asked for, so they are put aside for it.

// bookmarkShare of Limits.ScanBytes, by its denominator, is the most that bookmarks take beside that.
const bookmarkShare = 8

// bookmarkID is a part, and the key at which the next page begins.
type bookmarkID struct {
	part lineage.PartID
	next extent.Key
}

type bookmark struct {
	outline *part.Outline
	opened  *openedBlock
}

// leaveBookmarks keeps the open blocks that go on after a page's last key. A part that failed to open at its bookmark gets none.
func (sc *scan) leaveBookmarks(last extent.Key) {
	for _, src := range sc.sources {
		if opened := src.opened.Load(); opened != nil && src.reader != nil && last.Less(opened.contents.Block.Keys.Last) {
			b := opened.contents.Block
			sc.bookmarks.Put(bookmarkID{src.part.ID, last.Next()}, bookmark{src.reader.On(nil), opened}, b.Size+b.Series*openSeriesBytes)
		}
	}
}

// outline opens a source's part, at its bookmark if it has one.
func (sc *scan) outline(ctx context.Context, src *source, sparse bool) (*part.Outline, error) {
	id := bookmarkID{src.part.ID, sc.first}
	if mark, found := sc.bookmarks.Get(id); found {
		sc.bookmarks.Remove(id)
		src.opened.Store(mark.opened)
		return src.part.Resume(ctx, mark.outline, sparse)
	}
	if sparse {
		return src.part.SparseOutline(ctx)
	}
	return src.part.Outline(ctx)
}
