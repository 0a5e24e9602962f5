package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/storage/pack"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store/index"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// stray is a file in the bucket that the index does not list.
type stray struct {
	file *file
	size int64
	// dropped means that the file was on its way out, released or swept, when the last process ended.
	dropped, verified bool
	// spare means that the index shows listed parts to cover it.
	spare bool
	inspection
}

// reconcile makes the index agree with a listing of the bucket that was taken after
// the listed parts were pinned, and unpins them. Parts that are missing or of
// the wrong size are damaged, and strays are adopted. With a pass it reads
// every byte that the pass has not; without, only the strays' footers.
func (s *Store) reconcile(ctx context.Context, objects []disk.Entry, listed []*Part, pass *ScrubPass) (report ScrubReport, err error) {
	entries := make(map[fileKey]disk.Entry, len(objects))
	partial := map[pack.ID]bool{} // the packs that may have more parts than the listing shows
	var strays []*stray
	untracked := func(key fileKey) (is bool) {
		s.locked(func() { is = s.files[key] == nil })
		return is
	}
	for _, o := range objects {
		day, id, ok := part.ParseName(o.Name)
		if key := (fileKey{day, id}); ok && untracked(key) && o.Err == nil {
			strays = append(strays, &stray{file: &file{fileKey: key}, size: o.Size})
		} else if ok {
			entries[key] = o
		} else if id, ok := pack.ParseName(o.Name); ok && o.Err != nil {
			partial[id] = true
		}
	}
	var findings []finding
	var present []*file
	for _, p := range listed {
		switch e, ok := entries[p.file.fileKey]; {
		case !ok && !partial[pack.Of(p.file.id)]:
			findings = append(findings, missingFile(p))
		case !ok || e.Err != nil:
			s.suspect(p.file)
			present = append(present, p.file)
		case p.unread(): // it may have been replaced
			strays = append(strays, &stray{file: p.file, size: e.Size})
		case e.Size != p.Size:
			cause := fmt.Sprintf("the file has %d bytes, not %d", e.Size, p.Size)
			findings = append(findings, finding{part: p, bad: extent.Ranges{extent.All}, cause: cause})
		default:
			present = append(present, p.file)
		}
	}
	report.Damaged, err = s.record(findings)
	s.unpinAll(listed)
	s.dropEmptyPacks(ctx, objects)
	if pass != nil {
		err = errors.Join(err, s.verifyFiles(ctx, present, pass, &report))
	}
	err = errors.Join(err, s.adopt(ctx, strays, pass != nil, &report))
	s.noteUnread(objects)
	return report, err
}

// adopt lists each stray as its footer describes it, or leaves it to settleSpares if listed parts cover it.
func (s *Store) adopt(ctx context.Context, strays []*stray, verify bool, report *ScrubReport) error {
	if len(strays) == 0 {
		return nil
	}
	var rebuilding bool // then the strays are the node's own parts, and all are durable
	s.locked(func() { rebuilding = s.state == opened && s.boot.Damaged })
	// One that cannot be read now is left to the rechecker.
	_ = sched.Each(s.rt, len(strays), s.cfg.Workers, func(i int) error {
		st := strays[i]
		s.locked(func() { st.dropped = s.firstLook() != nil && s.dayIfAny(st.file.day).dropped(st.file.id) })
		var keys extent.Ranges
		if st.verified = verify || st.dropped; st.verified {
			keys = extent.Ranges{extent.All}
		}
		if st.inspection = s.inspect(ctx, st.file, st.size, keys, func(extent.Range) {}); st.footer != nil && st.err == nil && !rebuilding {
			st.err = s.syncStray(ctx, st.file)
		}
		return nil
	})
	// Larger first, so that a merge's output wins over its inputs.
	slices.SortStableFunc(strays, func(a, b *stray) int { return cmp.Compare(b.size, a.size) })

	defer hold(s.shrinking)()
	edit, covered := new(index.Edit), map[extent.Day]extent.Extent{}
	var pinned []*stray
	s.locked(func() {
		for _, st := range strays {
			if st.err != nil && !errors.Is(st.err, fs.ErrNotExist) {
				s.cfg.Log.Warn("an unlisted part cannot be read", "part", st.file.name(), "err", st.err)
				s.strayUnread = true
				s.wakeRechecker.Notify()
			}
			untracked := s.files[st.file.fileKey] == nil
			replaced := st.file.part != nil && st.footer != nil
			if st.err != nil || !untracked && !replaced {
				continue
			}
			s.files[st.file.fileKey], pinned = st.file, append(pinned, st)
			st.file.pin()
			if d, ok := s.adopting(st, covered); ok {
				edit.Days = append(edit.Days, d)
			}
		}
	})
	var err error
	if len(edit.Days) > 0 {
		err = s.edit(&pendingEdit{Edit: edit})
		if slices.ContainsFunc(edit.Days, func(d index.Day) bool { return len(d.Parts) > 0 && d.Parts[0].Damage != nil }) {
			s.wakeRechecker.Notify()
		}
		s.cfg.Changed()
	}
	s.locked(func() {
		for _, st := range pinned {
			f := st.file
			if err != nil && f.part == nil {
				s.untrack(f) // it is a stray still, not garbage
			} else if s.files[f.fileKey] == nil {
				s.files[f.fileKey] = f // a start forgets the files that it delists, but this one is to be deleted
			}
			if st.spare && err == nil {
				s.suspects.spares = append(s.suspects.spares, st)
				s.wakeJanitor.Notify()
			} else {
				s.unpin(f)
			}
		}
	})
	report.Adopted += len(edit.Days)
	return errors.Join(err, ctx.Err())
}

// syncStray makes durable a file that someone may just have copied in. Others delete their copies once it counts as one.
func (s *Store) syncStray(ctx context.Context, f *file) error {
	object, err := s.cfg.Bucket.Open(ctx, f.name())
	if err != nil {
		return err
	}
	defer object.Close()
	if local, ok := object.(disk.File); ok {
		err = local.Sync()
	}
	if errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EINVAL) { // nothing is waiting to be written there
		return nil
	}
	return err
}

// helps reports whether the stray has good blocks of anything that is known and in no part. Its bad bytes
// count too if they may be of lost writes, since another reading may find them good.
func (st *stray) helps(d *day) bool {
	lost := d.settle(extent.All).missing()
	if st.footer == nil {
		return !lost.IsEmpty()
	}
	good := st.footer.Extent.Subtract(st.footer.Extent.ClipTo(st.bad))
	return d.known.Extent.Subtract(d.inParts).Overlaps(good) || lost.Overlaps(st.footer.Extent)
}

// adopting returns the edit that lists a stray, unless it is garbage. covered
// keeps, for each day, the extents of the parts that are listed or verified, and intact.
func (s *Store) adopting(st *stray, covered map[extent.Day]extent.Extent) (index.Day, bool) {
	f := st.file
	d := s.dayIfAny(f.day)
	if f.day < s.horizon || st.dropped && !st.helps(d) {
		return index.Day{}, false
	}
	if st.footer == nil {
		s.cfg.Log.Error("an unlisted part is damaged", "part", f.name(), "cause", st.cause)
		entry := index.Part{File: f.id, ID: f.id, Kind: lineage.Adopt, Keys: extent.All, Size: st.size, Damage: &index.Damage{Cause: st.cause}}
		return index.Day{Day: f.day, Parts: []index.Part{entry}}, true
	}
	if _, ok := covered[f.day]; !ok {
		covered[f.day] = extentOf(slices.DeleteFunc(slices.Clone(d.parts), func(p *Part) bool { return p.Quarantined }))
	}
	whole := st.footer.Extent
	if covered[f.day].Contains(whole) && !s.mayOutliveCover(f) {
		st.spare = true
		return index.Day{Day: f.day, Removed: []lineage.PartID{f.id}}, f.part != nil
	}
	entry := entryOf(st.footer)
	known := s.unknownShare(f.day, entry)            // with the writes of bad blocks, which may yet be read
	claim := s.rootClaim(lineage.Adopt, f.id, whole) // the catalog ignores it if it knows the part
	if len(st.bad) > 0 {
		entry.ID, entry.Extent = s.newID(), whole.ClipTo(whole.Keys().Subtract(st.bad))
		entry.Damage, claim = &index.Damage{Cause: st.cause, Whole: whole}, s.rootClaim(lineage.Adopt, entry.ID, entry.Extent)
	} else if st.verified { // or a damaged part could displace the slices that healed it
		covered[f.day] = covered[f.day].Union(whole)
	}
	s.cfg.Log.Info("adopted a part", "part", f.name())
	return index.Day{
		Day: f.day, Known: known, Tenants: st.footer.Tenants,
		Claims: index.EncodeClaims(claim), Parts: []index.Part{entry},
	}, true
}
