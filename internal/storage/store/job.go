package store

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store/index"
)

// job writes parts and gathers the edit that will list them. It pins them
// meanwhile, so any that the index does not list by close are deleted.
type job struct {
	store *Store
	edit  index.Day
	files []*file
	// skipCache keeps the parts from taking the memory of those that are being read.
	skipCache bool
	// source bounds the part that is being copied from a peer. Other jobs have none.
	source *Part
}

func (s *Store) newJob(day extent.Day) *job { return &job{store: s, edit: index.Day{Day: day}} }

func (j *job) close() {
	j.store.locked(func() {
		for _, f := range j.files {
			f.deriving = false
			j.store.unpin(f)
		}
	})
}

// filler writes a part's rows, and returns its Keys, Extent and Claim. written
// tells it the size so far.
type filler func(w *part.Writer, written func() int64) (part.Footer, error)

// write makes one durable part.
func (j *job) write(ctx context.Context, id lineage.PartID, fill filler) error {
	d, err := j.draft(ctx, id, fill)
	if err != nil {
		return err
	}
	defer d.upload.Abort()
	err = d.upload.Commit()
	if j.store.noteDisk(bucketTrouble, err); err != nil {
		return err
	}
	j.list(&d.footer)
	return nil
}

// draft is a part whose bytes have all been written, but are not durable.
type draft struct {
	upload bucket.Upload
	footer part.Footer
}

// draft writes a part. The caller must commit or abort its upload.
func (j *job) draft(ctx context.Context, id lineage.PartID, fill filler) (*draft, error) {
	f := j.track(id)
	upload, err := j.store.createObject(ctx, f.name())
	if err != nil {
		if errors.Is(err, bucket.ErrAway) { // or a long outage would leave thousands of names to delete
			j.store.locked(func() { j.store.untrack(f) })
		}
		j.store.noteDisk(bucketTrouble, err)
		return nil, fmt.Errorf("create part: %w", err)
	}
	if j.skipCache {
		upload.SkipCache()
	}
	footer, err := j.fill(f, &meteredWriter{Writer: upload}, fill)
	if err != nil {
		upload.Abort()
		return nil, err
	}
	return &draft{upload, footer}, nil
}

// track pins a file that is about to be written.
func (j *job) track(id lineage.PartID) (f *file) {
	s := j.store
	s.locked(func() {
		f = s.fileOf(j.edit.Day, id)
		f.about, f.deriving = j.source, j.source == nil
		f.pin()
	})
	j.files = append(j.files, f)
	return f
}

// fill writes the bytes of f after those that out has had.
func (j *job) fill(f *file, out *meteredWriter, fill filler) (part.Footer, error) {
	start, w := out.bytes, part.NewWriter(out, j.store.cfg.BlockBytes)
	footer, err := fill(w, func() int64 { return out.bytes - start })
	if footer.ID, footer.Day = f.id, f.day; err == nil {
		footer, err = w.Finish(footer)
	}
	if out.err != nil {
		j.store.noteDisk(bucketTrouble, out.err)
	}
	return footer, err
}

// list adds a durable part to the edit.
func (j *job) list(footer *part.Footer) {
	s := j.store
	s.metrics.partBytes.WithLabelValues(footer.Claim.Kind.String()).Add(float64(footer.Size))
	j.edit.Parts = append(j.edit.Parts, entryOf(footer))
	s.locked(func() {
		j.edit.Tenants = append(j.edit.Tenants, s.unlisted(j.edit.Day, footer.Tenants)...)
		f := s.fileOf(j.edit.Day, footer.ID)
		f.freshTill = s.rt.Uptime() + freshFor
		f.exact.Store(footer.Exact)
	})
}

type meteredWriter struct {
	io.Writer
	bytes int64
	err   error
}

func (w *meteredWriter) Write(p []byte) (n int, err error) {
	n, w.err = w.Writer.Write(p)
	w.bytes += int64(n)
	return n, w.err
}
