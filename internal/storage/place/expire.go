package place

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// clockSlack is how far a backup may seem to lie in the future before a clock is taken to be wrong.
const clockSlack = time.Hour

// Policy says which backups stay. One that either rule keeps is kept, and so is the newest whole one.
type Policy struct {
	// Keep is a number of whole backups. Any others that began after the oldest of them stay too, and all do until there are so many.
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
	// Withheld says why it has kept more than it was asked to.
	Withheld []string `json:"withheld,omitempty"`
}

// Expire deletes old backups, and the files that it has shown no other to use. It also finishes an expiry that was interrupted.
func (p Place) Expire(ctx context.Context, policy Policy) (Expired, error) {
	l, err := p.list(ctx)
	if err != nil {
		return Expired{}, err
	}
	all, err := p.describeAll(ctx, l)
	if err != nil {
		return Expired{}, err
	} else if len(l.backups) == 0 {
		return Expired{}, errEmpty
	}
	first, withheld := policy.firstKept(all.Backups, p.Runtime.Now())
	first, needed, err := p.firstNeeded(ctx, l, first)
	if err != nil {
		return Expired{}, err
	}
	report := Expired{Backups: l.backups[:first], Kept: len(l.backups) - first, DryRun: policy.DryRun, Withheld: append(withheld, needed...)}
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
	files, unread, err := p.filesOf(ctx, l, l.backups)
	if err != nil {
		return Expired{}, err
	}
	for _, id := range slices.Sorted(maps.Keys(unread)) {
		report.Withheld = append(report.Withheld, fmt.Sprintf("no rows were deleted, since a backup that stays may need any of them: %v", unread[id]))
	}
	unused, withheld, err := p.lessLastCopies(ctx, l, l.unused(files, len(unread) == 0))
	if err != nil {
		return Expired{}, err
	}
	report.Withheld = append(report.Withheld, withheld...)
	for _, name := range unused {
		report.Bytes += l.sizes[name]
	}
	if policy.DryRun {
		return report, nil
	}
	return report, p.remove(ctx, unused)
}

// remove deletes some files, and then any that a killed command left half written.
func (p Place) remove(ctx context.Context, names []string) error {
	var failure sched.FirstError
	if err := failure.Each(p.Runtime, len(names), filesAtOnce, func(i int) error { return p.Bucket.Delete(ctx, names[i]) }); err != nil {
		return err
	}
	l, err := p.list(ctx) // a backup may have begun meanwhile
	if err != nil || slices.ContainsFunc(l.backups, func(id ID) bool { return !l.finished(id) }) {
		return err
	}
	return p.Bucket.DropUploads()
}

// firstKept returns the index of the oldest backup that stays, and says why if damage or a clock has made that an older one.
func (policy Policy) firstKept(all []Summary, now time.Time) (first int, withheld []string) {
	byCount := func(states ...State) int {
		left := max(policy.Keep, 1)
		for i, s := range slices.Backward(all) {
			if slices.Contains(states, s.State) {
				if left--; left == 0 {
					return i
				}
			}
		}
		return 0
	}
	// This machine's clock may be fast. The newest backup's time is the cluster's, and has passed.
	newest := all[len(all)-1].Began
	for _, s := range all {
		if s.Cluster != "" { // it has a manifest
			newest = s.Began
		}
	}
	dates := datesOf(all, slices.MaxFunc([]time.Time{now, newest}, time.Time.Compare).Add(clockSlack), newest)
	byAge := func(at time.Time) int {
		if i := slices.IndexFunc(dates, func(date time.Time) bool { return at.Sub(date) < policy.Within }); i >= 0 && policy.Within > 0 {
			return i
		}
		return len(all)
	}
	whole, young := byCount(Whole), min(byAge(now), byAge(newest))
	first = min(whole, young)
	if more := min(byCount(Whole, Damaged), young) - first; more > 0 {
		withheld = append(withheld, fmt.Sprintf("damaged backups do not count, so older ones stay in their place (%d); see `stemma backup verify`", more))
	}
	if apart := now.Sub(newest); first < min(whole, byAge(now)) && apart >= policy.Within {
		withheld = append(withheld, fmt.Sprintf("ages were measured from the newest backup, of %s, since this machine's clock says %s: "+
			"it is wrong, or backups have stopped", clock(newest), clock(now)))
	} else if first < min(whole, byAge(newest)) && apart < -clockSlack {
		withheld = append(withheld, fmt.Sprintf("the newest backup is of %s, and this machine's clock says %s: one is wrong", clock(newest), clock(now)))
	}
	return first, withheld
}

// datesOf returns the latest time at which each backup may have begun. Earlier releases went by the command's own clock. If that
// was slow, the id is nearer the truth. If it was fast, the date and all later ids lie past latest, and the next backup's date stands in.
func datesOf(all []Summary, latest, next time.Time) []time.Time {
	dates := make([]time.Time, len(all))
	for i, s := range slices.Backward(all) {
		if claims := slices.DeleteFunc([]time.Time{s.Began, s.ID.time()}, latest.Before); len(claims) > 0 {
			next = slices.MaxFunc(claims, time.Time.Compare)
		}
		dates[i] = next
	}
	return dates
}

// unused returns the names of all that was written before the floor, and is not among the files in use.
// Unless those are known to be all, it names no rows.
func (l *listing) unused(inUse []File, all bool) (names []string) {
	used := make(map[string]bool, len(inUse))
	for _, f := range inUse {
		used[f.Name] = true
	}
	for _, name := range l.names {
		rows := strings.TrimSuffix(name, damagedSuffix)
		writer, _, isRows := parseRowsName(rows)
		spare := isRows && all && !used[rows]
		for _, suffix := range []string{manifestSuffix, begunSuffix, floorSuffix} {
			if id, ok := idIn(name, suffix); ok {
				writer, spare = id, true
			}
		}
		if spare && writer < l.floor {
			names = append(names, name)
		}
	}
	return names
}

// Err says why the expiry has kept more than it was asked to, or is nil.
func (e Expired) Err() error {
	if len(e.Withheld) == 0 {
		return nil
	}
	return errors.New("more was kept than was asked for: " + strings.Join(e.Withheld, "; "))
}
