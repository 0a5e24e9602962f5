package cluster

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// evict drops the files under dir from the page cache.
func evict(dir string) error {
	for path := range FileSizes(dir) {
		f, err := os.Open(path)
		if err != nil {
			return err
		}
		if err := errors.Join(f.Sync(), unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED), f.Close()); err != nil {
			return err
		}
	}
	return nil
}
