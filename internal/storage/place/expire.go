package place

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Policy says which backups stay. One that either rule keeps is kept, and so is the newest whole one.
type Policy struct {
	// Keep is a number of whole backups. Any others that began after the oldest of them stay too.
	Keep int
	// Within is an age.
	Within time.Duration
	DryRun bool
}

// Expired is what an expiry has deleted, or would.
type Expired struct {
	Backups []ID  `json:"expired"`
	Kept    int   `json:"kept"`
	Bytes   int64 `json:"bytes_freed"`
	DryRun  bool  `json:"dry_run"`
}

// Expire deletes old backups, and the files that no other uses. It also finishes an expiry that was interrupted.
func (p Place) Expire(ctx context.Context, policy Policy) (Expired, error) {
	l, err := p.list(ctx)
	if err != nil {
		return Expired{}, err
	}
	all, err := p.describe(ctx, l, l.backups)
	if err != nil {
		return Expired{}, err
	} else if len(l.backups) == 0 {
		return Expired{}, errEmpty
	}
	first := policy.firstKept(all.Backups, p.Runtime.Now())
	report := Expired{Backups: l.backups[:first], Kept: len(l.backups) - first, DryRun: policy.DryRun}
	switch {
	case first == 0:
	case policy.DryRun:
		l.floor, l.backups = l.backups[first], l.backups[first:]
	default:
		// A backup that does not see this floor has written its manifest before the listing that follows.
		if err := p.put(ctx, string(l.backups[first])+floorSuffix, nil); err != nil {
			return Expired{}, err
		}
		if l, err = p.list(ctx); err != nil {
			return Expired{}, err
		}
	}
	unused, err := p.unused(ctx, l)
	if err != nil {
		return Expired{}, err
	}
	for _, name := range unused {
		report.Bytes += l.sizes[name]
	}
	if policy.DryRun {
		return report, nil
	}
	var failure sched.FirstError
	err = failure.Each(p.Runtime, len(unused), filesAtOnce, func(i int) error { return p.Bucket.Delete(ctx, unused[i]) })
	if err == nil && !slices.ContainsFunc(l.backups, func(id ID) bool { return !l.finished(id) }) {
		err = p.Bucket.DropUploads()
	}
	return report, err
}

// firstKept returns the index of the oldest backup that stays.
func (policy Policy) firstKept(all []Summary, now time.Time) (first int) {
	left := max(policy.Keep, 1)
	for i, s := range slices.Backward(all) {
		if s.State == Whole && left > 0 {
			first, left = i, left-1
		}
	}
	for first > 0 && policy.Within > 0 && now.Sub(all[first-1].Began) < policy.Within {
		first--
	}
	return first
}

// unused returns the names of all that was written before the floor, and that no backup since lists.
func (p Place) unused(ctx context.Context, l *listing) (names []string, err error) {
	files, err := p.filesOf(ctx, l, l.backups)
	used := make(map[string]bool, len(files))
	for _, f := range files {
		used[f.Name] = true
	}
	for _, name := range l.names {
		rows := strings.TrimSuffix(name, damagedSuffix)
		writer, _, ours := parseRowsName(rows)
		for _, suffix := range []string{manifestSuffix, begunSuffix, floorSuffix} {
			if id, ok := idIn(name, suffix); ok {
				writer, ours = id, true
			}
		}
		if ours && writer < l.floor && !used[rows] {
			names = append(names, name)
		}
	}
	return names, err
}
