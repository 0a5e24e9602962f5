package main

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/sys/dirlock"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

// reserveBytes is the least room that a node keeps for when its disk is full. The store adds what its index and log need.
const reserveBytes = 4 << 20

// openParts returns how many parts may be open, so that most descriptors are left for work.
func openParts() int {
	const share = 4
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return 0
	}
	return int(limit.Cur / share)
}

// openStorage fills in cfg's directories and bucket. The caller has locked --dir.
// The function that it returns unlocks the bucket and the seal.
func (c *nodeCmd) openStorage(cfg *node.Config, log *slog.Logger) (release func(), err error) {
	if cfg.Dir, err = disk.OpenDir(c.Dir); err != nil {
		return nil, fmt.Errorf("--dir: %w", err)
	}
	releaseBucket, err := c.openBucket(cfg)
	if err != nil {
		return nil, fmt.Errorf("--bucket: %w", err)
	}
	releaseSeal, err := c.openSeal(cfg, log)
	if err != nil {
		releaseBucket()
		return nil, err
	}
	return func() {
		releaseSeal()
		releaseBucket()
	}, nil
}

// openBucket locks a directory before it opens it. Two nodes in one would each take
// the other's parts for leftovers, and delete them. On S3 each has its own prefix.
func (c *nodeCmd) openBucket(cfg *node.Config) (release func(), err error) {
	location := cmp.Or(c.Bucket, filepath.Join(c.Dir, "bucket"))
	release = func() {}
	if bucket.IsDir(location) && !sameFile(location, c.Dir) {
		if cfg.BucketDir, err = disk.OpenDir(location); err != nil {
			return nil, err
		}
		if release, err = dirlock.Lock(location); err != nil {
			return nil, err
		}
	}
	if cfg.Bucket, err = bucket.Open(location, c.Cluster+"/"+c.ID, filepath.Join(c.Dir, "uploads")); err != nil {
		release()
		return nil, err
	}
	cfg.RemoteBucket, cfg.BucketPlace = bucket.IsS3(location), c.bucketPlace(location)
	return release, nil
}

// bucketPlace names the bucket for the disk's label. One inside --dir moves with it, and is named from there.
func (c *nodeCmd) bucketPlace(location string) string {
	if bucket.IsS3(location) {
		return bucket.Place(location, c.Cluster+"/"+c.ID)
	}
	if absolute, err := filepath.Abs(location); err == nil {
		location = absolute
	}
	if inside, err := filepath.Rel(c.Dir, location); err == nil && filepath.IsLocal(inside) {
		return filepath.Join("DIR", inside)
	}
	return location
}

func sameFile(a, b string) bool {
	first, firstErr := os.Stat(a)
	second, secondErr := os.Stat(b)
	return firstErr == nil && secondErr == nil && os.SameFile(first, second)
}

func (c *nodeCmd) openSeal(cfg *node.Config, log *slog.Logger) (release func(), err error) {
	if c.Seal == noSeal {
		log.Info("running with --seal none: after a crash, this node serves a shard's queries only once both its partners have answered")
		return func() {}, nil
	}
	seal := cmp.Or(c.Seal, filepath.Join("/dev/shm", "stemma-"+c.Cluster, c.ID))
	if cfg.Seal, err = disk.OpenDir(seal); err == nil {
		err = checkVolatile(seal)
	}
	if err != nil {
		return nil, fmt.Errorf("--seal %s: %w", seal, err)
	}
	cfg.Seal = disk.InMemory(cfg.Seal)
	return dirlock.Acquire(seal)
}

// checkVolatile refuses a directory that survives a reboot. The seal is never
// fsynced, so there it could come back stale and still look whole.
func checkVolatile(dir string) error {
	var fs unix.Statfs_t
	if err := unix.Statfs(dir, &fs); err != nil {
		return err
	}
	if fs.Type != unix.TMPFS_MAGIC {
		return errors.New("not on a tmpfs; name a directory that a reboot empties, or none")
	}
	return nil
}
