package place

import (
	"context"
	"fmt"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// A backup drops a faulty file, and copies its writes again. If the site was put back to before them, it neither supplies
// them nor lists a gap. They are then stranded: the backup notes them itself, and so the file counts as their last copy.

const causeStranded = "their file is damaged or missing, and the cluster did not supply them again"

func (g Gap) isStranded() bool { return g.Cause == causeStranded }

// mayStrand returns a gap for each of a backup's files that has rows and a fault.
func (l *listing) mayStrand(m *Manifest) (gaps []Gap) {
	for _, f := range Checked(m.Files) {
		if l.fault(f) != "" && f.MinTime <= f.MaxTime {
			gaps = append(gaps, f.strandedGap())
		}
	}
	return gaps
}

// unlisted returns a gap for each file that a draft cannot reuse, because a manifest that may list it was passed over for an earlier one.
func (d *Draft) unlisted(ctx context.Context) ([]Gap, error) {
	l := d.listing
	if newest, _ := l.newest(); newest == "" || newest == d.last.ID {
		return nil, nil
	}
	var files []File
	for _, name := range l.names {
		if writer, day, ok := parseRowsName(name); ok && writer < l.floor && day >= d.manifest.Horizon {
			files = append(files, File{Name: name, Size: l.sizes[name], Day: day})
		}
	}
	gaps := make([]Gap, len(files))
	return gaps, sched.Each(d.place.Runtime, len(files), filesAtOnce, func(i int) error {
		f := &files[i]
		if err := d.place.describeFile(ctx, d.manifest.Cluster, f); err != nil {
			d.noteUntold(l, d.last.ID, f.Name, err)
		} else if f.MinTime <= f.MaxTime {
			gaps[i] = f.strandedGap()
		}
		return ctx.Err()
	})
}

// noteUntold notes that a file cannot be read, if the newest manifest could not either.
func (d *Draft) noteUntold(l *listing, base ID, name string, err error) {
	if newest, _ := l.newest(); newest != "" && newest != base {
		d.untold.Set(fmt.Errorf("neither the newest manifest nor %s can be read, which may have the only copy of some rows; try again, or move it away: %w", name, err))
	}
}

func (f File) strandedGap() Gap {
	return Gap{MinTime: f.MinTime, MaxTime: f.MaxTime, Cause: causeStranded, Writes: f.Extent}
}

// stranded returns what is left of such gaps beside m's files, and beside the losses that its cluster has accepted.
func (m *Manifest) stranded(gaps []Gap) (left []Gap) {
	held := Held(slices.Clone(m.Files))
	for _, g := range gaps {
		day := extent.DayOf(g.MinTime)
		g.Writes = g.Writes.Subtract(held.On(day))
		for _, o := range m.Gaps {
			switch {
			case !o.IsAcceptedLoss() || o.MaxTime < day.Start() || day.End() < o.MinTime:
			case o.Writes.IsEmpty():
				g.Writes = g.Writes.Without(o.Keys)
			default:
				g.Writes = g.Writes.Subtract(o.Writes)
			}
		}
		if !g.Writes.IsEmpty() && day >= m.Horizon {
			g.Keys = g.Writes.Hull()
			left = append(left, g)
		}
	}
	return left
}

// strandedGaps returns those that the manifest has noted.
func (m *Manifest) strandedGaps() []Gap {
	return slices.DeleteFunc(slices.Clone(m.Forgotten), func(g Gap) bool { return !g.isStranded() })
}
