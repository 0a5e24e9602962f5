// Package place keeps the backups of one cluster in a bucket. docs/formats/backup.md gives the names and bytes.
//
// Rows lie in immutable parts that backups share, and each backup has a manifest that lists all that it needs.
// Nothing is locked. Backups only add files, and an expiry first raises a floor, which a backup
// looks at after it has written its manifest. So at least one of the two sees the other (draft.go, expire.go).
package place

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// filesAtOnce is how many files are read or deleted side by side, since each may be a round trip to S3.
const filesAtOnce = 16

// Place is where backups are kept.
type Place struct {
	Runtime sched.Runtime
	Bucket  bucket.Bucket
}

// listing is the names in a place at about one moment.
type listing struct {
	sizes map[string]int64
	// names, clusters and backups are sorted.
	names, clusters []string
	// backups are those that have not expired, finished or not.
	backups []ID
	// floor is the backup before which all have expired.
	floor ID
}

func (p Place) list(ctx context.Context) (*listing, error) {
	entries, err := p.Bucket.List(ctx)
	if err != nil {
		return nil, err
	}
	l := &listing{sizes: make(map[string]int64, len(entries))}
	for _, e := range entries {
		l.names, l.sizes[e.Name] = append(l.names, e.Name), e.Size
		if cluster, ok := strings.CutSuffix(e.Name, clusterSuffix); ok {
			l.clusters = append(l.clusters, cluster)
		}
		if id, ok := idIn(e.Name, floorSuffix); ok {
			l.floor = max(l.floor, id)
		}
		for _, suffix := range []string{manifestSuffix, begunSuffix} {
			if id, ok := idIn(e.Name, suffix); ok {
				l.backups = append(l.backups, id)
			}
		}
	}
	l.backups = slices.DeleteFunc(slices.Compact(l.backups), func(id ID) bool { return id < l.floor })
	return l, nil
}

func (l *listing) has(name string) bool {
	_, ok := l.sizes[name]
	return ok
}

func (l *listing) finished(id ID) bool {
	return l.has(string(id)+manifestSuffix) && !l.has(string(id)+begunSuffix)
}

// fault says what a listing shows to be wrong with a file, if anything.
func (l *listing) fault(f File) string {
	switch {
	case !l.has(f.Name):
		return f.Name + " is missing"
	case l.sizes[f.Name] != f.Size:
		return fmt.Sprintf("%s has %d bytes, not %d", f.Name, l.sizes[f.Name], f.Size)
	case l.has(f.Name + damagedSuffix):
		return f.Name + " is damaged"
	}
	return ""
}

// manifest reads a backup's manifest.
func (p Place) manifest(ctx context.Context, l *listing, id ID) (m *Manifest, err error) {
	name := string(id) + manifestSuffix
	encoded := make([]byte, max(l.sizes[name], 0))
	if err = p.get(ctx, name, encoded); err == nil {
		m, err = decodeManifest(encoded)
	}
	if err == nil && m.ID != id {
		err = fmt.Errorf("%w: it is that of %s", ErrDamaged, m.ID)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return m, nil
}

// get fills buf from the start of an object.
func (p Place) get(ctx context.Context, name string, buf []byte) error {
	object, err := p.Bucket.Open(ctx, name)
	if err != nil {
		return err
	}
	defer object.Close()
	n, err := object.ReadAt(buf, 0)
	switch {
	case n == len(buf):
		return nil
	case errors.Is(err, io.EOF):
		return fmt.Errorf("%w: it is cut short", ErrDamaged)
	}
	return err
}

func (p Place) put(ctx context.Context, name string, content []byte) error {
	upload, err := p.Bucket.Create(ctx, name)
	if err != nil {
		return err
	}
	defer upload.Abort()
	if _, err := upload.Write(content); err != nil {
		return err
	}
	return upload.Commit()
}

// Read fills buf, which has the file's size, and opens the part in it. It does not check the blocks.
func (p Place) Read(ctx context.Context, f File, buf []byte) (r *part.Reader, err error) {
	if err = p.get(ctx, f.Name, buf); err == nil {
		r, err = part.Open(f.Name, bytes.NewReader(buf), f.Size, nil)
	}
	switch {
	case isCorrupt(err) || errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	case err != nil:
		return nil, fmt.Errorf("%s: %w", f.Name, err)
	case !f.isDescribedBy(r.Footer()):
		return nil, fmt.Errorf("%w: %s has other rows than the manifest says", ErrDamaged, f.Name)
	}
	return r, nil
}

func (f File) isDescribedBy(footer *part.Footer) bool {
	writer, _, _ := parseRowsName(f.Name)
	return f.Name == rowsName(writer, footer.Day, footer.ID) && f.Extent.Equal(footer.Extent)
}

func isCorrupt(err error) bool {
	_, corrupt := errors.AsType[*part.CorruptError](err)
	return corrupt
}
