package main

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
)

// checkMounts keeps a node from taking an empty mount point for a wiped disk, and filling the root file system.
func (c *nodeCmd) checkMounts() error {
	if err := checkMounted(c.Dir); err != nil || c.Bucket == "" || bucket.IsS3(c.Bucket) {
		return err
	}
	return checkMounted(c.Bucket)
}

// checkMounted fails if path is, or would be created, on the same device as the root directory.
func checkMounted(path string) error {
	var root, found unix.Stat_t
	if err := unix.Stat("/", &root); err != nil {
		return err
	}
	for at := path; ; at = filepath.Dir(at) {
		switch err := unix.Stat(at, &found); {
		case errors.Is(err, fs.ErrNotExist) && at != filepath.Dir(at):
		case err != nil:
			return fmt.Errorf("--require-mount: %s: %w", at, err)
		case found.Dev == root.Dev:
			return fmt.Errorf("--require-mount: the data disk is not mounted: %s is on the root file system", path)
		default:
			return nil
		}
	}
}
