package store

import (
	"context"
	"errors"
	"io/fs"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store/index"
)

// finding is what somebody learnt about a listed file.
type finding struct {
	part *Part
	// bad is the keys that cannot be read, and cause why.
	bad     extent.Ranges
	cause   string
	missing bool
	// complete means that every block that the part had given up was read, so every other key counts as good.
	complete bool
}

func missingFile(p *Part) finding {
	return finding{part: p, bad: extent.Ranges{extent.All}, cause: "the file is missing", missing: true}
}

// findingOf returns what an error of reading p proves, if anything.
func findingOf(p *Part, err error) (finding, bool) {
	if corrupt, ok := errors.AsType[*part.CorruptError](err); ok && corrupt.Name == p.file.name() {
		return finding{part: p, bad: extent.Ranges{corrupt.Keys}, cause: corrupt.Reason}, true
	}
	return missingFile(p), errors.Is(err, fs.ErrNotExist)
}

// Fail reports an error met while reading p. A bad checksum or a missing file
// durably takes those keys out of held. Any other error may pass: one from the
// disk or the server has the file checked in the background, and the rest are ignored.
func (s *Store) Fail(_ context.Context, p *Part, err error) {
	if !s.isRunning() {
		return
	}
	if f, ok := findingOf(p, err); ok {
		_, _ = s.record([]finding{f}) // held shrinks even if the edit cannot be saved yet
	} else if NeedsCheck(err) {
		s.suspect(p.file)
	}
}

// record changes the index to match the findings, and returns how many parts lost keys.
func (s *Store) record(findings []finding) (damaged int, err error) {
	if len(findings) == 0 {
		return 0, nil
	}
	defer hold(s.shrinking)()
	losses, gains := new(index.Edit), new(index.Edit)
	s.locked(func() {
		for _, f := range findings {
			if edit, ok := s.losing(f); ok {
				losses.Days = append(losses.Days, edit)
				damaged++
			} else if edit, ok := s.regaining(f); ok {
				gains.Days = append(gains.Days, edit)
			}
			if edit, ok := s.tombstoneForDamage(f); ok {
				losses.Days = append(losses.Days, edit)
			}
		}
	})
	if len(losses.Days) > 0 {
		err = s.edit(&pendingEdit{Edit: losses, insist: true, then: func() {
			for _, f := range findings {
				if f.missing && f.part.file.part == nil {
					s.untrack(f.part.file) // a file that is put back under its name is not garbage
				}
			}
		}})
		s.metrics.damaged.Add(float64(damaged))
		s.wakeRechecker.Notify()
	}
	if len(gains.Days) > 0 {
		err = errors.Join(err, s.edit(&pendingEdit{Edit: gains}))
	}
	if len(losses.Days)+len(gains.Days) > 0 {
		s.cfg.Changed()
	}
	return damaged, err
}

// losing returns the edit that takes a finding's bad keys from its part, if it changes anything.
func (s *Store) losing(f finding) (index.Day, bool) {
	p := f.part.file.part
	if p == nil || len(f.bad) == 0 {
		return index.Day{}, false
	}
	lost := p.Extent.ClipTo(f.bad)
	if lost.IsEmpty() && !f.missing { // those keys were given up before
		return index.Day{}, false
	}
	s.cfg.Log.Error("part is damaged", "part", p.file.name(), "keys", f.bad.String(), "cause", f.cause)
	edit, entry := index.Day{Day: p.Day}, p.entry()
	if !lost.IsEmpty() {
		good := p.Extent.Keys().Subtract(f.bad)
		entry.ID, entry.Extent = s.newID(), p.Extent.ClipTo(good)
		edit.Claims = index.EncodeClaims(s.claim(lineage.Damage, []lineage.PartID{p.ID}, lineage.Output{Part: entry.ID, Keys: good}))
		edit.Lost = []index.Lost{{ID: p.ID, Extent: lost, Cause: f.cause, Tenants: p.tenants}}
	}
	if f.missing {
		edit.Removed = []lineage.PartID{p.file.id}
	} else {
		entry.Damage = &index.Damage{Cause: f.cause, Whole: p.whole()}
		if p.erased() {
			entry.Damage.Cause = causeErased
		}
		edit.Parts = []index.Part{entry}
	}
	return edit, true
}

// tombstoneForDamage returns the edit that names a file with bad blocks in a tombstone, unless one does already. The file may
// stay in use for its good blocks, until a merge takes it. A start that then found it undeleted would believe its
// footer, and take the bad blocks for held.
func (s *Store) tombstoneForDamage(f finding) (index.Day, bool) {
	file := f.part.file
	if file.part == nil || len(f.bad) == 0 || f.missing || s.dayIfAny(file.day).dropped(file.id) {
		return index.Day{}, false
	}
	return index.Day{Day: file.day, Tombstones: []index.Tombstone{{Files: []lineage.PartID{file.id}}}}, true
}

// regaining returns the edit that gives a quarantined part back the keys that
// can be read again, as after a good copy was put in its place.
func (s *Store) regaining(f finding) (index.Day, bool) {
	p := f.part
	if !f.complete || !p.Quarantined || p.file.part != p {
		return index.Day{}, false
	}
	e := p.whole().ClipTo(p.whole().Keys().Subtract(f.bad))
	if p.erased() {
		if e = e.Intersect(p.Extent.Union(p.file.lastResort)); p.Extent.Contains(e) {
			return index.Day{}, false
		}
	}
	if s.dayIfAny(p.Day).settle(extent.All).inParts.Contains(e) && (len(f.bad) > 0 || !e.Equal(p.Extent)) {
		return index.Day{}, false // it has been healed from elsewhere, and Sweep will take it
	}
	entry := p.entry()
	entry.ID, entry.Extent = s.newID(), e
	if len(f.bad) == 0 && e.Equal(p.whole()) {
		entry.Damage = nil
	}
	s.readers.reopen(p.file) // it may have the old file open
	return index.Day{
		Day: p.Day, Known: s.unknownShare(p.Day, entry), Parts: []index.Part{entry},
		Claims: index.EncodeClaims(s.rootClaim(lineage.Adopt, entry.ID, e)),
	}, true
}

// unknownShare returns what an adopted part adds to known. Writes that are
// already known keep their finer time bounds.
func (s *Store) unknownShare(day extent.Day, p index.Part) *extent.Known {
	known := boundedBy(p, p.Extent.Subtract(s.dayIfAny(day).settle(extent.All).known.Extent))
	known.Extent = p.Extent
	return known
}
