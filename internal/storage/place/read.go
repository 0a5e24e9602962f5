package place

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

// A failed read, or one that gives wrong bytes, is believed only if it repeats. It is then damage to that one file.

const (
	// readAttempts is how often a file is read before a failure is believed.
	readAttempts = 3
	// sectorBytes is the smallest piece of a file that is given up as unreadable.
	sectorBytes = 512
	// maxFailedReads bounds the search for what can be read of one file, since a failing disk may take seconds over each.
	maxFailedReads = 64
)

var errUnreadable = errors.New("it cannot be read")

// manifest reads a backup's manifest. One that cannot be had is damaged, unless it is gone or of a later version.
func (p Place) manifest(ctx context.Context, l *listing, id ID) (*Manifest, error) {
	name := string(id) + manifestSuffix
	if id == l.headless {
		remedy := "create an empty " + string(id) + begunSuffix
		if l.has(string(id) + doneSuffix) {
			remedy = "rename " + string(id) + doneSuffix + " to " + string(id) + begunSuffix
		}
		return nil, fmt.Errorf("%s: %w: it is missing; to give that backup up, %s", name, ErrDamaged, remedy)
	}
	m, err := p.readManifest(ctx, l, name)
	for attempt := 1; attempt < readAttempts && err != nil && !errors.Is(err, fs.ErrNotExist); attempt++ {
		// That shows whether the place answers at all. And a backup that an expiry has overtaken writes its manifest again, in another size.
		if l, err = p.list(ctx); err != nil {
			return nil, err
		}
		m, err = p.readManifest(ctx, l, name)
	}
	switch {
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case err == nil && m.ID != id:
		return nil, fmt.Errorf("%s: %w: it is that of %s", name, ErrDamaged, m.ID)
	case errors.Is(err, ErrDamaged), errors.Is(err, errLater), errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("%s: %w", name, err)
	case err != nil:
		return nil, unreadable(name, err)
	}
	for i := range m.Files {
		m.Files[i].listedIn = name
	}
	return m, nil
}

func (p Place) readManifest(ctx context.Context, l *listing, name string) (*Manifest, error) {
	if err := l.unknown[name]; err != nil {
		return nil, err
	} else if !l.has(name) {
		return nil, fs.ErrNotExist
	}
	encoded := make([]byte, l.sizes[name])
	if err := p.get(ctx, name, encoded); err != nil {
		return nil, err
	}
	return decodeManifest(encoded)
}

func unreadable(name string, err error) error {
	return fmt.Errorf("%s: %w: %w: %w", name, ErrDamaged, errUnreadable, err)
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

// Read fills buf, which has the file's size, and opens the part in it. If only some blocks are damaged,
// it returns the part beside the error. Any error but ErrDamaged is the place's, and not this file's.
func (p Place) Read(ctx context.Context, f File, buf []byte) (*part.Reader, error) {
	r, err := p.readOnce(ctx, f, buf)
	for attempt := 1; attempt < readAttempts && err != nil; attempt++ {
		// A server's refusal looks the same for one object as for all.
		if !errors.Is(err, ErrDamaged) && !disk.Unreadable(err) && !p.answers(ctx, f) {
			return nil, fmt.Errorf("%s: %w", f.Name, err)
		}
		r, err = p.readOnce(ctx, f, buf)
	}
	switch {
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case err == nil || errors.Is(err, ErrDamaged):
		return r, err
	case disk.Unreadable(err) && p.getAround(ctx, f.Name, buf):
		r, _ = f.open(buf) // the checksums show which blocks the zeros have spoilt
	}
	return r, unreadable(f.Name, err)
}

// answers reports whether the place gives the manifest that lists a file, or else a listing.
func (p Place) answers(ctx context.Context, f File) bool {
	if f.listedIn == "" {
		_, err := p.Bucket.List(ctx)
		return err == nil
	}
	return p.get(ctx, f.listedIn, make([]byte, 1)) == nil
}

func (p Place) readOnce(ctx context.Context, f File, buf []byte) (*part.Reader, error) {
	switch err := p.get(ctx, f.Name, buf); {
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	case errors.Is(err, ErrDamaged):
		return nil, fmt.Errorf("%s: %w", f.Name, err)
	case err != nil:
		return nil, err
	}
	return f.open(buf)
}

// open is Read, given the file's bytes.
func (f File) open(buf []byte) (*part.Reader, error) {
	r, err := part.Open(f.Name, bytes.NewReader(buf), f.Size, nil)
	switch {
	case isCorrupt(err):
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	case err != nil:
		return nil, fmt.Errorf("%s: %w", f.Name, err)
	case !f.isDescribedBy(r.Footer()):
		return nil, fmt.Errorf("%w: %s has other rows than the manifest says", ErrDamaged, f.Name)
	}
	if err := r.Check(buf); err != nil {
		return r, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return r, nil
}

// IntactRuns cuts some of a file's blocks at those that are damaged.
func IntactRuns(reader *part.Reader, blocks []part.Block) (runs [][]part.Block) {
	first := 0
	for i, b := range blocks {
		if reader.ReadRaw(blocks[i:i+1], make([]byte, b.Size)) != nil {
			runs, first = append(runs, blocks[first:i]), i+1
		}
	}
	return slices.DeleteFunc(append(runs, blocks[first:]), func(run []part.Block) bool { return len(run) == 0 })
}

// getAround is get, with zeros for what cannot be read. It reports whether the object could be opened.
func (p Place) getAround(ctx context.Context, name string, buf []byte) bool {
	object, err := p.Bucket.Open(ctx, name)
	if err != nil {
		return false
	}
	defer object.Close()
	var failed int
	var fill func(from, to int)
	fill = func(from, to int) {
		if failed < maxFailedReads {
			if n, _ := object.ReadAt(buf[from:to], int64(from)); n == to-from {
				return
			}
			failed++
		}
		if to-from <= sectorBytes || failed == maxFailedReads {
			clear(buf[from:to])
			return
		}
		middle := from + max((to-from)/2/sectorBytes, 1)*sectorBytes
		fill(middle, to) // without the footer, nothing is of use
		fill(from, middle)
	}
	fill(0, len(buf))
	return true
}

// Peek opens a file, and reads only what look asks for.
func (p Place) Peek(ctx context.Context, f File, look func(*part.Reader) error) error {
	object, err := p.Bucket.Open(ctx, f.Name)
	if err != nil {
		return err
	}
	defer object.Close()
	r, err := part.Open(f.Name, object, f.Size, nil)
	if err != nil {
		return err
	}
	return look(r)
}

// isDescribedBy allows for an entry that has only some of the file's writes.
func (f File) isDescribedBy(footer *part.Footer) bool {
	writer, _, _ := parseRowsName(f.Name)
	return f.Name == rowsName(writer, footer.Day, footer.ID) && footer.Extent.Contains(f.Extent)
}

func isCorrupt(err error) bool {
	_, corrupt := errors.AsType[*part.CorruptError](err)
	return corrupt
}
