package pack

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/corvane-telemetry/stemma/internal/storage/part"
)

// Location is some bytes of a file of the operating system.
type Location struct {
	Path         string
	Offset, Size int64
}

// Locate is for tools that take the path of a part. It finds the file at path, or else a part of that name in a pack beside it.
func Locate(path string) (Location, error) {
	info, missing := os.Stat(path)
	if missing == nil {
		return Location{Path: path, Size: info.Size()}, nil
	}
	day, id, isPart := part.ParseName(filepath.Base(path))
	if !isPart || !errors.Is(missing, fs.ErrNotExist) {
		return Location{}, missing
	}
	path = filepath.Join(filepath.Dir(path), Of(id).Name())
	table, err := ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return Location{}, missing
	} else if err != nil {
		return Location{}, err
	}
	if m, ok := table.Find(day, id); ok {
		return Location{path, m.Offset, m.Size}, nil
	}
	return Location{}, missing
}

// ReadFile returns the table of the pack at path.
func ReadFile(path string) (*Table, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return ReadTable(file, info.Size())
}
