package place

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// A file is a last copy if it has writes that a backup lacks in a gap, since the cluster could not supply those.
// The backup copies what it can read of such a file. An expiry judges for itself, so a backup that fails at that loses nothing.

// lastCopies returns the last copies among some files of rows, and the names of those that may be such, but cannot be told.
func (p Place) lastCopies(
	ctx context.Context, l *listing, m *Manifest, held extent.ByDay, entries map[string]File, names []string,
) (last []File, untold []string, err error) {
	listed := make(map[string]bool, len(m.Files))
	for _, f := range m.Files {
		listed[f.Name] = true
	}
	var files []File
	for _, name := range names {
		_, day, isRows := parseRowsName(name)
		onDay := func(g Gap) bool { return g.MinTime <= day.End() && day.Start() <= g.MaxTime }
		if isRows && !listed[name] && day >= m.Horizon && (m.isUntold(name) || slices.ContainsFunc(m.Gaps, onDay)) {
			files = append(files, File{Name: name, Size: l.sizes[name], Day: day})
		}
	}
	failures := make([]error, len(files))
	err = sched.Each(p.Runtime, len(files), filesAtOnce, func(i int) error {
		if entry, ok := entries[files[i].Name]; ok {
			files[i] = entry
		} else if failures[i] = l.unknown[files[i].Name]; failures[i] == nil {
			failures[i] = p.describeFile(ctx, m.Cluster, &files[i])
		}
		return ctx.Err()
	})
	p.check(ctx, l, files)
	for i, f := range files {
		if failures[i] != nil {
			untold = append(untold, f.Name)
		} else if f.fills(m.Gaps, held) || m.isUntold(f.Name) && !held.On(f.Day).Contains(f.Extent) {
			last = append(last, f)
		}
	}
	return last, untold, err
}

// entries returns what the manifests that can be read, of expired backups too, say of each file.
func (p Place) entries(ctx context.Context, l *listing) map[string]File {
	entries := map[string]File{}
	for _, name := range l.names {
		id, isManifest := idIn(name, manifestSuffix)
		if !isManifest {
			continue
		}
		if m, err := p.manifest(ctx, l, id); err == nil {
			for _, f := range m.Files {
				f.purges = m.Purges
				entries[f.Name] = f
			}
		}
	}
	return entries
}

// fills reports whether a file has writes in some gap that are not held.
func (f File) fills(gaps []Gap, held extent.ByDay) bool {
	lacking := f.Extent.Subtract(held.On(f.Day)).Keys()
	return slices.ContainsFunc(gaps, func(g Gap) bool { return g.MinTime <= f.MaxTime && f.MinTime <= g.MaxTime && lacking.Overlaps(g.Keys) })
}

// Rescue gives add the intact blocks of the draft's last copies, which it must pass on to Add. It copies, because an expiry
// may already have chosen those files. It returns the ones that give no answer: the backup lists them, and is damaged.
func (d *Draft) Rescue(ctx context.Context, gaps []Gap, add func(context.Context, Slice, []byte) error) (unread []File, err error) {
	p, l := d.place, d.listing
	d.manifest.Gaps, d.unread = gaps, nil
	gaps = slices.Concat(gaps, d.manifest.stranded(d.faulty))
	if d.manifest.Gaps = gaps; len(gaps) == 0 {
		return nil, nil
	}
	held, entries := d.Held(), p.entries(ctx, l)
	names := slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Clone(l.names), maps.Keys(entries)))))
	last, _, err := p.lastCopies(ctx, l, &d.manifest, held, entries, names)
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(last, func(a, b File) int { return cmp.Compare(a.CopyAwaits(), b.CopyAwaits()) }) // the checked ones first
	for _, f := range last {
		if !f.fills(gaps, held) {
			continue
		} else if err := d.admit(f.purges); err != nil {
			return nil, err
		} else if l.unknown[f.Name] != nil {
			d.unread = append(d.unread, f)
			continue
		}
		buf := make([]byte, f.Size)
		r, failure := p.Read(ctx, f, buf)
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		if !errors.Is(failure, fs.ErrNotExist) {
			_ = p.mark(ctx, l, f, failure) // otherwise a verify does
		}
		if r == nil {
			if errors.Is(failure, errUnreadable) || !errors.Is(failure, ErrDamaged) {
				d.unread = append(d.unread, f)
			}
			continue
		}
		for _, run := range IntactRuns(r, r.Footer().Blocks) {
			s := Slice{Day: f.Day, Extent: f.Extent.Clip(part.KeysOf(run)), Tenants: r.Footer().Tenants, Blocks: run, Awaits: f.CopyAwaits()}
			if held.On(f.Day).Contains(s.Extent) {
				continue
			}
			if err := add(ctx, s, buf[run[0].Offset:][:part.Bytes(run)]); err != nil {
				return nil, err
			}
			held = extent.UnionByDay(held, extent.ByDay{}.With(f.Day, s.Extent))
		}
	}
	return d.unread, nil
}

// held returns the writes in a finished backup's sound files.
func (l *listing) held(m *Manifest) extent.ByDay {
	return Held(slices.DeleteFunc(slices.Clone(m.Files), func(f File) bool { return l.fault(f) != "" }))
}

// firstNeeded lowers the index of the oldest backup that stays, so that each last copy can be restored unless it is known to be
// damaged. One that is would keep all later backups for as long as its day.
func (p Place) firstNeeded(ctx context.Context, l *listing, first int) (_ int, withheld []string, err error) {
	if first == 0 {
		return 0, nil, nil
	}
	m, err := p.latest(ctx, l)
	if err != nil {
		return 0, nil, err
	}
	if i := p.lastWithHidden(ctx, l, m, first); i >= 0 {
		first, withheld = i, []string{fmt.Sprintf("backup %s stays, since it may have the only copy of rows on days that are only hidden", l.backups[i])}
	}
	if len(m.Gaps) == 0 {
		return first, withheld, ctx.Err()
	}
	entries := p.entries(ctx, l)
	last, _, err := p.lastCopies(ctx, l, m, l.held(m), entries, slices.Sorted(maps.Keys(entries)))
	for _, f := range last {
		id, _ := idIn(f.listedIn, manifestSuffix)
		if i := slices.Index(l.backups[:first], id); i >= 0 && l.fault(f) == "" {
			first, withheld = i, []string{fmt.Sprintf("backup %s stays until the next is made, since %s has rows that backup %s lacks", id, f.Name, m.ID)}
		}
	}
	return first, withheld, err
}

// hasLastCopies says why a superseded history must stay, if it may have rows in the gaps of another's newest backup. No backup copies those.
func (p Place) hasLastCopies(ctx context.Context, l *listing, h History) (why string, err error) {
	m, err := p.latest(ctx, l)
	if err != nil || len(m.Gaps) == 0 || m.ID.History() == h {
		return "", err
	}
	old := l.of(h)
	last, names, err := p.lastCopies(ctx, old, m, l.held(m), p.entries(ctx, old), old.names)
	for _, f := range last {
		names = append(names, f.Name)
	}
	if len(names) > 0 {
		why = fmt.Sprintf("a superseded history stays, since it may have the only copy of rows which backup %s lacks (%d: %s). "+
			"Restore them and create a backup; if a file is damaged for good, delete it", m.ID, len(names), strings.Join(names[:min(len(names), maxPrinted)], ", "))
	}
	return why, err
}

// lastWithHidden returns the index of the newest backup before first that has rows in its gaps which m lacks, on days that
// are hidden and not purged as of m, and that the oldest backup which stays does not cover. Otherwise it returns -1.
func (p Place) lastWithHidden(ctx context.Context, l *listing, m *Manifest, first int) int {
	if m.PurgeLine == nil {
		return -1
	}
	covered, held := m.Horizon, l.held(m)
	if kept, err := p.manifest(ctx, l, l.backups[first]); err == nil {
		covered = min(covered, kept.Horizon)
	}
	for i, id := range slices.Backward(l.backups[:first]) {
		old, err := p.manifest(ctx, l, id)
		if err == nil && slices.ContainsFunc(old.Files, func(f File) bool {
			return *m.PurgeLine <= f.Day && f.Day < covered && f.fills(old.Gaps, held)
		}) {
			return i
		}
	}
	return -1
}

// WithHiddenDays returns the backup as one that has the days which are only hidden too, in a gap. Nothing says that the cluster has their rows.
func (m Manifest) WithHiddenDays() *Manifest {
	if m.PurgeLine != nil && *m.PurgeLine < m.Horizon {
		m.Gaps = append(slices.Clip(m.Gaps), Gap{Keys: extent.All, MinTime: m.PurgeLine.Start(), MaxTime: m.Horizon.Start() - 1})
		m.Horizon = *m.PurgeLine
	}
	return &m
}

// lessLastCopies takes the newest backup's last copies out of the names that an expiry would delete, and says why if it takes any.
func (p Place) lessLastCopies(ctx context.Context, l *listing, names []string) (rest, withheld []string, err error) {
	stay := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !strings.HasSuffix(name, rowsSuffix) })
	if len(stay) == 0 {
		return names, nil, nil
	}
	var m *Manifest
	id, err := l.newest()
	if err == nil {
		m, err = p.manifest(ctx, l, id)
	}
	if err == nil {
		m = m.WithHiddenDays()
		m.Gaps = slices.Concat(m.Gaps, m.strandedGaps())
	}
	switch {
	case err != nil:
		withheld = []string{fmt.Sprintf("no rows were deleted, since the newest backup may lack any of them: %v", err)}
	case len(m.Gaps) == 0 && len(m.Untold) == 0:
		return names, nil, nil
	default:
		var last []File
		if last, stay, err = p.lastCopies(ctx, l, m, l.held(m), p.entries(ctx, l), stay); err != nil {
			return nil, nil, err
		}
		for _, f := range last {
			stay = append(stay, f.Name)
		}
		if len(stay) > 0 {
			withheld = []string{fmt.Sprintf("files stay that may have the only copy of rows which backup %s lacks, and purged rows too (%d: %s). "+
				"The next backup of their days copies what it can read of them; if one is damaged for good, delete it",
				id, len(stay), strings.Join(stay[:min(len(stay), maxPrinted)], ", "))}
		}
	}
	slices.Sort(stay)
	return slices.DeleteFunc(names, func(name string) bool {
		_, stays := slices.BinarySearch(stay, strings.TrimSuffix(name, damagedSuffix))
		return stays
	}), withheld, ctx.Err()
}
