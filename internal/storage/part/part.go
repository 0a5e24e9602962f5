// Package part reads and writes parts: immutable column files of one day's
// rows, sorted by key. docs/formats/part.md gives the bytes.
//
// A part is a run of blocks and a footer. Each block is checksummed and
// self-contained, so repair and compaction copy it without decoding it, and
// damage to it costs only its own key range.
package part

import (
	"encoding/binary"
	"fmt"
	"math"
	"sort"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/sys/fields"
)

// Block locates and describes one block of a part.
type Block struct {
	// Keys is the range that the block answers for: the part has no row with
	// such a key in any other block.
	Keys         extent.Range
	Offset, Size int64
	Checksum     uint64
	// MinTime and MaxTime bound the rows, inclusively. With no rows, MinTime > MaxTime.
	MinTime, MaxTime int64
	Rows, Series     int64
}

// During reports whether the block may hold a row from minT to maxT, inclusive.
func (b Block) During(minT, maxT int64) bool {
	return b.Rows > 0 && b.MinTime <= maxT && b.MaxTime >= minT
}

// Bytes returns the total size of blocks.
func Bytes(blocks []Block) (size int64) {
	for i := range blocks {
		size += blocks[i].Size
	}
	return size
}

// KeysOf returns the keys of a run of adjacent blocks, which must not be empty.
func KeysOf(run []Block) extent.Range {
	return extent.Range{First: run[0].Keys.First, Last: run[len(run)-1].Keys.Last}
}

// Info describes a part.
type Info struct {
	ID     lineage.PartID
	Day    extent.Day
	Keys   extent.Range
	Extent extent.Extent
	// MinTime and MaxTime bound the rows, inclusively. With no rows, MinTime > MaxTime.
	MinTime, MaxTime int64
	Rows, Series     int64
	// Size is that of the whole file, in bytes.
	Size int64
}

// Footer is all that a part says about itself.
type Footer struct {
	Info
	// Claim is the claim that made the part.
	Claim lineage.Claim
	// Purges, in a backup's file, are those that may have erased rows of its extent.
	Purges []tenant.Purge
	// Awaits, in a backup's file, numbers the look at the members that must name any further purges. It is 0 if there are none.
	Awaits uint32
	// Exact says that at the keys of its extent the part has no rows but those of the extent's writes. A repair can bring others.
	Exact bool
	// Tenants is sorted, and includes every tenant with a row in the part.
	Tenants []string
	// Blocks is never empty. The blocks lie end to end from offset 0, and
	// their key ranges tile Keys in the same order.
	Blocks []Block
}

// ExactAs reports whether the file is Exact as a part that the index lists. A file that is listed again
// under another id may stand for only some of its writes.
func (f *Footer) ExactAs(listed lineage.PartID) bool { return f.Exact && f.ID == listed }

// BlocksIn returns the blocks whose ranges overlap keys, as a slice of f.Blocks.
func (f *Footer) BlocksIn(keys extent.Range) []Block { return blocksIn(f.Blocks, keys) }

func blocksIn(blocks []Block, keys extent.Range) []Block {
	rest := blocks[sort.Search(len(blocks), func(i int) bool { return !blocks[i].Keys.Last.Less(keys.First) }):]
	n := sort.Search(len(rest), func(i int) bool { return keys.Last.Less(rest[i].Keys.First) })
	return rest[:n:n]
}

// MostlyIn reports whether the blocks that overlap keys are so much of the part that dropping the rest would not pay.
func (f *Footer) MostlyIn(keys extent.Ranges) bool {
	const deadShare = 8
	var dead int64
	for _, b := range f.Blocks {
		if !keys.Overlaps(b.Keys) {
			dead += b.Size
		}
	}
	return dead*deadShare < Bytes(f.Blocks)
}

// total derives the part's row counts and time bounds from its blocks.
func (f *Footer) total() {
	f.MinTime, f.MaxTime, f.Rows, f.Series = math.MaxInt64, math.MinInt64, 0, 0
	for _, b := range f.Blocks {
		f.MinTime, f.MaxTime = min(f.MinTime, b.MinTime), max(f.MaxTime, b.MaxTime)
		f.Rows += b.Rows
		f.Series += b.Series
	}
}

// Suffix ends the name of every part.
const Suffix = ".part"

// Name returns a part's name in the bucket, such as 2027-01-05_00c0ffee00c0ffee.part.
func Name(day extent.Day, id lineage.PartID) string {
	return time.UnixMilli(day.Start()).UTC().Format(time.DateOnly) + "_" + id.String() + Suffix
}

// ParseName is the inverse of Name. It reports false for any other string.
func ParseName(name string) (extent.Day, lineage.PartID, bool) {
	date, hex, _ := strings.Cut(strings.TrimSuffix(name, Suffix), "_")
	start, err := time.Parse(time.DateOnly, date)
	if err != nil {
		return 0, 0, false
	}
	day := extent.DayOf(start.UnixMilli())
	id, err := lineage.ParsePartID(hex)
	return day, id, err == nil && name == Name(day, id)
}

// CorruptError reports damage to stored bytes, as opposed to a passing I/O error.
type CorruptError struct {
	Name string
	// Keys is the range that cannot be read: a block's, or extent.All for a bad footer.
	Keys   extent.Range
	Offset int64
	Reason string
}

func (e *CorruptError) Error() string {
	return fmt.Sprintf("part %s is damaged at byte %d (keys %v): %s", e.Name, e.Offset, e.Keys, e.Reason)
}

func corrupt(name string, b Block, reason string) *CorruptError {
	return &CorruptError{Name: name, Keys: b.Keys, Offset: b.Offset, Reason: reason}
}

// cursor reads the structures of a part. Each has its method beside its encoder.
type cursor struct{ fields.Cursor }

func cursorAt(b []byte) cursor { return cursor{fields.Cursor{Rest: b}} }

func (c *cursor) key() extent.Key { return extent.Key{Hi: c.Uint64(), Lo: c.Uint64()} }

func appendKey(dst []byte, k extent.Key) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(dst, k.Hi), k.Lo)
}
