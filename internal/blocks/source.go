package blocks

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
)

// Source is a tree of files, whose names have slashes. It is only read.
type Source interface {
	// List returns the names of the files and of the directories in a directory. The root is "".
	List(ctx context.Context, dir string) (files, dirs []string, err error)
	// Copy writes out a file.
	Copy(ctx context.Context, name string, to io.Writer) error
}

// OpenSource returns the tree at a directory or an S3 URL.
func OpenSource(location string) (Source, error) {
	switch {
	case bucket.IsS3(location):
		return bucket.OpenTree(location)
	case bucket.IsDir(location):
		return localTree(location), nil
	}
	return nil, errors.New("blocks must be in a directory or at an s3:// URL")
}

type localTree string

func (t localTree) path(name string) string { return filepath.Join(string(t), name) }

func (t localTree) List(_ context.Context, dir string) (files, dirs []string, _ error) {
	entries, err := os.ReadDir(t.path(dir))
	for _, e := range entries {
		// A link counts as its target, and a broken one as a directory, so that a block behind it is missed aloud.
		if info, err := os.Stat(t.path(path.Join(dir, e.Name()))); err != nil || info.IsDir() {
			dirs = append(dirs, e.Name())
		} else {
			files = append(files, e.Name())
		}
	}
	return files, dirs, err
}

func (t localTree) Copy(_ context.Context, name string, to io.Writer) error {
	f, err := os.Open(t.path(name))
	if err != nil {
		return err
	}
	defer f.Close()
	_, err = io.Copy(to, f)
	return err
}

// onDisk calls read with a local directory that has a block. A remote block is there only meanwhile.
func onDisk(ctx context.Context, from Source, block string, read func(dir string) error) error {
	if local, ok := from.(localTree); ok {
		return read(local.path(block))
	}
	dir, err := os.MkdirTemp("", "stemma-block-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	if err := download(ctx, from, block, dir); err != nil {
		return fmt.Errorf("downloading it: %w", err)
	}
	return read(dir)
}

func download(ctx context.Context, from Source, dir, to string) error {
	files, dirs, err := from.List(ctx, dir)
	if err != nil {
		return err
	}
	for _, name := range files {
		f, err := os.Create(filepath.Join(to, name))
		if err != nil {
			return err
		}
		if err := errors.Join(from.Copy(ctx, path.Join(dir, name), f), f.Close()); err != nil {
			return err
		}
	}
	if !slices.Contains(dirs, chunksDir) {
		return nil
	}
	if err := os.Mkdir(filepath.Join(to, chunksDir), fs.ModePerm); err != nil {
		return err
	}
	return download(ctx, from, path.Join(dir, chunksDir), filepath.Join(to, chunksDir))
}
