package part

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math"

	"github.com/fxamacker/cbor/v2"
	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/sys/fields"
)

// A part ends with a trailer: the footer's size (4 bytes), the version (4), the
// magic (8), and a checksum of the footer and those three fields (8).
const (
	magic         = "STEMPART"
	version       = 1
	trailerBytes  = 24
	checksumBytes = 8
)

// ErrVersion means that intact bytes were written by a later release. It is not damage.
var ErrVersion = errors.New("format is newer than this release")

// provenance is the footer's CBOR record.
type provenance struct {
	_      struct{} `cbor:",toarray"`
	Extent extent.Extent
	Claim  storedClaim
}

// storedClaim has more of the footer among the claim's keys, where a reader that does not know them passes over them.
type storedClaim struct {
	lineage.Claim
	Purges []tenant.Purge `cbor:"7,keyasint,omitempty"`
	Awaits uint32         `cbor:"8,keyasint,omitempty"`
	Exact  bool           `cbor:"9,keyasint,omitempty"`
}

// encodeFooter encodes the footer and the trailer.
func encodeFooter(f *Footer) ([]byte, error) {
	record, err := cbor.Marshal(provenance{Extent: f.Extent, Claim: storedClaim{f.Claim, f.Purges, f.Awaits, f.Exact}})
	if err != nil {
		return nil, err
	}
	dst := binary.LittleEndian.AppendUint64(nil, uint64(f.ID))
	dst = fields.AppendSized(binary.AppendVarint(dst, int64(f.Day)), record)
	dst = fields.AppendCount(dst, len(f.Tenants))
	for _, tenant := range f.Tenants {
		dst = fields.AppendSized(dst, tenant)
	}
	dst = fields.AppendCount(appendKey(dst, f.Keys.First), len(f.Blocks))
	dst = appendEntries(dst, f.Blocks, f.Day)
	if len(dst) > math.MaxUint32 {
		return nil, fmt.Errorf("a footer of %d bytes is over the format's limit of 4 GiB", len(dst))
	}
	dst = binary.LittleEndian.AppendUint32(dst, uint32(len(dst)))
	dst = append(binary.LittleEndian.AppendUint32(dst, version), magic...)
	return binary.LittleEndian.AppendUint64(dst, xxh3.Hash(dst)), nil
}

// appendEntries appends entries of the block table.
func appendEntries(dst []byte, blocks []Block, day extent.Day) []byte {
	for _, b := range blocks {
		dst = binary.LittleEndian.AppendUint64(appendKey(dst, b.Keys.Last), b.Checksum)
		for _, n := range [...]int64{b.Size, b.Rows, b.Series, b.MinTime - day.Start(), b.MaxTime - b.MinTime} {
			dst = binary.AppendVarint(dst, n)
		}
	}
	return dst
}

// tailBytes returns the size of the footer and trailer, given bytes that end with the trailer.
func tailBytes(tail []byte) (int64, bool) {
	if len(tail) < trailerBytes {
		return 0, false
	}
	trailer := tail[len(tail)-trailerBytes:]
	return int64(binary.LittleEndian.Uint32(trailer)) + trailerBytes, string(trailer[8:16]) == magic
}

// decodeFooter decodes exactly the footer and trailer of a file of size bytes.
func decodeFooter(name string, tail []byte, size int64) (*Footer, error) {
	f, err := decodeFooterWithin(name, tail, size)
	if err == nil && f.Size != size {
		return nil, corruptFooter(name, size-int64(len(tail)), "malformed block table")
	}
	return f, err
}

// decodeFooterWithin is decodeFooter for a part of at most size bytes.
func decodeFooterWithin(name string, tail []byte, size int64) (*Footer, error) {
	f, encoded, err := decodeTable(name, tail, size)
	if err != nil {
		return nil, err
	}
	var record provenance
	if err := cbor.Unmarshal(encoded, &record); err != nil {
		return nil, corruptFooter(name, size-int64(len(tail)), "malformed claim: "+err.Error())
	}
	f.Extent, f.Claim, f.Purges, f.Awaits = record.Extent, record.Claim.Claim, record.Claim.Purges, record.Claim.Awaits
	f.Exact = record.Claim.Exact
	return f, nil
}

// BlocksOf returns what the footer of a whole file says of its blocks and tenants. It verifies the footer, and not the blocks.
func BlocksOf(day extent.Day, id lineage.PartID, file []byte) (Blocks, []string, error) {
	const name = "being copied"
	size := int64(len(file))
	n, ok := tailBytes(file)
	if !ok || n > size {
		return nil, nil, corruptFooter(name, max(size-trailerBytes, 0), "no part trailer")
	}
	f, _, err := decodeTable(name, file[size-n:], size)
	if err != nil {
		return nil, nil, err
	} else if f.Day != day || f.ID != id || f.Size != size {
		return nil, nil, corruptFooter(name, size-n, "the footer is that of another part")
	}
	return f.Blocks, f.Tenants, nil
}

// decodeTable is decodeFooterWithin, but leaves the provenance encoded.
func decodeTable(name string, tail []byte, size int64) (f *Footer, provenance []byte, err error) {
	start, summed := size-int64(len(tail)), len(tail)-checksumBytes
	if xxh3.Hash(tail[:summed]) != binary.LittleEndian.Uint64(tail[summed:]) {
		return nil, nil, corruptFooter(name, start, "footer checksum mismatch")
	}
	if v := binary.LittleEndian.Uint32(tail[len(tail)-trailerBytes+4:]); v != version {
		return nil, nil, fmt.Errorf("part %s has version %d: %w", name, v, ErrVersion)
	}
	c := cursorAt(tail[:len(tail)-trailerBytes])
	f = &Footer{Info: Info{ID: lineage.PartID(c.Uint64()), Day: extent.Day(c.Varint())}}
	provenance = c.Sized()
	for range c.Items() {
		f.Tenants = append(f.Tenants, string(c.Sized()))
	}
	if c.blocks(f, start); !c.Done() {
		return nil, nil, corruptFooter(name, start, "malformed block table")
	}
	f.Size = Bytes(f.Blocks) + int64(len(tail))
	f.total()
	return f, provenance, nil
}

// blocks reads the block table, and fails unless the blocks fit in size bytes and tile a key range.
func (c *cursor) blocks(f *Footer, size int64) {
	const minEntryBytes = 29
	f.Keys.First = c.key()
	f.Blocks = make([]Block, c.Count(len(c.Rest)/minEntryBytes))
	if c.entries(f.Blocks, f.Day, f.Keys.First, 0, size); len(f.Blocks) == 0 {
		c.Fail()
		return
	}
	f.Keys = KeysOf(f.Blocks)
}

// entries fills blocks, of which the first begins at a key and an offset. It fails unless all lie before end.
func (c *cursor) entries(blocks []Block, day extent.Day, first extent.Key, offset, end int64) {
	for i := range blocks {
		b := Block{Keys: extent.Range{First: first, Last: c.key()}, Offset: offset, Checksum: c.Uint64()}
		b.Size, b.Rows, b.Series, b.MinTime = c.Varint(), c.Varint(), c.Varint(), day.Start()+c.Varint()
		b.MaxTime = b.MinTime + c.Varint()
		wrapped := i > 0 && blocks[i-1].Keys.Last == extent.All.Last
		if wrapped || b.Keys.Last.Less(first) || b.Size <= 0 || b.Size > end-offset || b.Series < 0 || b.Rows < b.Series {
			c.Fail()
			return
		}
		blocks[i], first, offset = b, b.Keys.Last.Next(), offset+b.Size
	}
}

func corruptFooter(name string, offset int64, reason string) *CorruptError {
	return corrupt(name, Block{Keys: extent.All, Offset: offset}, reason)
}

// Find yields the offset and footer of each part in data whose footer is intact. It reads no block.
func Find(data []byte) iter.Seq2[int64, *Footer] {
	return func(yield func(int64, *Footer) bool) {
		for from := 0; ; {
			i := bytes.Index(data[from:], []byte(magic))
			if from += i + len(magic); i < 0 || from+checksumBytes > len(data) {
				return
			}
			upToEnd := data[:from+checksumBytes]
			if f, ok := footerAtEnd(upToEnd); ok && !yield(int64(len(upToEnd))-f.Size, f) {
				return
			}
		}
	}
}

// footerAtEnd decodes the footer with which data ends, without being told where its part begins.
func footerAtEnd(data []byte) (*Footer, bool) {
	n, ok := tailBytes(data)
	if !ok || n > int64(len(data)) {
		return nil, false
	}
	f, err := decodeFooterWithin("", data[int64(len(data))-n:], int64(len(data)))
	return f, err == nil
}
