package place

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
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
	// Superseded applies the rules to superseded histories at once. Otherwise each stays in full until the cluster has purged its last day.
	Superseded bool
	DryRun     bool
}

// Expired is what an expiry has deleted, or would.
type Expired struct {
	Backups []ID  `json:"expired"`
	Kept    int   `json:"kept"`
	Bytes   int64 `json:"bytes_freed"`
	DryRun  bool  `json:"dry_run"`
	// Superseded counts the backups that stay for their history's sake, until the cluster has purged the day SupersededUntil.
	Superseded      int        `json:"kept_superseded,omitempty"`
	SupersededUntil extent.Day `json:"superseded_until,omitempty"`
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
	report, current := Expired{Backups: []ID{}, Kept: len(l.backups), DryRun: policy.DryRun}, l.of(l.current())
	if err := p.expireSuperseded(ctx, l, all.Backups, policy, &report); err != nil {
		return Expired{}, err
	}
	if own := slices.DeleteFunc(all.Backups, func(s Summary) bool { return s.Superseded }); len(own) > 0 {
		first, withheld := policy.firstKept(own, p.Runtime.Now())
		first, needed, err := p.firstNeeded(ctx, current, first)
		if err != nil {
			return Expired{}, err
		}
		kept, err := p.expireBefore(ctx, current, current.backups[first], &report)
		if err != nil {
			return Expired{}, err
		}
		report.Withheld = slices.Concat(report.Withheld, withheld, needed, kept)
	}
	if policy.DryRun {
		return report, nil
	}
	return report, p.dropUploads(ctx)
}

// expireSuperseded applies a policy to the superseded histories whose time is over. Later histories' backups count for it.
func (p Place) expireSuperseded(ctx context.Context, l *listing, all []Summary, policy Policy, report *Expired) error {
	first, _ := policy.firstKept(all, p.Runtime.Now())
	for _, h := range l.histories[:len(l.histories)-1] {
		old, next := l.of(h), all[first].ID
		last, hasFiles := old.lastDay()
		if !hasFiles {
			continue
		}
		newest, err := p.latest(ctx, l.of(l.current()))
		if err != nil {
			return err
		}
		if !policy.Superseded && (newest.PurgeLine == nil || *newest.PurgeLine <= last) {
			report.Superseded, report.SupersededUntil = report.Superseded+len(old.backups), max(report.SupersededUntil, last)
			continue
		}
		why, err := p.hasLastCopies(ctx, l, h)
		if err == nil && why == "" {
			why, err = p.hasOverrunRows(ctx, old, newest)
		}
		if err == nil && why == "" {
			why, err = p.hasUnrestoredRows(ctx, l, h, newest)
		}
		if err != nil {
			return err
		} else if why != "" {
			report.Withheld = append(report.Withheld, why)
			continue
		}
		floor := newID(next.time(), 0, h)
		if i, _ := slices.BinarySearch(old.backups, next); i < len(old.backups) {
			floor = old.backups[i]
		} else if i > 0 && floor <= old.backups[i-1] { // they began in one millisecond
			floor = newID(next.time().Add(time.Millisecond), 0, h)
		}
		// No backup will mend what this has to keep, so that is no cause for alarm. It goes with the history's last backup.
		if _, err := p.expireBefore(ctx, old, floor, report); err != nil {
			return err
		}
	}
	return nil
}

// expireBefore deletes one history's backups before a floor, and the files that the rest do not need. It says why it has kept more.
func (p Place) expireBefore(ctx context.Context, l *listing, floor ID, report *Expired) (withheld []string, err error) {
	first, _ := slices.BinarySearch(l.backups, floor)
	report.Backups, report.Kept = append(report.Backups, l.backups[:first]...), report.Kept-first
	switch {
	case first == 0 && len(l.backups) > 0, floor <= l.floor:
	case report.DryRun:
		l.floor, l.backups = floor, l.backups[first:]
	default:
		// A backup that does not see this floor has written its manifest before the listing that follows.
		if err := p.put(ctx, string(floor)+floorSuffix, nil); err != nil {
			return nil, err
		}
		if l, err = p.listHistory(ctx, floor.History()); err != nil {
			return nil, err
		}
	}
	files, unread, err := p.filesOf(ctx, l, l.backups)
	if err != nil {
		return nil, err
	}
	for _, id := range slices.Sorted(maps.Keys(unread)) {
		withheld = append(withheld, fmt.Sprintf("no rows were deleted, since a backup that stays may need any of them: %v", unread[id]))
	}
	unused, lastCopies := l.unused(files, len(unread) == 0), []string(nil)
	if len(l.backups) > 0 {
		if unused, lastCopies, err = p.lessLastCopies(ctx, l, unused); err != nil {
			return nil, err
		}
	}
	unused = append(unused, l.spareLooks(unused)...)
	for _, name := range unused {
		report.Bytes += l.sizes[name]
	}
	if !report.DryRun {
		var failure sched.FirstError
		err = failure.Each(p.Runtime, len(unused), filesAtOnce, func(i int) error { return p.Bucket.Delete(ctx, unused[i]) })
	}
	return append(withheld, lastCopies...), err
}

// dropUploads deletes the files that a killed command left half written.
func (p Place) dropUploads(ctx context.Context) error {
	l, err := p.list(ctx) // a backup may have begun meanwhile
	if err != nil || slices.ContainsFunc(l.of(l.current()).backups, func(id ID) bool { return !l.finished(id) }) {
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
	whole, young := byCount(Whole, Intact), min(byAge(now), byAge(newest))
	first = min(whole, young)
	if more := min(byCount(Whole, Intact, Damaged), young) - first; more > 0 {
		withheld = append(withheld, fmt.Sprintf("damaged backups do not count, so older ones stay in their place (%d); see `stemma backup verify`", more))
	} else if n := countComplete(all); n < max(policy.Keep, 1) && min(byCount(Whole, Intact, Damaged, Partial), young) > first {
		withheld = append(withheld, fmt.Sprintf("partial backups do not count, and too few are whole (%d); see `stemma backup list`", n))
	}
	if apart := now.Sub(newest); first < min(whole, byAge(now)) && apart >= policy.Within {
		withheld = append(withheld, fmt.Sprintf("ages were measured from the newest backup, of %s, since this machine's clock says %s: "+
			"it is wrong, or backups have stopped", clock(newest), clock(now)))
	} else if first < min(whole, byAge(newest)) && apart < -clockSlack {
		withheld = append(withheld, fmt.Sprintf("the newest backup is of %s, and this machine's clock says %s: one is wrong", clock(newest), clock(now)))
	}
	return first, withheld
}

func countComplete(all []Summary) int {
	return len(slices.DeleteFunc(slices.Clone(all), func(s Summary) bool { return !s.State.Complete() }))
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
		for _, suffix := range []string{manifestSuffix, begunSuffix, doneSuffix, floorSuffix} {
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
