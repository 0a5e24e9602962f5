package store

import (
	"context"
	"io"

	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
)

// Afresh is Reader for one who checks the file: it opens that by name, and reads the disk itself, footer and all.
// It holds no descriptor between reads, so a caller may have any number. The caller closes the file.
func (p *Part) Afresh(ctx context.Context) (*part.Reader, io.Closer, error) {
	s := p.store
	if s.cfg.RemoteBucket {
		return s.openUncached(ctx, p.file, p.Size)
	}
	file := reopened(func() (bucket.Object, error) { return s.openBeneathCache(ctx, p.file) })
	r, err := s.openObject(p.file, pace.ReaderAt(ctx, file), p.Size)
	return r, file, err
}

// reopened is a file that is opened for each read.
type reopened func() (bucket.Object, error)

func (open reopened) ReadAt(buf []byte, offset int64) (int, error) {
	file, err := open()
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return file.ReadAt(buf, offset)
}

func (reopened) Close() error { return nil }

// openBeneathCache opens a file so that its reads go to the disk itself.
func (s *Store) openBeneathCache(ctx context.Context, f *file) (bucket.Object, error) {
	object, err := s.cfg.Bucket.Open(ctx, f.name())
	if local, ok := object.(disk.File); ok && err == nil {
		return disk.Uncached(local), nil
	}
	return object, err
}
