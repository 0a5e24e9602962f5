package store

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
)

// readers has the files that are open. Its lock may be taken under Store.mu, and no commit needs it.
type readers struct {
	mu     sync.Mutex
	opened []*file
	// uses counts the calls of open, to find the file used least recently.
	uses uint64
	// count is the length of opened.
	count atomic.Int64
	// leftBytes is the memory of the reads that their queries have left behind.
	leftBytes atomic.Int64
}

// open returns the part's file, which all its readers share.
func (p *Part) open(ctx context.Context) (bucket.Object, error) {
	s := p.store
	if shared := s.readers.share(p.file, nil); shared != nil {
		return shared, nil
	}
	object, err := s.cfg.Bucket.Open(ctx, p.file.name())
	if err != nil {
		return nil, err
	}
	if shared := s.readers.share(p.file, object); shared != nil {
		return shared, object.Close()
	}
	return object, nil
}

// share returns the file's object if it has one. Otherwise it keeps the one that it is given, if any.
func (r *readers) share(f *file, object bucket.Object) bucket.Object {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.uses++
	if f.used = r.uses; f.object != nil || object == nil {
		return f.object
	}
	if len(f.objects) == 0 {
		r.opened = append(r.opened, f)
		r.count.Store(int64(len(r.opened)))
	}
	f.object, f.objects = object, append(f.objects, object)
	return nil
}

// reopen has the file's next reader open it afresh.
func (r *readers) reopen(f *file) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f.object = nil
}

// closeReaders closes the unpinned files that are no longer listed, and then
// those used least recently until no more than keep are open.
func (s *Store) closeReaders(keep int) {
	var objects []bucket.Object
	r := &s.readers
	r.mu.Lock()
	excess := len(r.opened) - keep
	if excess > 0 {
		slices.SortFunc(r.opened, func(a, b *file) int { return cmp.Compare(a.used, b.used) })
	}
	r.opened = slices.DeleteFunc(r.opened, func(f *file) bool {
		if f.pins.Load() > 0 || (f.listed.Load() && excess <= 0) {
			return false
		}
		objects, f.objects, f.object = append(objects, f.objects...), nil, nil
		excess--
		return true
	})
	r.count.Store(int64(len(r.opened)))
	r.mu.Unlock()
	for _, object := range objects {
		_ = object.Close() // only read
	}
}
