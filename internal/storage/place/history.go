package place

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// History numbers a set of backups that share files with each other, and with no other. A place's backups go into its
// highest, which supersedes the rest. They move on to the next when the cluster is found to lack a purge (purges.go).
type History uint32

// firstHistory is the lowest that takes backups. Release 0.6.0 and earlier wrote history 0, whose files name no purges.
const firstHistory History = 1

// writerOf returns the backup that a name in a place begins with, if any.
func writerOf(name string) (ID, bool) {
	before, _, _ := strings.Cut(name, ".")
	before, _, _ = strings.Cut(before, "_")
	return ID(before), !ID(before).time().IsZero()
}

// History returns the one that the file belongs to.
func (f File) History() History {
	writer, _ := writerOf(f.Name)
	return writer.History()
}

// of returns the listing of one history.
func (l *listing) of(h History) *listing {
	isOther := func(name string) bool {
		writer, ok := writerOf(name)
		return !ok || writer.History() != h
	}
	one := *l
	one.names, one.cold = slices.DeleteFunc(slices.Clone(l.names), isOther), slices.DeleteFunc(slices.Clone(l.cold), isOther)
	one.backups = slices.DeleteFunc(slices.Clone(l.backups), func(id ID) bool { return id.History() != h })
	one.floor = l.floors[h]
	return &one
}

func (p Place) listHistory(ctx context.Context, h History) (*listing, error) {
	l, err := p.list(ctx)
	if err != nil {
		return nil, err
	}
	return l.of(h), nil
}

// current returns the highest history.
func (l *listing) current() History {
	if len(l.histories) == 0 {
		return 0
	}
	return l.histories[len(l.histories)-1]
}

// Beyond returns the end of each other history that has writes which m lacks on its days, with only those writes in its files.
// They are the ones that the cluster had lost by the time that it began another history. damage says what may have had more.
func (p Place) Beyond(ctx context.Context, m *Manifest) (others []*Manifest, damage []error, err error) {
	l, err := p.list(ctx)
	if err != nil {
		return nil, nil, err
	}
	held := Held(Checked(m.Files))
	for _, h := range slices.Backward(l.histories) {
		if h == m.ID.History() {
			continue
		}
		one := l.of(h)
		other, err := p.latest(ctx, one)
		if err != nil {
			return nil, nil, err
		} else if other.Cluster.Differs(m.Cluster) {
			continue
		}
		if newest, _ := one.newest(); newest != other.ID {
			damage = append(damage, fmt.Errorf("the manifest of backup %s, the newest of another history, cannot be read", newest))
		}
		if h >= firstHistory {
			damage = append(damage, p.addLaterFiles(ctx, one, m, other)...)
		}
		for i, f := range other.Files {
			other.Files[i].Extent = f.Extent.Subtract(held.On(f.Day))
		}
		other.Files = slices.DeleteFunc(other.Files, func(f File) bool { return f.Day < m.Horizon || f.Extent.IsEmpty() })
		if len(other.Files) > 0 {
			others, held = append(others, other), extent.UnionByDay(held, Held(Checked(other.Files)))
		}
	}
	return others, damage, ctx.Err()
}

// addLaterFiles adds to a history's last intact manifest, which may be empty, the files that later backups wrote on m's days.
// Those were interrupted or have lost their manifests, and no backup follows that would list the files.
func (p Place) addLaterFiles(ctx context.Context, l *listing, m, last *Manifest) (damage []error) {
	var files []File
	for _, name := range l.names {
		if writer, day, ok := parseRowsName(name); ok && writer > last.ID && day >= m.Horizon {
			files = append(files, File{Name: name, Size: l.sizes[name], Day: day})
		}
	}
	failures := make([]error, len(files))
	_ = sched.Each(p.Runtime, len(files), filesAtOnce, func(i int) error {
		failures[i] = p.describeFile(ctx, m.Cluster, &files[i])
		return ctx.Err() // the caller looks at that too
	})
	p.check(ctx, l, files)
	purges := tableOf(last.Purges)
	for i, f := range files {
		if failures[i] != nil {
			damage = append(damage, fmt.Errorf("%s: %w", f.Name, failures[i]))
			continue
		}
		writer, _ := writerOf(f.Name)
		last.ID, last.Files = max(last.ID, writer), append(last.Files, f)
		last.Uneven = last.Uneven || len(purges.lacks(f.purges, extent.MinDay)) > 0
		purges.add(f.purges)
	}
	last.Purges, last.PurgeLine = purges.list(), cmp.Or(last.PurgeLine, new(extent.MinDay))
	last.Cuts = append(last.Cuts, last.Purges...)
	return damage
}

// lastDay returns the day after that of a history's last backup, which may have run past midnight. Its manifest need not be there.
func (l *listing) lastDay() (last extent.Day, hasFiles bool) {
	for _, name := range l.names {
		if writer, _ := writerOf(name); !strings.HasSuffix(name, floorSuffix) {
			last, hasFiles = max(last, extent.DayOf(writer.time().UnixMilli())+1), true
		}
	}
	return last, hasFiles
}
