package store

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
)

// MinSentBytes is the least that is worth a system call of its own to send. Less is copied.
const MinSentBytes = 32 << 10

// Excerpt is some bytes of an offered part's file.
type Excerpt struct {
	Day          extent.Day
	Part         lineage.PartID
	Offset, Size int64
}

// Loan gives a peer excerpts as they are stored. It parses and verifies nothing, so the peer must, and must ask for
// VerifyBlock or ReadWhole if they are bad. Different excerpts may be loaded at once.
type Loan struct {
	store    *Store
	excerpts []Excerpt
	// parts has nil for one that has gone. objects has the files that stay open to be sent.
	parts   []*Part
	objects []bucket.Object
}

// Lend pins the parts of some excerpts until Close, and renews their leases.
func (s *Store) Lend(excerpts []Excerpt) (*Loan, error) {
	if !s.isRunning() {
		return nil, ErrClosed
	}
	l := &Loan{store: s, excerpts: excerpts, parts: make([]*Part, len(excerpts)), objects: make([]bucket.Object, len(excerpts))}
	now := s.rt.Uptime()
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, e := range excerpts {
		l.parts[i] = s.pinOffered(fileKey{e.Day, e.Part}, now)
	}
	return l, nil
}

// Loaded is an excerpt that is ready to be sent: from the page cache if Sender is set, and otherwise as Bytes.
type Loaded struct {
	// File is the id that the file's footer must have.
	File   lineage.PartID
	Sender disk.Sender
	Bytes  []byte
}

// Load reads one excerpt from the bucket. If it has to be copied, it gets the memory from newBuffer.
// It fails with io.EOF if the file is cut short, which only a verified read records as damage.
func (l *Loan) Load(ctx context.Context, i int, newBuffer func(size int) []byte) (Loaded, error) {
	s, e, p := l.store, l.excerpts[i], l.parts[i]
	if p == nil {
		return Loaded{}, fmt.Errorf("part %v: %w", e.Part, ErrGone)
	} else if e.Offset < 0 || e.Size <= 0 || e.Size > p.Size-e.Offset {
		return Loaded{}, fmt.Errorf("part %v has no %d bytes at %d", e.Part, e.Size, e.Offset)
	}
	loaded := Loaded{File: p.file.id}
	object, err := s.cfg.Bucket.Open(ctx, p.file.name())
	if err != nil {
		s.Fail(ctx, p, err)
		return Loaded{}, err
	}
	if sender := disk.SenderOf(object); sender != nil && e.Size >= MinSentBytes {
		l.objects[i], loaded.Sender, err = object, sender, loadPaced(ctx, sender, e)
	} else {
		defer object.Close()
		loaded.Bytes = newBuffer(int(e.Size))
		if n, failure := s.readerOf(ctx, object, asUsual).ReadAt(loaded.Bytes, e.Offset); n < len(loaded.Bytes) {
			err = failure
		}
	}
	if err == nil {
		return loaded, nil
	}
	if err = fmt.Errorf("read part %s: %w", p.file.name(), err); !errors.Is(err, io.EOF) {
		s.Fail(ctx, p, err)
	}
	return Loaded{}, err
}

// unfilled is what a loader is asked to read into. Only its length is used.
var unfilled [1 << 20]byte

// loader makes loading look like reading, for the budget to pace.
type loader struct{ disk.Sender }

func (l loader) ReadAt(p []byte, offset int64) (int, error) {
	if err := l.Load(offset, int64(len(p))); err != nil {
		return 0, err
	}
	return len(p), nil
}

func loadPaced(ctx context.Context, from disk.Sender, e Excerpt) (err error) {
	paced := pace.ReaderAt(ctx, loader{from})
	for at := int64(0); at < e.Size && err == nil; at += int64(len(unfilled)) {
		_, err = paced.ReadAt(unfilled[:min(e.Size-at, int64(len(unfilled)))], e.Offset+at)
	}
	return err
}

// Close ends the loan, once its excerpts have been sent.
func (l *Loan) Close() {
	for i, p := range l.parts {
		if l.objects[i] != nil {
			_ = l.objects[i].Close() // only read
		}
		if p != nil {
			l.store.unpinAll(l.parts[i : i+1])
		}
	}
}
