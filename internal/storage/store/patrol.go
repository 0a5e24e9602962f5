package store

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// The continuous scrub goes once round the ids of files in each ScrubInterval, like the hand of a clock.
// Ids are random, so its reads are spread evenly, and each file is read at the same point of every turn,
// however others come and go. Its position is one number, which the index keeps.
const (
	// A turn has scrubSteps steps, each of which covers stepIDs ids.
	scrubSteps = 1 << 8
	stepIDs    = 1 << 56
	// saveStepsEvery is the least time between two edits that only save the position.
	saveStepsEvery = time.Minute

	// Every part is opened firstOpening after a start, and then every openingEvery.
	firstOpening = 5 * time.Second
	openingEvery = 10 * time.Minute
)

// runScrubber scrubs without end, from where the last start left off.
func (s *Store) runScrubber(ctx context.Context) {
	ctx = s.cfg.Budget.For(ctx, pace.Scrub)
	for ctx.Err() == nil {
		if err := s.scrubTurn(ctx); err != nil && ctx.Err() == nil {
			s.cfg.Log.Warn("a scrub could not check everything", "err", err)
		}
	}
}

// scrubTurn scrubs from the position to the end of the turn. If it is held up, it catches up as fast as it is let.
func (s *Store) scrubTurn(ctx context.Context) error {
	var first uint64
	s.locked(func() { first = s.scrubStep })
	began, saved := s.rt.Uptime(), s.rt.Uptime()
	reach := func(id uint64) bool {
		share := float64(id-first*stepIDs) / math.MaxUint64
		wait := began + time.Duration(share*float64(s.cfg.ScrubInterval)) - s.rt.Uptime()
		return sched.Sleep(ctx, s.rt, max(wait, 0))
	}
	var missed []*file
	for step := first; step < scrubSteps; step++ {
		for _, f := range s.filesOfStep(step) {
			if !reach(uint64(f.id)) {
				return ctx.Err()
			}
			if _, _, err := s.verifyFile(ctx, f); err != nil {
				missed = append(missed, f)
			}
		}
		if !reach(step*stepIDs + (stepIDs - 1)) {
			return ctx.Err()
		}
		if step+1 < scrubSteps {
			s.locked(func() { s.scrubStep = step + 1 })
		}
		if s.rt.Uptime() >= saved+saveStepsEvery {
			saved = s.rt.Uptime()
			_ = s.saveScrub(false) // a crash then repeats some steps
		}
	}
	return s.endTurn(ctx, missed)
}

// filesOfStep returns the listed files whose ids lie in a step, by id.
func (s *Store) filesOfStep(step uint64) []*file {
	files := s.listedFiles(func(id lineage.PartID) bool { return uint64(id)/stepIDs == step })
	slices.SortStableFunc(files, func(a, b *file) int { return cmp.Compare(a.id, b.id) })
	return files
}

// listedFiles pins nothing, so that slow work keeps no merged part from being deleted.
func (s *Store) listedFiles(keep func(lineage.PartID) bool) (files []*file) {
	for p := range s.listedParts() {
		if keep(p.file.id) {
			files = append(files, p.file)
		}
	}
	return files
}

// endTurn tries again the files that met a passing error, and checks all that is not a part.
func (s *Store) endTurn(ctx context.Context, missed []*file) error {
	var failure error
	for _, f := range missed {
		_, _, err := s.verifyFile(ctx, f)
		failure = cmp.Or(failure, err)
	}
	if err := s.scrubbing.Acquire(ctx); err != nil {
		return err
	}
	defer s.scrubbing.Release()
	report, err := s.checkBucket(ctx, nil)
	err = errors.Join(failure, err, s.scrubRecords(ctx, &report))
	if ctx.Err() != nil {
		return err
	}
	s.locked(func() { s.scrubStep = 0 })
	return errors.Join(err, s.saveScrub(err == nil))
}

// runOpener finds the parts that cannot even be opened, long before the scrub comes round. It reads none.
func (s *Store) runOpener(ctx context.Context) {
	for pause := firstOpening; sched.Sleep(ctx, s.rt, pause); pause = sched.Jitter(s.rt, openingEvery) {
		for _, f := range s.listedFiles(func(lineage.PartID) bool { return true }) {
			if ctx.Err() != nil {
				return
			}
			if object, err := s.cfg.Bucket.Open(ctx, f.name()); err == nil {
				_ = object.Close() // not even read
			} else {
				s.suspect(f)
			}
		}
	}
}
