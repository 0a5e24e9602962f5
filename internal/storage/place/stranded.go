package place

import (
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// A backup drops a faulty file, and copies its writes again. If the site was put back to before them, it neither supplies
// them nor lists a gap. They are then stranded: the backup notes them itself, and so the file counts as their last copy.

const causeStranded = "their file is damaged or missing, and the cluster did not supply them again"

func (g Gap) isStranded() bool { return g.Cause == causeStranded }

// mayStrand returns a gap for each of a backup's files that has rows and a fault.
func (l *listing) mayStrand(m *Manifest) (gaps []Gap) {
	for _, f := range m.Files {
		if l.fault(f) != "" && f.MinTime <= f.MaxTime {
			gaps = append(gaps, f.strandedGap())
		}
	}
	return gaps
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
			case !o.Writes.IsEmpty():
				g.Writes = g.Writes.Subtract(o.Writes)
			case day >= m.Horizon && o.MinTime <= g.MinTime && g.MaxTime <= o.MaxTime:
				g.Writes = g.Writes.Without(o.Keys)
			}
		}
		if !g.Writes.IsEmpty() && !m.isPurged(File{Day: day}) {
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
