package harness

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"

	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
)

// BackUpS3 copies the objects of a stopped node's bucket on S3 to a directory. A local bucket is in the node's own, so it does nothing for that.
func (n *Node) BackUpS3(ctx context.Context, to string) error {
	if !bucket.IsS3(n.Bucket) {
		return nil
	}
	if err := os.MkdirAll(to, 0o700); err != nil {
		return err
	}
	return n.onS3(func(b bucket.Bucket) error {
		objects, err := b.List(ctx)
		if err != nil {
			return err
		}
		for _, o := range objects {
			content, err := readObject(ctx, b, o.Name, o.Size)
			if err == nil {
				err = os.WriteFile(filepath.Join(to, o.Name), content, 0o600)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// RollBackS3 leaves a bucket on S3 with just the objects that BackUpS3 copied.
func (n *Node) RollBackS3(ctx context.Context, backup string) error {
	if !bucket.IsS3(n.Bucket) {
		return nil
	}
	files, err := os.ReadDir(backup)
	if err = errors.Join(err, n.EmptyBucket(ctx)); err != nil {
		return err
	}
	for _, file := range files {
		content, err := os.ReadFile(filepath.Join(backup, file.Name()))
		if err == nil {
			err = n.WritePart(ctx, file.Name(), content)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func readObject(ctx context.Context, b bucket.Bucket, name string, size int64) ([]byte, error) {
	object, err := b.Open(ctx, name)
	if err != nil {
		return nil, err
	}
	content := make([]byte, size)
	_, err = io.ReadFull(io.NewSectionReader(object, 0, size), content)
	return content, errors.Join(err, object.Close())
}
