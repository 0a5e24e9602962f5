package store

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// A spot check reads from firstSample parts, and from up to wholeSample if one of those is damaged.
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
// It is zero if the bucket was away. It may only be called before Begin.
func (s *Store) MissingParts() (missing int) {
	if s.found.unlisted != nil {
		return 0
	}
	isThere := s.found.shows()
	for _, p := range s.Parts() {
		if !p.Quarantined && !isThere(p.File, p.Size) {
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

// SpotCheck reads the footer and one block of some intact parts, chosen at random, and counts those that are damaged or
// unreadable. It finds what a listing cannot: a bucket whose files have the right sizes and the wrong bytes. It records nothing.
// If the bucket gave no answer for most of them, it has seen too little to tell.
func (s *Store) SpotCheck(ctx context.Context) (damaged int, seen bool) {
	parts := s.pinParts(func(p *Part) bool { return !p.Quarantined })
	defer s.unpinAll(parts)
	sample, bad := slices.Clone(parts), make([]bool, min(len(parts), wholeSample))
	for i := range bad {
		j := i + int(s.rt.Uint64()%uint64(len(sample)-i))
		sample[i], sample[j] = sample[j], sample[i]
	}
	var unanswered atomic.Int64
	check := func(from, to int) {
		_ = sched.Each(s.rt, to-from, suspectsAtOnce, func(i int) error {
			p := sample[from+i]
			err := s.patiently(ctx, readPause, func() error { return s.readSpot(ctx, p) })
			_, isDamage := findingOf(p, err)
			if bad[from+i] = isDamage || disk.Unreadable(err); err != nil && !bad[from+i] {
				unanswered.Add(1)
			}
			return ctx.Err()
		})
	}
	tried := min(len(bad), firstSample)
	if check(0, tried); slices.Contains(bad, true) {
		check(tried, len(bad))
		tried = len(bad)
	}
	damaged = len(slices.DeleteFunc(bad, func(b bool) bool { return !b }))
	seen = damaged > 1 || int(unanswered.Load()) <= max(tried/2, 1)
	s.locked(func() { s.unseen = !seen })
	return damaged, seen
}

func (s *Store) readSpot(ctx context.Context, p *Part) error {
	r, object, err := p.Afresh(ctx)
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
