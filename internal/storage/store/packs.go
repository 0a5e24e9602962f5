package store

import (
	"context"
	"errors"
	"fmt"

	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/storage/pack"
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

func (s *Store) newPack(ctx context.Context) (*packDraft, error) {
	id := pack.Of(max(s.newID(), pack.Slots))
	upload, err := s.cfg.Bucket.Create(ctx, id.Name())
	if err != nil {
		s.noteDisk(bucketTrouble, err)
		return nil, fmt.Errorf("create pack: %w", err)
	}
	upload.SkipCache()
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

// unreadPacks returns the packs in which a listing found no part.
// One that met an error that may pass is left to the rechecker, since it may hold strays.
func (s *Store) unreadPacks(objects []disk.Entry) map[pack.ID]bool {
	unread := map[pack.ID]bool{}
	for _, o := range objects {
		if id, ok := pack.ParseName(o.Name); ok {
			unread[id] = true
			if o.Err != nil {
				s.locked(func() { s.strayUnread = true })
				s.wakeRechecker.Notify()
			}
		}
	}
	return unread
}

// dropUselessPacks deletes the damaged and empty packs of a listing.
func (s *Store) dropUselessPacks(ctx context.Context, objects []disk.Entry) {
	for _, o := range objects {
		if id, ok := pack.ParseName(o.Name); ok && o.Err == nil {
			_ = s.dropPack(ctx, id) // the next listing tries again
		}
	}
}

// deleteObject removes a file from the bucket. A part in a damaged pack goes only with the last of the others.
func (s *Store) deleteObject(ctx context.Context, f *file) error {
	err := s.cfg.Bucket.Delete(ctx, f.name())
	if errors.Is(err, pack.ErrDamaged) {
		return s.dropPack(ctx, pack.Of(f.id))
	}
	return err
}

// dropPack deletes a pack in which no part can be read, unless one that it had is still listed or in use.
func (s *Store) dropPack(ctx context.Context, id pack.ID) error {
	var needed bool
	s.locked(func() {
		for _, f := range s.files {
			needed = needed || pack.Of(f.id) == id && (f.part != nil || f.pins > 0)
		}
	})
	if needed {
		return nil
	}
	s.cfg.Log.Warn("deleting a pack that is damaged or empty", "pack", id.Name())
	return s.cfg.Bucket.Delete(ctx, id.Name())
}
