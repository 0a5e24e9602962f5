package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store/segment"
)

// leaseTime is how long after an offer, or its last read, a part outlives a merge.
const leaseTime = 30 * time.Second

// Offer is how this node can supply a want.
type Offer struct {
	Parts []OfferedPart
	// Chain leads from the roots to the parts, and Times bounds their writes.
	Chain []lineage.Claim
	Times extent.Times
	// Logged is the wanted writes that ReadWrites can return, and LoggedRows their rows.
	Logged     extent.Extent
	LoggedRows int64
	// Unflushed is wanted and held, but in no part yet.
	Unflushed extent.Extent
}

// OfferedPart is a live part and those of its blocks that a want needs.
type OfferedPart struct {
	Info    part.Info
	Tenants []string
	Blocks  part.Blocks
}

// Offer covers as much of want as it can with blocks of at most maxBytes in
// all, though at least one, and leases their parts. It never flushes.
func (s *Store) Offer(ctx context.Context, day extent.Day, want extent.Extent, maxBytes int64) (Offer, error) {
	if !s.isRunning() {
		return Offer{}, ErrClosed
	}
	for {
		offer, parts, picks := s.cover(day, want)
		failed, err := s.listBlocks(ctx, &offer, parts, picks, maxBytes)
		if err != nil {
			s.Fail(ctx, failed, err)
		}
		s.unpinAll(parts)
		if err != nil && s.allLive(failed) && len(offer.Parts) == 0 {
			return Offer{}, err
		} else if err != nil && len(offer.Parts) == 0 {
			continue // the part has left the index, so the next cover goes around it
		}
		var logged []extent.Extent
		for _, found := range s.findLogged(day, want) {
			logged = append(logged, found.Extent())
			for _, w := range found.Writes {
				offer.LoggedRows += w.Rows
			}
		}
		offer.Logged = extent.UnionAll(logged...).Intersect(want)
		return offer, nil
	}
}

// cover picks and pins parts for want.
func (s *Store) cover(day extent.Day, want extent.Extent) (offer Offer, parts []*Part, picks []lineage.Pick) {
	s.mu.Lock()
	defer s.mu.Unlock()
	d := s.dayIfAny(day).settle(extent.All)
	var live []lineage.Piece
	for _, p := range d.parts {
		if p.Extent.Overlaps(want) {
			live = append(live, lineage.Piece{Part: p.ID, Extent: p.Extent, Bytes: p.Size})
		}
	}
	if len(live) > 0 {
		answers, chain := lineage.AnswerWants(s.claims(d), live, []lineage.Want{{Extent: want}})
		picks, offer.Chain = answers[0].Picks, chain
	}
	for _, pick := range picks {
		f := s.fileByLiveID(fileKey{day, pick.Part})
		s.pin(f)
		parts = append(parts, f.part)
	}
	offer.Times = d.known.Times.Only(extentOf(parts).IDs())
	offer.Unflushed = want.Intersect(d.held).Subtract(d.inParts)
	return offer, parts, picks
}

func (s *Store) fileByLiveID(key fileKey) *file {
	if f := s.aliases[key]; f != nil {
		return f
	}
	return s.files[key]
}

// listBlocks adds the picked blocks to offer until room bytes are used. It stops at a part that it cannot open.
func (s *Store) listBlocks(ctx context.Context, offer *Offer, parts []*Part, picks []lineage.Pick, room int64) (failed *Part, err error) {
	for i, p := range parts {
		r, err := p.Reader(ctx)
		if err != nil {
			return p, err
		}
		var blocks []part.Block
		full := false
		for _, keys := range picks[i].Keys {
			for _, b := range r.Footer().BlocksIn(keys) {
				if len(blocks) > 0 && blocks[len(blocks)-1].Offset == b.Offset {
					continue
				}
				if full = full || b.Size > room && len(blocks)+len(offer.Parts) > 0; !full {
					blocks, room = append(blocks, b), room-b.Size
				}
			}
		}
		if len(blocks) > 0 {
			offer.Parts = append(offer.Parts, OfferedPart{Info: p.Info, Tenants: r.Footer().Tenants, Blocks: blocks})
			s.locked(func() { p.file.lease(p, s.rt.Uptime()) })
		}
		if full {
			break
		}
	}
	return nil, nil
}

func (f *file) lease(p *Part, now time.Duration) { f.leased, f.offered = now+leaseTime, p }

// ReadBlocks fills buf with the verified bytes of adjacent blocks of an offered
// part. A bad block is recorded as damage.
func (s *Store) ReadBlocks(ctx context.Context, day extent.Day, id lineage.PartID, blocks []part.Block, buf []byte) error {
	if !s.isRunning() {
		return ErrClosed
	}
	var p *Part
	s.locked(func() {
		f := s.fileByLiveID(fileKey{day, id})
		if f == nil {
			return
		}
		if p = f.part; p == nil {
			p = f.offered
		}
		if p != nil {
			s.pin(f)
			f.lease(p, s.rt.Uptime())
		}
	})
	if p == nil {
		return fmt.Errorf("part %v: %w", id, ErrGone)
	}
	defer s.unpinAll([]*Part{p})
	r, err := p.Reader(ctx)
	if err == nil {
		// The blocks come from a peer. Were one wrong, a good part would look damaged.
		if len(blocks) == 0 || !slices.Equal(blocks, r.Footer().BlocksIn(part.KeysOf(blocks))) || part.Bytes(blocks) > int64(len(buf)) {
			return fmt.Errorf("part %v has no such run of blocks, or it does not fit in %d bytes", id, len(buf))
		}
		err = r.ReadRaw(blocks, buf)
	}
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

// ReadWrites returns wanted writes from the log, each cut down to the keys at
// which it is wanted. It stops once it has read maxRows rows.
func (s *Store) ReadWrites(ctx context.Context, day extent.Day, want extent.Extent, maxRows int64) ([]rows.Write, error) {
	err := s.await(ctx, func() (done bool) {
		s.locked(func() { done = !s.replaying })
		return done
	})
	if err != nil {
		return nil, err
	}
	var writes []rows.Write
	var scratch []byte
	var failures error
	for _, found := range s.findLogged(day, want) {
		for _, w := range found.Writes {
			if len(writes) > 0 && maxRows <= 0 {
				return writes, nil
			}
			batch, err := found.segment.Read(w.Place, &scratch)
			if err != nil {
				failures = errors.Join(failures, err)
				s.distrust(found.segment, err)
				break
			}
			for _, keys := range want.Intersect(extent.OfWrite(found.Keys, w.ID)).Keys() {
				write := rows.Write{ID: w.ID, Keys: keys, Day: day, Batch: batch}
				if keys != found.Keys {
					write.Batch = clipBatch(batch.Unpack(), keys).Pack()
				}
				writes = append(writes, write)
			}
			maxRows -= max(w.Rows, 1)
		}
	}
	if len(writes) > 0 {
		return writes, nil
	}
	return nil, failures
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
