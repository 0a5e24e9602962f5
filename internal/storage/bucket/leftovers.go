package bucket

import (
	"errors"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

// leftovers has the files with bytes that belong to no object and could not be removed, and for each the way to try again.
type leftovers struct {
	mu    sync.Mutex
	retry map[string]func() error
}

// clear runs a removal, and remembers it if it fails.
func (l *leftovers) clear(name string, remove func() error) {
	if err := remove(); err == nil || errors.Is(err, fs.ErrNotExist) {
		l.forget(name)
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.retry == nil {
		l.retry = map[string]func() error{}
	}
	l.retry[name] = remove
}

// remove is clear for a whole file. Nobody can read one whose inode is bad.
func (l *leftovers) remove(dir disk.Dir, name string) {
	l.clear(name, func() error {
		if err := dir.Remove(name); !disk.BadInode(err) {
			return err
		}
		return nil
	})
}

func (l *leftovers) forget(name string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.retry, name)
}

func (l *leftovers) all() map[string]func() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return maps.Clone(l.retry)
}

// Leftovers implements Bucket.
func (l *leftovers) Leftovers() []string {
	all := l.all()
	for _, name := range slices.Sorted(maps.Keys(all)) {
		l.clear(name, all[name])
	}
	return slices.Sorted(maps.Keys(l.all()))
}
