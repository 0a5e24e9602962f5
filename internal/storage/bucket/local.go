package bucket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

// uploadSuffix ends the name of a file that has not been committed.
const uploadSuffix = ".upload"

// InDir returns the bucket in dir. It changes nothing there, since the directory may turn out to be another node's.
func InDir(dir disk.Dir) Bucket {
	return packed{local{dir, new(leftovers), new(atomic.Bool)}, new(atomic.Int64)}
}

// Local returns the bucket in a directory that is known to be the caller's, and clears uploads that a crash left there.
func Local(dir disk.Dir) (Bucket, error) {
	b := InDir(dir)
	return b, b.DropUploads()
}

// clearUploads removes the unfinished uploads in dir. Any visitors see each file.
func (l *leftovers) clearUploads(dir disk.Dir, visitors ...func(disk.Entry)) error {
	entries, err := dir.List()
	if err != nil {
		return fmt.Errorf("list unfinished uploads: %w", err)
	}
	for _, e := range entries {
		if isUpload(e) {
			l.remove(dir, e.Name)
		}
		for _, visit := range visitors {
			visit(e)
		}
	}
	return nil
}

func isUpload(e disk.Entry) bool { return strings.HasSuffix(e.Name, uploadSuffix) }

type local struct {
	dir disk.Dir
	*leftovers
	// created says that an upload has begun, and so that the disk takes changes.
	created *atomic.Bool
}

func (b local) Sync() error { return b.dir.Sync() }

func (b local) Create(ctx context.Context, name string) (Upload, error) {
	file, temp, err := disk.CreateTemp(b.dir, name+uploadSuffix)
	if err != nil {
		return nil, err
	}
	if b.forget(temp); !b.created.Swap(true) {
		b.Leftovers()
	}
	file = disk.Bulk(ctx, file)
	return &localUpload{Writer: io.NewOffsetWriter(file, 0), dir: b.dir, left: b.leftovers, name: name, temp: temp, file: file}, nil
}

func (b local) Open(_ context.Context, name string) (Object, error) { return b.dir.Open(name) }

func (b local) Delete(_ context.Context, names ...string) error {
	for _, name := range names {
		err := b.dir.Remove(name)
		if errors.Is(err, fs.ErrNotExist) { // an abort may have failed to remove its upload
			err = b.dir.Remove(name + uploadSuffix)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return b.dir.Sync()
}

func (b local) List(context.Context) ([]disk.Entry, error) {
	entries, err := b.dir.List()
	if err != nil {
		return nil, err
	}
	// A process may have died between a rename and its sync. A file system such as squashfs has neither.
	if err := b.dir.Sync(); err != nil && !errors.Is(err, syscall.EINVAL) {
		return nil, err
	}
	return slices.DeleteFunc(entries, isUpload), nil
}

type localUpload struct {
	io.Writer
	dir  disk.Dir
	left *leftovers
	name string
	temp string
	file disk.File // nil once committed or aborted
}

func (u *localUpload) SkipCache() { disk.SkipCache(u.file) }

func (u *localUpload) Commit() error {
	if err := u.Place(); err != nil {
		return err
	}
	return u.dir.Sync()
}

// Place syncs the bytes before the rename, so that no crash leaves the final
// name on a torn file.
func (u *localUpload) Place() error {
	if u.file == nil {
		return fs.ErrClosed
	}
	err := errors.Join(u.file.Sync(), u.file.Close())
	u.file = nil
	if err == nil {
		err = u.dir.Rename(u.temp, u.name)
	}
	if err != nil {
		u.discard()
	}
	return err
}

func (u *localUpload) Abort() {
	if u.file != nil {
		_ = u.file.Close()
		u.file = nil
		u.discard()
	}
}

func (u *localUpload) discard() { u.left.remove(u.dir, u.temp) }
