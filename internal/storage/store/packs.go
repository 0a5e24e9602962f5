package store

import (
	"context"
	"fmt"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/storage/pack"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

// A file costs a disk more than a small part's own bytes do. So when an Intake
// expects minPacked parts of at most MaxPackedBytes, it writes them into packs.
const (
	MaxPackedBytes = 1 << 20
	minPacked      = 4
)

// packDraft is a pack that is being written. It is the upload of all its parts, and is placed once.
type packDraft struct {
	bucket.Upload
	out   meteredWriter
	table pack.Table
	// used counts the slots that have been given out, to parts that failed too.
	used int
}

// newPack begins a pack of about so many bytes.
func (s *Store) newPack(ctx context.Context, bytes int64) (*packDraft, error) {
	id := pack.Of(max(s.newID(), pack.Slots))
	upload, err := s.createObject(ctx, id.Name())
	if err != nil {
		s.noteDisk(bucketTrouble, err)
		return nil, fmt.Errorf("create pack: %w", err)
	}
	if bytes > MaxPackedBytes {
		upload.SkipCache()
	}
	return &packDraft{Upload: upload, out: meteredWriter{Writer: upload}, table: pack.Table{ID: id}}, nil
}

func (p *packDraft) hasRoom() bool { return p.used < pack.Slots && p.out.err == nil }

// nextID returns the id of the part that draft will write next.
func (p *packDraft) nextID() lineage.PartID {
	return lineage.PartID(p.table.ID) + lineage.PartID(p.used)
}

// draft is job.draft for the pack's next part.
func (p *packDraft) draft(j *job, fill filler) (*draft, error) {
	id, offset := p.nextID(), p.out.bytes
	p.used++
	footer, err := j.fill(j.track(id), &p.out, fill)
	if err != nil {
		return nil, err
	}
	p.table.Add(pack.Member{Day: footer.Day, ID: id, Offset: offset, Size: footer.Size})
	return &draft{p, footer}, nil
}

// Place ends the pack.
func (p *packDraft) Place() error {
	defer p.Abort()
	if p.out.err != nil {
		return p.out.err
	}
	if _, err := p.Write(p.table.Tail()); err != nil {
		return err
	}
	return p.Upload.Place()
}

// dropEmptyPacks deletes the packs whose tables a listing has read, and found no part in.
func (s *Store) dropEmptyPacks(ctx context.Context, objects []disk.Entry) {
	for _, o := range objects {
		if _, ok := pack.ParseName(o.Name); ok && o.Err == nil {
			_ = s.cfg.Bucket.Delete(ctx, o.Name) // the next listing tries again
		}
	}
}

// dropPack deletes a damaged pack, after it has given each listed part in it a file of its own.
// It leaves one that has a part which is still quarantined.
func (s *Store) dropPack(ctx context.Context, id pack.ID) error {
	parts := s.pinParts(func(p *Part) bool { return pack.Of(p.file.id) == id })
	defer s.unpinAll(parts)
	for _, p := range parts {
		if p.Quarantined {
			return nil
		}
		if err := bucket.Unpack(bucket.WithExcuse(ctx, s.excuseDamage), s.cfg.Bucket, p.file.name(), p.Size); err != nil {
			return err
		}
		s.readers.reopen(p.file) // it may have the pack open
	}
	return s.giveUp(ctx, id.Name())
}

// excuseDamage is a bucket.Excuse. It lets bad bytes be copied only if the part is on its way out, or has been repaired
// from elsewhere on those keys. Otherwise it has the part checked, so that damage which lasts is repaired and then excused.
func (s *Store) excuseDamage(name string, bad extent.Ranges) bool {
	var f *file
	var p *Part
	var spare bool
	s.locked(func() {
		if f = s.fileNamed(name); f != nil {
			p, spare = f.part, slices.ContainsFunc(s.suspects.spares, func(st *stray) bool { return st.file == f })
		}
	})
	switch {
	case f == nil:
		s.recheckStrays()
		return false
	case p == nil:
		return !spare
	case !p.Extent.ClipTo(bad).IsEmpty():
		s.suspect(f)
		return false
	}
	return !p.Quarantined
}

// dissolve deletes some packs that cannot be written, after it has given each of their parts that is not due to go
// a file of its own. That includes the parts which have yet to be adopted. Only the janitor calls it, so no deletion overlaps.
func (s *Store) dissolve(ctx context.Context, packs []pack.ID, due []*file) {
	if len(packs) == 0 {
		return
	}
	objects, listErr := s.cfg.Bucket.List(ctx)
	for _, id := range packs {
		err := listErr
		for _, o := range objects {
			_, member, isPart := part.ParseName(o.Name)
			switch {
			case err != nil:
			case o.Name == id.Name():
				err = o.Err // it may have parts that the listing lacks
			case isPart && pack.Of(member) == id:
				var f *file
				if s.locked(func() { f = s.fileNamed(o.Name) }); !slices.Contains(due, f) {
					err = bucket.Unpack(bucket.WithExcuse(ctx, s.excuseDamage), s.cfg.Bucket, o.Name, o.Size)
				}
				if f != nil {
					s.readers.reopen(f) // it may have the pack open
				}
			}
		}
		if err == nil {
			err = s.cfg.Bucket.Delete(ctx, id.Name())
		}
		if err != nil && ctx.Err() == nil {
			s.cfg.Log.Warn("could not delete parts from a pack that cannot be written, and will try again", "file", id.Name(), "err", err)
		}
	}
}
