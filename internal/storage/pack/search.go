package pack

import (
	"errors"
	"io"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

const (
	// maxSearchBytes is twice the size of the largest pack that is written.
	maxSearchBytes = 128 << 20
	// A search reads pieceBytes at once, and a piece that fails by sectors. It gives up after maxBadSectors.
	pieceBytes, sectorBytes, maxBadSectors = 1 << 20, 512, 256
)

// Read returns the table of the pack with the given id and size. If that is damaged, unreadable or
// not yet written, it returns a Partial one, of the parts whose own footers it finds.
func Read(file io.ReaderAt, id ID, size int64) (*Table, error) {
	t, cause := ReadTable(file, size)
	if cause == nil && t.ID != id {
		cause = ErrDamaged
	}
	if !disk.Unreadable(cause) {
		return t, cause
	}
	data, err := readAround(file, min(size, maxSearchBytes))
	if err != nil {
		return nil, err
	}
	t = &Table{ID: id, Partial: cause}
	for offset, f := range part.Find(data) {
		if Of(f.ID) == id {
			t.Add(Member{f.Day, f.ID, offset, f.Size})
		}
	}
	return t, nil
}

// readAround returns the first size bytes of a file, with zeros for the few sectors that the disk cannot read.
func readAround(file io.ReaderAt, size int64) ([]byte, error) {
	data, bad, offset := make([]byte, size), 0, int64(0)
	for piece := range slices.Chunk(data, pieceBytes) {
		if _, err := file.ReadAt(piece, offset); err == nil || errors.Is(err, io.EOF) {
			offset += int64(len(piece))
			continue
		}
		for sector := range slices.Chunk(piece, sectorBytes) {
			if _, err := file.ReadAt(sector, offset); err != nil && !errors.Is(err, io.EOF) {
				if bad++; bad > maxBadSectors || !disk.Unreadable(err) {
					return nil, err
				}
				clear(sector)
			}
			offset += int64(len(sector))
		}
	}
	return data, nil
}
