package backup

import (
	"context"
	"errors"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// A node of 0.7.0 tells of no losses or marks in its outline. A restore that is resumed through it must still end its marks.

// surveyMarks completes such an outline from the gaps that a backup would list, if a restore has not ended.
func (r *restoration) surveyMarks(ctx context.Context) error {
	shards := r.target.Shards
	found := make([][]place.Gap, len(shards))
	var failure sched.FirstError
	err := failure.Each(r.rt, len(shards), slicesAtOnce, func(i int) error {
		needs, err := insist(ctx, r.rt, r.to.Survey, &Holdings{Keys: shards[i], Horizon: r.target.PurgeLine})
		if err != nil {
			return err
		}
		for _, l := range needs.Gaps {
			found[i] = append(found[i], gapOf(l))
		}
		return nil
	})
	if errors.Is(err, ErrForbidden) { // that release lets only a backup's token ask
		return nil
	}
	gaps := slices.Concat(found...)
	if err != nil || !slices.ContainsFunc(gaps, place.Gap.IsPending) {
		return err
	}
	lost := []place.Region{}
	for _, g := range gaps {
		switch {
		case g.IsAcceptedLoss():
			times := extent.Periods{{MinTime: g.MinTime, MaxTime: g.MaxTime}}
			if g.Writes.IsEmpty() {
				times = quorum.Doubted(g.MinTime, g.MaxTime)
			}
			for _, p := range times {
				lost = append(lost, place.Region{Keys: keysOf(g.Writes, g.Keys), Times: p})
			}
		case g.IsMark() && r.manifest.Tenure == 0: // it cannot rank below marks whose backups are unknown, and so makes them again
			r.manifest.Gaps = append(slices.Clip(r.manifest.Gaps), g)
		}
	}
	r.target.Lost, r.target.Restoring = &lost, true
	return nil
}
