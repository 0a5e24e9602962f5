package salvage

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/storage/labelfile"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

// copyBytes is how much is copied at once, and so how much one read error costs.
const copyBytes = 64 << 10

// copyFiles copies a data directory, less any parts and label files. A failing disk is worth salvaging too, so
// what cannot be read is left as zeros, for the store to find as damage, and the file is named.
func copyFiles(to, from disk.Dir) (uncopied []string, err error) {
	entries, err := from.List()
	if err != nil {
		return nil, err
	}
	for _, e := range entries {
		if hasRows(e) || strings.Contains(e.Name, labelfile.Suffix) { // or a draft of one
			continue
		}
		readable, err := copyFile(to, from, e)
		if err != nil {
			return nil, err
		} else if !readable {
			uncopied = append(uncopied, e.Name)
		}
	}
	return uncopied, nil
}

func copyFile(to, from disk.Dir, e disk.Entry) (readable bool, err error) {
	source, err := from.Open(e.Name)
	if disk.Unreadable(err) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer source.Close()
	target, err := to.Create(e.Name)
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, target.Close()) }()
	size, sizeErr := source.Size()
	size, readable = max(size, e.Size), sizeErr == nil
	buf := make([]byte, copyBytes)
	for at := int64(0); at < size; at += copyBytes {
		piece := buf[:min(copyBytes, size-at)]
		if n, err := source.ReadAt(piece, at); err != nil && (n < len(piece) || !errors.Is(err, io.EOF)) {
			readable = false
			clear(piece[n:])
		}
		if _, err := target.WriteAt(piece, at); err != nil {
			return false, err
		}
	}
	return readable, nil
}

// overlay is a bucket that reads base, and keeps its changes in added.
type overlay struct{ base, added bucket.Bucket }

func (o overlay) Create(ctx context.Context, name string) (bucket.Upload, error) {
	return o.added.Create(ctx, name)
}

func (o overlay) Open(ctx context.Context, name string) (bucket.Object, error) {
	object, err := o.added.Open(ctx, name)
	if errors.Is(err, fs.ErrNotExist) {
		return o.base.Open(ctx, name)
	}
	return object, err
}

// Delete leaves an object of base in place. The store has stopped listing it, which is enough.
func (o overlay) Delete(ctx context.Context, names ...string) error {
	return o.added.Delete(ctx, names...)
}

// List fails for a pack that S3 has not answered for. A node would look again later, but a salvage would leave its rows out.
func (o overlay) List(ctx context.Context) ([]disk.Entry, error) {
	base, baseErr := o.base.List(ctx)
	if i := slices.IndexFunc(base, bucket.Unanswered); i >= 0 {
		return nil, base[i].Err
	}
	added, addedErr := o.added.List(ctx)
	all := slices.Concat(base, added)
	slices.SortFunc(all, func(a, b disk.Entry) int { return strings.Compare(a.Name, b.Name) })
	return all, errors.Join(baseErr, addedErr)
}

func (o overlay) Sync() error { return o.added.Sync() }

func (o overlay) DropUploads() error { return o.added.DropUploads() }

func (o overlay) Leftovers() []string { return o.added.Leftovers() }
