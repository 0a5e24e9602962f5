package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store/segment"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
)

// ReadBlocks fills buf with the verified bytes of adjacent blocks of an offered
// part. A bad block is recorded as damage.
func (s *Store) ReadBlocks(ctx context.Context, day extent.Day, id lineage.PartID, blocks []part.Block, buf []byte) error {
	return s.readOffered(ctx, fileKey{day, id}, func(p *Part) error {
		_, err := p.readRun(ctx, blocks, buf)
		return err
	})
}

func (p *Part) readRun(ctx context.Context, blocks []part.Block, buf []byte) (*part.Reader, error) {
	r, err := p.readerOfRun(ctx, blocks)
	if err != nil {
		return nil, err
	}
	return r, r.ReadRaw(blocks, buf)
}

// readerOfRun fails unless the part has the blocks. They come from a peer, and were one wrong, a good part would look damaged.
func (p *Part) readerOfRun(ctx context.Context, blocks []part.Block) (*part.Reader, error) {
	r, err := p.Reader(ctx)
	if err == nil && (len(blocks) == 0 || !slices.Equal(blocks, r.Footer().BlocksIn(part.KeysOf(blocks)))) {
		return nil, fmt.Errorf("part %v has no such run of blocks", p.ID)
	}
	return r, err
}

// ReadRange fills buf with some of a block of an offered part. Only who has all of the block can verify it.
func (s *Store) ReadRange(ctx context.Context, day extent.Day, id lineage.PartID, b part.Block, from int64, buf []byte) error {
	return s.readOffered(ctx, fileKey{day, id}, func(p *Part) error {
		r, err := p.readerOfRun(ctx, []part.Block{b})
		if err != nil {
			return err
		}
		return r.ReadRange(b, from, buf)
	})
}

// VerifyBlock checks a block of an offered part, whose ranges did not add up to it. A bad block is recorded as damage.
func (s *Store) VerifyBlock(ctx context.Context, day extent.Day, id lineage.PartID, b part.Block) error {
	return s.readOffered(ctx, fileKey{day, id}, func(p *Part) error {
		r, err := p.readerOfRun(ctx, []part.Block{b})
		if err != nil {
			return err
		}
		return r.VerifyBlock(b)
	})
}

// ReadWhole fills buf with the verified file of an offered part, in one read, and returns its footer.
// Whatever is bad is recorded as damage.
func (s *Store) ReadWhole(ctx context.Context, day extent.Day, id lineage.PartID, buf []byte) (footer *part.Footer, err error) {
	err = s.readOffered(ctx, fileKey{day, id}, func(p *Part) error {
		if int64(len(buf)) != p.Size {
			return fmt.Errorf("part %v has %d bytes, not %d", id, p.Size, len(buf))
		}
		object, err := s.cfg.Bucket.Open(ctx, p.file.name())
		if err != nil {
			return err
		}
		defer object.Close()
		file := s.readerOf(ctx, object, asUsual)
		return part.Reread(file, func() (err error) {
			footer, err = p.readWhole(file, buf)
			return err
		})
	})
	return footer, err
}

func (p *Part) readWhole(file io.ReaderAt, buf []byte) (*part.Footer, error) {
	n, err := file.ReadAt(buf, 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("read part %s: %w", p.file.name(), err)
	}
	r, err := p.store.openObject(p.file, bytes.NewReader(buf[:n]), p.Size)
	if err != nil {
		return nil, err
	}
	return r.Footer(), r.Check(buf)
}

// readOffered runs read while the part is pinned, renews its lease, and reports a failure to Fail.
func (s *Store) readOffered(ctx context.Context, key fileKey, read func(*Part) error) error {
	if !s.isRunning() {
		return ErrClosed
	}
	var p *Part
	s.locked(func() { p = s.pinOffered(key, s.rt.Uptime()) })
	if p == nil {
		return fmt.Errorf("part %v: %w", key.id, ErrGone)
	}
	defer s.unpinAll([]*Part{p})
	err := read(p)
	if err != nil {
		s.Fail(ctx, p, err)
	}
	return err
}

type loggedWrites struct {
	segment.Found
	segment *logSegment
}

func (s *Store) findLogged(day extent.Day, want extent.Extent) (all []loggedWrites) {
	var segments []*logSegment
	s.locked(func() {
		if day >= s.horizon {
			segments = slices.DeleteFunc(slices.Clone(s.segments), func(seg *logSegment) bool { return seg.haste == distrusted })
		}
	})
	for _, seg := range segments {
		for _, found := range seg.Find(day, want) {
			all = append(all, loggedWrites{found, seg})
		}
	}
	return all
}

// LogReadBytes is how much of the log is worth reading at once. Several such reads, and their copies, fit in memory.
func (s *Store) LogReadBytes() int64 {
	const headShare, least, most = 48, 1 << 20, 8 << 20
	return min(max(s.cfg.MaxHeadBytes/headShare, least), most)
}

// ReadWrites returns wanted writes from the log, each cut down to the keys at
// which it is wanted. It stops once their rows take maxBytes, or their series a share of memory.
func (s *Store) ReadWrites(ctx context.Context, day extent.Day, want extent.Extent, maxBytes int64) ([]rows.Write, error) {
	if err := s.awaitReadable(ctx, nil); err != nil {
		return nil, err
	}
	var writes []rows.Write
	const headShare, leastLabelBytes = 32, 2 << 20
	var labels rows.SeriesTally
	var scratch []byte
	var failures error
	for _, found := range s.findLogged(day, want) {
		if err := s.awaitReadable(ctx, []*logSegment{found.segment}); err != nil {
			return nil, err
		}
		for _, w := range found.Writes {
			if len(writes) > 0 && (maxBytes <= 0 || labels.Bytes >= max(s.cfg.MaxHeadBytes/headShare, leastLabelBytes)) {
				return writes, nil
			}
			pace.Yield(ctx)
			batch, err := found.segment.Read(w.Location, &scratch)
			if err != nil {
				failures = errors.Join(failures, err)
				s.distrust(found.segment, err)
				break
			}
			writes = appendWanted(writes, rows.Write{ID: w.ID, Keys: found.Keys, Day: day, Batch: batch}, want)
			maxBytes -= max(batch.Bytes(), 1)
			labels.Add(batch.Series)
		}
	}
	if len(writes) > 0 {
		return writes, nil
	}
	return nil, failures
}

// appendWanted appends a write, cut down to the keys at which it is wanted.
func appendWanted(writes []rows.Write, whole rows.Write, want extent.Extent) []rows.Write {
	for _, keys := range want.Intersect(extent.OfWrite(whole.Keys, whole.ID)).Keys() {
		piece := whole
		if piece.Keys = keys; keys != whole.Keys {
			piece.Batch = clipBatch(whole.Batch.Unpack(), keys).Pack()
		}
		writes = append(writes, piece)
	}
	return writes
}

func clipBatch(b *rows.Batch, keys extent.Range) *rows.Batch {
	clipped := new(rows.Batch)
	for i, series := range b.Series {
		if keys.Contains(series.Key) {
			clipped.Add(series, b.Times[i], b.Values[i], b.Extra(i))
		}
	}
	return clipped
}
