package part

import (
	"io"
	"slices"
	"unsafe"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/sys/lru"
)

// Cache keeps what was recently read of many parts. It is safe for concurrent use, and with a nil one Open keeps nothing.
type Cache struct {
	// A long scan sweeps through ofBlocks, which also has sections. It must not push out the outlines that it needs.
	ofBlocks, ofFooters *values
}

// The keys of a Cache.
type (
	blockID struct {
		part   lineage.PartID
		offset int64
	}
	sectionID struct {
		part     lineage.PartID
		offset   int64
		checksum uint64
	}
	footerID struct {
		name string
		size int64
	}
	outlineID footerID
	unheldID  blockID
)

// NewCache returns a Cache that keeps maxBytes of blocks, and as much of footers and outlines.
func NewCache(maxBytes int64) *Cache {
	return &Cache{lru.New[any, sized](maxBytes), lru.New[any, sized](maxBytes)}
}

// Bytes estimates the memory in use.
func (c *Cache) Bytes() int64 { return c.ofBlocks.Bytes() + c.ofFooters.Bytes() }

// Resize changes the bound on Bytes, half of which is for blocks.
func (c *Cache) Resize(maxBytes int64) {
	c.ofBlocks.Resize(maxBytes / 2)
	c.ofFooters.Resize(maxBytes / 2)
}

func (c *Cache) blocks() *values {
	if c == nil {
		return nil
	}
	return c.ofBlocks
}

// Reader is OpenNamed, but reads the footer only if the cache lacks it. The Reader holds the whole block table.
func (c *Cache) Reader(name string, file io.ReaderAt, size int64) (*Reader, error) {
	footer, err := cached(c.ofFooters, footerID{name, size}, func() (*Footer, error) { return readFooter(name, file, size) })
	if err != nil {
		return nil, err
	}
	return &Reader{name: name, file: file, footer: footer, cache: c}, nil
}

// Outline is Reader for one who has many parts open at once.
func (c *Cache) Outline(name string, file io.ReaderAt, size int64) (*Outline, error) {
	o, err := cached(c.ofFooters, outlineID{name, size}, func() (*outline, error) {
		footer, err := readFooter(name, file, size)
		if err != nil {
			return nil, err
		}
		o := outlineOf(footer)
		c.keepSections(o, footer.Blocks)
		return o, nil
	})
	if err != nil {
		return nil, err
	}
	return &Outline{o, Reader{name: name, file: file, footer: &o.identity, cache: c}}, nil
}

// keepSections saves the first reader of a small part from reading its table twice. A large one would push out too much.
func (c *Cache) keepSections(o *outline, blocks []Block) {
	const fewSections = 16
	if o.only != nil || len(o.sections) > fewSections {
		return
	}
	for _, s := range o.sections {
		keep(c.ofBlocks, sectionID{o.identity.ID, s.offset, s.checksum}, blockList(slices.Clone(blocks[:s.Blocks])))
		blocks = blocks[s.Blocks:]
	}
}

// OpenNamed is Open, and also requires that the file is the part that its name says.
func OpenNamed(name string, file io.ReaderAt, size int64, cache *Cache) (*Reader, error) {
	r, err := Open(name, file, size, cache)
	if err == nil && Name(r.footer.Day, r.footer.ID) != name {
		return nil, &CorruptError{Name: name, Keys: extent.All, Reason: "the footer is that of another part"}
	}
	return r, err
}

func readFooter(name string, file io.ReaderAt, size int64) (*Footer, error) {
	r, err := OpenNamed(name, file, size, nil)
	if err != nil {
		return nil, err
	}
	return r.footer, nil
}

// sized is a value that can estimate its memory.
type sized interface{ memory() int64 }

type blockList []Block

func (l blockList) memory() int64 { return int64(len(l)) * int64(unsafe.Sizeof(Block{})) }

func (f *Footer) memory() int64 {
	// Decoded, the extent and the claim take a few times what they do in the file, which has 29 bytes or more for a block.
	const growth, entryBytes = 3, 29
	rest := f.Size - Bytes(f.Blocks) - entryBytes*int64(len(f.Blocks))
	return blockList(f.Blocks).memory() + textMemory(f.Tenants) + growth*max(rest, 0)
}

func textMemory(texts []string) (bytes int64) {
	for _, text := range texts {
		bytes += int64(unsafe.Sizeof(text)) + int64(len(text))
	}
	return bytes
}

// values is a cache of values of several kinds, each kind with its own type of key.
type values = lru.Cache[any, sized]

// cached returns the value of a key, from load if c lacks it.
func cached[Key comparable, V sized](c *values, key Key, load func() (V, error)) (V, error) {
	if c == nil {
		return load()
	}
	if value, ok := c.Get(key); ok {
		return value.(V), nil
	}
	value, err := load()
	if err == nil {
		keep(c, key, value)
	}
	return value, err
}

func keep(c *values, key any, value sized) {
	const overheadBytes = 200
	c.Put(key, value, value.memory()+overheadBytes)
}
