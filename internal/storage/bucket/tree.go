package bucket

import (
	"context"
	"errors"
	"io"
	"strings"

	"github.com/minio/minio-go/v7"
)

// Tree reads another program's objects in S3, whose names have slashes.
type Tree struct{ bucket *s3 }

// OpenTree returns the objects under a URL such as S3 takes.
func OpenTree(location string) (Tree, error) {
	b, err := dialS3(location, "")
	return Tree{b}, err
}

// List returns the names of the objects and of the directories in a directory. The root is "".
func (t Tree) List(ctx context.Context, dir string) (files, dirs []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	start := strings.TrimLeft(dir+"/", "/")
	err = t.bucket.each(ctx, start, func(name string, _ minio.ObjectInfo) {
		switch name, isDir := strings.CutSuffix(strings.TrimPrefix(name, start), "/"); {
		case name == "" || strings.Contains(name, "/"):
		case isDir:
			dirs = append(dirs, name)
		default:
			files = append(files, name)
		}
	})
	return files, dirs, err
}

// Copy writes out an object, a range at a time, so that a broken connection costs little.
func (t Tree) Copy(ctx context.Context, name string, to io.Writer) error {
	const firstBytes, mostBytes = 64 << 10, 32 << 20
	object := t.bucket.object(ctx, name)
	var buf []byte
	for offset := int64(0); ; {
		if size := min(max(8*offset, firstBytes), mostBytes); size > int64(len(buf)) {
			buf = make([]byte, size)
		}
		n, err := object.ReadAt(buf, offset)
		if _, err := to.Write(buf[:n]); err != nil {
			return err
		}
		if offset += int64(n); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}
