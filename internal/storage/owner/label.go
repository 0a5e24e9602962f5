// Package owner labels a node's data directory, bucket and seal with the cluster and the node that
// they belong to. A mistaken setting then stops a start, where it would have mixed or deleted
// another's rows. docs/formats/owner.md has the bytes.
package owner

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// The names of the labels. They differ because one directory may be both --dir and --bucket.
const (
	DiskFile   = "disk.owner"
	BucketFile = "bucket.owner"
	SealFile   = "seal.owner"
)

// Magic opens a label.
const Magic = "STOW"

const (
	version       = 1
	headerBytes   = len(Magic) + 1
	checksumBytes = 8
	// maxLabelBytes has room for the longest path.
	maxLabelBytes = 8 << 10
	// maxSpares bounds the names that a label may have, after its inodes were corrupt.
	maxSpares = 16
)

var errDamaged = errors.New("the label is damaged")

// A path may be any bytes.
var decoding, _ = cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid}.DecMode()

// Label says whose a place is. The zero Label is that of a place which has none.
type Label struct {
	// Cluster is 0 until the cluster has formed.
	Cluster quorum.ClusterID `cbor:"1,keyasint"`
	Node    quorum.NodeID    `cbor:"2,keyasint"`
	// Disk is the id of the data disk. Of two disks with one node's id, it is the one that may change the bucket.
	Disk uint64 `cbor:"3,keyasint"`
	// Bucket, in a disk's label, is where that disk keeps its parts.
	Bucket string `cbor:"4,keyasint,omitempty"`
}

func (l Label) exists() bool { return l.Node != "" }

func (l Label) String() string {
	if l.Cluster == 0 {
		return fmt.Sprintf("node %s of a cluster that had not formed", l.Node)
	}
	return fmt.Sprintf("node %s of the cluster with the identity %v", l.Node, l.Cluster)
}

func (l Label) encode() []byte {
	body, err := cbor.Marshal(l)
	if err != nil {
		panic(err) // a Label has no field that can fail to encode
	}
	b := append(append([]byte(Magic), version), body...)
	return binary.LittleEndian.AppendUint64(b, xxh3.Hash(b))
}

func decode(r io.ReaderAt) (l Label, err error) {
	b := make([]byte, maxLabelBytes)
	n, err := r.ReadAt(b, 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return Label{}, err
	}
	end := n - checksumBytes
	switch {
	case end < headerBytes || string(b[:len(Magic)]) != Magic || binary.LittleEndian.Uint64(b[end:]) != xxh3.Hash(b[:end]):
		return Label{}, errDamaged
	case b[len(Magic)] != version:
		return Label{}, fmt.Errorf("the label has version %d, and this build reads version %d", b[len(Magic)], version)
	}
	return l, decoding.Unmarshal(b[headerBytes:end], &l)
}

// read returns the label of a place. A damaged one counts as none, so that a flipped bit does not keep a node down.
// So does one that S3 has archived: a node that had taken the bucket over would have written a new one.
func read(ctx context.Context, place bucket.Bucket, name string) (l Label, err error) {
	for spare := range maxSpares {
		if l, err = readFile(ctx, place, disk.SpareName(name, spare)); !disk.BadInode(err) {
			break
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, errDamaged) && !errors.Is(err, bucket.ErrArchived) && !disk.BadInode(err) {
		return Label{}, fmt.Errorf("read %s: %w", name, err)
	}
	return l, nil
}

func readFile(ctx context.Context, place bucket.Bucket, name string) (Label, error) {
	object, err := place.Open(ctx, name)
	if err != nil {
		return Label{}, err
	}
	defer object.Close()
	return decode(object)
}

// write replaces the label of a place, atomically and durably. It takes the first of its names whose inode is not corrupt, as read does.
func write(ctx context.Context, place bucket.Bucket, name string, l Label) (err error) {
	for spare := range maxSpares {
		file := disk.SpareName(name, spare)
		if err = writeFile(ctx, place, file, l); !disk.BadInode(err) {
			break
		}
		if _, unread := readFile(ctx, place, file); !disk.BadInode(unread) {
			break // read would stop here
		}
	}
	return err
}

func writeFile(ctx context.Context, place bucket.Bucket, name string, l Label) error {
	upload, err := place.Create(ctx, name)
	if err == nil {
		defer upload.Abort()
		_, err = upload.Write(l.encode())
	}
	if err == nil {
		err = upload.Commit()
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", name, err)
	}
	return nil
}

// OfDisk returns the label of a data directory, which it only reads.
func OfDisk(dir disk.Dir) (Label, error) {
	return read(context.Background(), bucket.InDir(dir), DiskFile)
}

// Dump prints a label.
func Dump(w io.Writer, file disk.File) error {
	l, err := decode(file)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(w, "%s version %d\ncluster %v\nnode %s\ndisk %016x\nbucket %q\n", Magic, version, l.Cluster, l.Node, l.Disk, l.Bucket)
	return err
}

// OfBucket returns the label of a bucket, which it only reads.
func OfBucket(ctx context.Context, b bucket.Bucket) (Label, error) { return read(ctx, b, BucketFile) }

// rereadPause comes between a start's attempts to read a label.
const rereadPause = time.Second

// unreadable reports whether a local disk has refused to read the named label. A lack of permission is the operator's to mend.
func (p *Places) unreadable(name string, err error) bool {
	return disk.Unreadable(err) && !errors.Is(err, fs.ErrPermission) && (name != BucketFile || !p.cfg.RemoteBucket)
}

// read returns the label of a place. One that has been unreadable for disk.Patience counts as damaged, and so as none.
func (p *Places) read(ctx context.Context, place bucket.Bucket, name string) (Label, error) {
	label, err := read(ctx, place, name)
	now := p.cfg.Runtime.Uptime()
	if !p.unreadable(name, err) {
		p.unreadSince.Delete(name)
	} else if since, _ := p.unreadSince.LoadOrStore(name, now); now-since.(time.Duration) >= disk.Patience { //nolint:forcetypeassert // as stored
		return Label{}, nil
	}
	return label, err
}

// readPatiently is read for a start, which waits for that verdict.
func (p *Places) readPatiently(ctx context.Context, place bucket.Bucket, name string) (Label, error) {
	for {
		if label, err := p.read(ctx, place, name); !p.unreadable(name, err) || !sched.Sleep(ctx, p.cfg.Runtime, rereadPause) {
			return label, err
		}
	}
}
