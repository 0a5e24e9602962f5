package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// choose returns the backup to restore. Only a restore that names none can end one of several histories, whose marks make
// each later backup partial. So if that is why the newest is refused, it resumes the one that the cluster awaits, and passes over the newest.
func choose(ctx context.Context, from place.Place, to Cluster, named string) (_ place.Summary, _ *place.Manifest, passedOver place.ID, _ error) {
	newest, manifest, refusal := from.Choose(ctx, named)
	if refusal == nil || named != "" || !slices.ContainsFunc(newest.Gaps, place.Gap.IsPending) {
		return newest, manifest, "", refusal
	}
	target, err := firstOutline(ctx, to)
	if err != nil {
		return newest, nil, "", err
	}
	if id, several := strings.CutSuffix(target.Awaits, andOthers); several && target.Cluster.String() == newest.Cluster {
		if summary, manifest, err := from.Choose(ctx, id); err == nil {
			return summary, manifest, newest.ID, nil
		}
	}
	return newest, nil, "", refusal
}

// leftIn says that a later backup has writes which the cluster does not know, if that is so.
func (r *restoration) leftIn(ctx context.Context, later place.ID) (string, error) {
	_, manifest, err := r.from.Choose(ctx, string(later))
	if err != nil {
		return "", err
	}
	if behind, err := isBehind(ctx, r.rt, r.to, r.target, manifest.Files); err != nil || !behind {
		return "", err
	}
	return fmt.Sprintf("an interrupted restore was resumed, and the later backup %s has more rows; restore it with --backup", later), nil
}

// surveyMarks completes the outline of a node of 0.7.0, which tells of no losses or marks, if a restore has not ended.
// It goes by the gaps that a backup would list.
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
