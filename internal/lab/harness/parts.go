package harness

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/storage/pack"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
)

// These methods reach a node's parts by name, in a directory, a pack or S3. One node
// takes one such call at a time.

// PartSizes returns the size of each of the node's part files.
func (n *Node) PartSizes(ctx context.Context) (map[string]int64, error) {
	sizes := map[string]int64{}
	if !bucket.IsS3(n.Bucket) {
		for path, size := range FileSizes(n.Bucket) {
			if strings.HasSuffix(path, part.Suffix) {
				sizes[filepath.Base(path)] = size
			} else if strings.HasSuffix(path, pack.Suffix) {
				table, err := pack.ReadFile(path)
				if err != nil {
					continue // it has just been deleted, or a test has damaged it
				}
				for m := range table.Members() {
					sizes[m.Name()] = m.Size
				}
			}
		}
		return sizes, nil
	}
	return sizes, n.onS3(func(b bucket.Bucket) error {
		objects, err := b.List(ctx)
		for _, object := range objects {
			if strings.HasSuffix(object.Name, ".part") {
				sizes[object.Name] = object.Size
			}
		}
		return err
	})
}

// LargestPart returns the name and size of the node's largest part file.
func (n *Node) LargestPart(ctx context.Context) (name string, size int64, err error) {
	sizes, err := n.PartSizes(ctx)
	for file, bytes := range sizes {
		if bytes > size {
			name, size = file, bytes
		}
	}
	if err == nil && name == "" {
		err = fmt.Errorf("node %s has no part files", n.ID)
	}
	return name, size, err
}

// ReadPart returns the bytes of a part file.
func (n *Node) ReadPart(ctx context.Context, name string) ([]byte, error) {
	if !bucket.IsS3(n.Bucket) {
		at, err := pack.Locate(filepath.Join(n.Bucket, name))
		if err != nil {
			return nil, err
		}
		content, err := os.ReadFile(at.Path)
		if err != nil {
			return nil, err
		}
		return content[at.Offset:][:at.Size], nil
	}
	sizes, err := n.PartSizes(ctx)
	if err != nil {
		return nil, err
	}
	if sizes[name] == 0 {
		return nil, fmt.Errorf("%s: %w", name, os.ErrNotExist)
	}
	return readObject(ctx, n.s3, name, sizes[name])
}

// WritePart creates a part file, or overwrites it.
func (n *Node) WritePart(ctx context.Context, name string, content []byte) error {
	if !bucket.IsS3(n.Bucket) {
		return os.WriteFile(filepath.Join(n.Bucket, name), content, 0o600)
	}
	return n.onS3(func(b bucket.Bucket) error {
		upload, err := b.Create(ctx, name)
		if err != nil {
			return err
		}
		defer upload.Abort()
		if _, err := upload.Write(content); err != nil {
			return err
		}
		return upload.Commit()
	})
}

// RemovePart deletes a part file.
func (n *Node) RemovePart(ctx context.Context, name string) error {
	if !bucket.IsS3(n.Bucket) {
		if _, err := pack.Locate(filepath.Join(n.Bucket, name)); err != nil {
			return err
		}
		local, err := bucket.Open(n.Bucket, "", "")
		if err != nil {
			return err
		}
		return local.Delete(ctx, name)
	}
	return n.onS3(func(b bucket.Bucket) error { return b.Delete(ctx, name) })
}

// FlipPart inverts count bytes of a part file from offset on. The node may be running.
func (n *Node) FlipPart(ctx context.Context, name string, offset int64, count int) error {
	if !bucket.IsS3(n.Bucket) {
		at, err := pack.Locate(filepath.Join(n.Bucket, name))
		if err != nil {
			return err
		}
		return Flip(at.Path, at.Offset+offset, count)
	}
	content, err := n.ReadPart(ctx, name)
	if err != nil {
		return err
	}
	if offset+int64(count) > int64(len(content)) {
		return fmt.Errorf("%s has only %d bytes", name, len(content))
	}
	for i := range int64(count) {
		content[offset+i] ^= 0xff
	}
	return n.WritePart(ctx, name, content)
}

// EmptyBucket deletes all the node's part files, and a local bucket's directory too.
func (n *Node) EmptyBucket(ctx context.Context) error {
	if !bucket.IsS3(n.Bucket) {
		return os.RemoveAll(n.Bucket)
	}
	return n.onS3(func(b bucket.Bucket) error {
		objects, err := b.List(ctx)
		for _, object := range objects {
			err = errors.Join(err, b.Delete(ctx, object.Name))
		}
		return err
	})
}

// onS3 calls use with the node's bucket. Its spool is not the node's, whose uploads it would clear.
func (n *Node) onS3(use func(bucket.Bucket) error) (err error) {
	if n.s3 == nil {
		if n.s3, err = bucket.Open(n.Bucket, n.cluster.plan.ID+"/"+n.ID, n.Dir+".spool"); err != nil {
			return err
		}
	}
	return use(n.s3)
}
