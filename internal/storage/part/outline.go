package part

import (
	"io"
	"iter"
	"math"
	"slices"
	"sort"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
)

// sectionBlocks is how many entries of a block table are read at once. They take about 2.5 kB of the file.
const sectionBlocks = 64

// Section sums up some adjacent entries of a part's block table.
type Section struct {
	Keys extent.Range
	// MinTime and MaxTime bound the rows, inclusively.
	MinTime, MaxTime int64
	Blocks           int

	// firstOffset is that of the first block. The entries lie at offset, and have size bytes.
	firstOffset, offset, size int64
	checksum                  uint64
}

// Outline reads a part without holding its block table, which takes 88 bytes a block where an outline takes
// little more than one. Sections of the table are read when they are needed. It is safe for concurrent use.
type Outline struct {
	*outline
	reader Reader // whose footer has only the id, the day and Exact
}

// outline is what is remembered of a footer.
type outline struct {
	identity Footer
	sections []Section
	// only has the blocks of a part with one section, which is not worth a read.
	only []Block
}

// outlineOf sums up a verified footer. The format has one checksum for all of it, so each
// section gets its own here, and its bytes are verified again whenever they are read.
func outlineOf(f *Footer) *outline {
	o := &outline{identity: Footer{Info: Info{ID: f.ID, Day: f.Day}, Exact: f.Exact}}
	if len(f.Blocks) <= sectionBlocks {
		o.only = f.Blocks
	}
	o.sections = make([]Section, 0, (len(f.Blocks)+sectionBlocks-1)/sectionBlocks)
	var entries []byte
	var tableBytes int64
	for blocks := range slices.Chunk(f.Blocks, sectionBlocks) {
		s := Section{
			Keys: KeysOf(blocks), MinTime: math.MaxInt64, MaxTime: math.MinInt64, Blocks: len(blocks),
			firstOffset: blocks[0].Offset, offset: tableBytes,
		}
		for _, b := range blocks {
			s.MinTime, s.MaxTime = min(s.MinTime, b.MinTime), max(s.MaxTime, b.MaxTime)
		}
		entries = appendEntries(entries[:0], blocks, f.Day)
		s.size, s.checksum = int64(len(entries)), xxh3.Hash(entries)
		o.sections, tableBytes = append(o.sections, s), tableBytes+s.size
	}
	for i := range o.sections {
		o.sections[i].offset += f.Size - trailerBytes - tableBytes // the table comes last in the footer
	}
	return o
}

func (o *outline) memory() int64 {
	bytes := int(unsafe.Sizeof(*o)) + len(o.sections)*int(unsafe.Sizeof(Section{}))
	return int64(bytes) + blockList(o.only).memory()
}

// On returns the outline with another handle of its file.
func (o *Outline) On(file io.ReaderAt) *Outline {
	return &Outline{o.outline, Reader{name: o.reader.name, file: file, footer: o.reader.footer, cache: o.reader.cache}}
}

// ExactAs is Footer.ExactAs.
func (o *Outline) ExactAs(listed lineage.PartID) bool { return o.identity.ExactAs(listed) }

// SectionsIn returns the sections whose ranges overlap keys.
func (o *Outline) SectionsIn(keys extent.Range) []Section {
	rest := o.sections[sort.Search(len(o.sections), func(i int) bool { return !o.sections[i].Keys.Last.Less(keys.First) }):]
	return rest[:sort.Search(len(rest), func(i int) bool { return keys.Last.Less(rest[i].Keys.First) })]
}

// Blocks returns those of a section's blocks whose ranges overlap keys. The caller must not change them.
func (o *Outline) Blocks(s Section, keys extent.Range) ([]Block, error) {
	if o.only != nil {
		return blocksIn(o.only, keys), nil
	}
	r := &o.reader
	all, err := cached(r.cache.blocks(), sectionID{r.footer.ID, s.offset, s.checksum}, func() (blockList, error) {
		entries := make([]byte, s.size)
		if err := Reread(r.file, func() error { return r.readSection(s, entries) }); err != nil {
			return nil, err
		}
		blocks := make([]Block, s.Blocks)
		c := cursorAt(entries)
		c.entries(blocks, r.footer.Day, s.Keys.First, s.firstOffset, s.offset) // these very bytes were decoded before
		return blocks, nil
	})
	return blocksIn(all, keys), err
}

// readSection fills entries with the verified bytes of a section.
func (r *Reader) readSection(s Section, entries []byte) error {
	n, err := r.read(entries, s.offset)
	if err == nil && xxh3.Hash(entries[:n]) != s.checksum {
		return corruptFooter(r.name, s.offset, "footer checksum mismatch")
	}
	return err
}

// BlocksIn yields the blocks whose ranges overlap keys, a section at a time. It ends after an error.
func (o *Outline) BlocksIn(keys extent.Range) iter.Seq2[[]Block, error] {
	return func(yield func([]Block, error) bool) {
		for _, s := range o.SectionsIn(keys) {
			if blocks, err := o.Blocks(s, keys); !yield(blocks, err) || err != nil {
				return
			}
		}
	}
}

// Block opens one of the part's blocks, through the cache.
func (o *Outline) Block(b Block) (*Contents, error) { return o.reader.Block(b) }

// Cached is Block for one that the cache has, and otherwise returns nil.
func (o *Outline) Cached(b Block) *Contents {
	value, _ := o.reader.cache.ofBlocks.Get(blockID{o.reader.footer.ID, b.Offset})
	contents, _ := value.(*Contents)
	return contents
}

// Unheld is Reader.Unheld.
func (o *Outline) Unheld(b Block, wait func() (resume func())) (*Contents, error) {
	return o.reader.Unheld(b, wait)
}
