package place

import (
	"context"
	"fmt"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// A file is untold if a backup could read neither its footer nor the manifest that may list it. It may be a last copy, so the
// backup names it, an expiry keeps it, and each later backup tries it again.

// unlisted returns a gap for each file that a draft cannot reuse and whose writes only its footer tells:
// it was untold, or a manifest that may list it was passed over for an earlier one.
func (d *Draft) unlisted(ctx context.Context) ([]Gap, error) {
	l, passedOver := d.listing, d.listing.passesOver(d.last.ID)
	listed := make(map[string]bool, len(d.last.Files))
	for _, f := range d.last.Files {
		listed[f.Name] = true
	}
	var files []File
	for _, name := range l.names {
		writer, day, isRows := parseRowsName(name)
		f := File{Name: name, Size: l.sizes[name], Day: day}
		switch wasUntold := d.last.isUntold(name); {
		case !isRows || listed[name] || d.manifest.isPurged(f):
		case day >= d.manifest.Horizon && (wasUntold || passedOver && (writer < l.floor || l.fault(f) != "")):
			files = append(files, f)
		case wasUntold: // its day is hidden, and may be shown again
			d.keepUntold(name)
		}
	}
	gaps := make([]Gap, len(files))
	return gaps, sched.Each(d.place.Runtime, len(files), filesAtOnce, func(i int) error {
		f := &files[i]
		switch err := d.place.describeFile(ctx, d.manifest.Cluster, f); {
		case err != nil && passedOver:
			d.noteUntold(f.Name, err)
		case err != nil:
			d.keepUntold(f.Name)
		case f.MinTime <= f.MaxTime:
			gaps[i] = f.strandedGap()
		}
		return ctx.Err()
	})
}

// passesOver reports whether a backup that builds on another could not read the newest manifest.
func (l *listing) passesOver(base ID) bool {
	newest, _ := l.newest()
	return newest != "" && newest != base
}

// noteUntold notes that neither a file nor the newest manifest can be read.
func (d *Draft) noteUntold(name string, err error) {
	d.keepUntold(name)
	d.untold.Set(fmt.Errorf("neither the newest manifest nor %s can be read, which may have the only copy of some rows; try again, or move it away: %w", name, err))
}

func (d *Draft) keepUntold(name string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if i, has := slices.BinarySearch(d.manifest.Untold, name); !has {
		d.manifest.Untold = slices.Insert(d.manifest.Untold, i, name)
	}
}

func (m *Manifest) isUntold(name string) bool {
	_, has := slices.BinarySearch(m.Untold, name)
	return has
}
