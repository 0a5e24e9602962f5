package store

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/storage/pack"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/sealfile"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// A spot check reads from firstSample parts, and from up to wholeSample if just one of those is damaged.
	firstSample, wholeSample = 32, 512
	// It reads a block of over maxSpotBytes only if the part has no smaller one.
	maxSpotBytes = 1 << 20
)

// CountParts returns the number of listed parts.
func (s *Store) CountParts() (parts int) {
	s.locked(func() {
		for _, d := range s.days {
			parts += len(d.parts)
		}
	})
	return parts
}

// MissingParts counts the intact parts of the index that Open did not find in the bucket with their size.
// It is zero if the bucket was away, and leaves out packs that S3 has not answered for. It may only be called before Begin.
func (s *Store) MissingParts() (missing int) {
	if s.found.unlisted != nil {
		return 0
	}
	isThere, unanswered := s.found.shows(), map[string]bool{}
	for _, o := range s.found.objects {
		if bucket.Unanswered(o) {
			unanswered[o.Name] = true
		}
	}
	for _, p := range s.Parts() {
		if _, id, _ := part.ParseName(p.File); !p.Quarantined && !isThere(p.File, p.Size) && !unanswered[pack.Of(id).Name()] {
			missing++
		}
	}
	return missing
}

// shows returns whether the start's listing has a file of some name and size.
func (f *found) shows() func(name string, size int64) bool {
	present := make(map[disk.Entry]bool, len(f.objects))
	for _, o := range f.objects {
		o.Cold = false
		present[o] = true
	}
	return func(name string, size int64) bool { return present[disk.Entry{Name: name, Size: size}] }
}

// Spots is what a SpotCheck has found.
type Spots struct {
	// Damaged says that several parts are damaged or unreadable.
	Damaged bool
	// Unanswered says that the bucket gave no answer for most, so that there is no telling.
	Unanswered bool
}

// SpotCheck reads the footer and one block of some intact parts, chosen at random. It finds what a
// listing cannot: a bucket whose files have the right sizes and the wrong bytes. Of such damage it records nothing, so that the
// next start finds it too. But a lone object that S3 fails to give stops counting as a copy.
func (s *Store) SpotCheck(ctx context.Context) Spots {
	parts := s.pinParts(func(p *Part) bool { return !p.Quarantined })
	defer s.unpinAll(parts)
	sample, size := slices.Clone(parts), min(len(parts), wholeSample)
	for i := range size {
		j := i + int(s.rt.Uint64()%uint64(len(sample)-i))
		sample[i], sample[j] = sample[j], sample[i]
	}
	var bad, refused, unanswered atomic.Int64
	var lastRefused atomic.Pointer[Part]
	check := func(from, to int) {
		_ = sched.Each(s.rt, to-from, suspectsAtOnce, func(i int) error {
			p := sample[from+i]
			err := s.patiently(ctx, readPause, func() error { return s.readSpot(ctx, p) })
			switch _, isDamage := findingOf(p, err); {
			case bucket.Refused(err):
				refused.Add(1)
				lastRefused.Store(p)
			case isDamage || disk.Unreadable(err):
				bad.Add(1)
			case err != nil:
				unanswered.Add(1)
			}
			return ctx.Err()
		})
	}
	tried := min(size, firstSample)
	if check(0, tried); bad.Load()+refused.Load() == 1 {
		check(tried, size)
		tried = size
	}
	found := Spots{Damaged: bad.Load()+refused.Load() > 1}
	found.Unanswered = !found.Damaged && int(unanswered.Load()) > max(tried/2, 1)
	if p := lastRefused.Load(); p != nil && !found.Damaged {
		// Held shrinks even if the edit cannot be saved yet. The rechecker gives back whatever can be read.
		_, _ = s.record([]finding{{part: p, bad: extent.Ranges{extent.All}, cause: Unreadable}})
	}
	return found
}

func (s *Store) readSpot(ctx context.Context, p *Part) error {
	r, object, err := s.openUncached(ctx, p.file, p.Size)
	if err != nil {
		return err
	}
	defer object.Close()
	live := p.Extent.Keys() // a file may be in use without its bad blocks
	blocks := slices.DeleteFunc(slices.Clone(r.Footer().Blocks), func(b part.Block) bool { return !live.Overlaps(b.Keys) })
	if len(blocks) == 0 {
		return nil
	}
	if smallest := slices.MinFunc(blocks, func(a, b part.Block) int { return cmp.Compare(a.Size, b.Size) }); smallest.Size > maxSpotBytes {
		return r.VerifyBlock(smallest)
	}
	blocks = slices.DeleteFunc(blocks, func(b part.Block) bool { return b.Size > maxSpotBytes })
	block := blocks[s.rt.Uint64()%uint64(len(blocks)):][:1]
	return r.ReadRaw(block, make([]byte, block[0].Size))
}

// BehindSeal reports whether the seal knows of writes on keys that the disk does not. It may only be called before Begin.
func (s *Store) BehindSeal(keys extent.Ranges) (behind bool) {
	s.locked(func() {
		behind = slices.ContainsFunc(s.found.sealDays, func(m sealfile.Day) bool {
			d := s.dayIfAny(m.Day).settle(extent.All)
			unknown := m.Known.Extent.ClipTo(keys).Subtract(d.known.Extent)
			for _, t := range d.tombstones { // the seal is trimmed only some time after a release
				unknown = unknown.Subtract(t.Extent)
			}
			return m.Day >= s.horizon && !unknown.IsEmpty()
		})
	})
	return behind
}

// Unlisted reports whether the store has yet to compare its index with a bucket that was away at the start.
func (s *Store) Unlisted() (unlisted bool) {
	s.locked(func() { unlisted = s.unreconciled != nil || s.state == opened && s.found.unlisted != nil })
	return unlisted
}

// HasLost reports whether damage has taken writes from this node that it has not got back.
func (s *Store) HasLost() bool {
	return len(s.clipped(extent.All, extent.MinDay, extent.MaxDay, (*day).missing)) > 0
}
