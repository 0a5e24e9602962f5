package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

func (d osDir) Stamp(name string) (stamp Stamp, err error) {
	dir, err := stat(string(d))
	if err != nil {
		return stamp, err
	}
	stamp.Mount = xxh3.HashString(fmt.Sprint(dir.Dev, mountMarks(dir.Dev)))
	file, err := stat(d.path(name))
	if err == nil {
		stamp.File = xxh3.HashString(fmt.Sprint(file.Ino, file.Ctim)) | 1
	} else if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return stamp, err
}

func stat(path string) (*unix.Stat_t, error) {
	var st unix.Stat_t
	if err := osCalls.call("stat", path, func() error { return statAt(unix.AT_FDCWD, path, &st, 0) }); err != nil {
		return nil, &fs.PathError{Op: "stamp", Path: path, Err: err}
	}
	return &st, nil
}

// mountMarks tells one mounting of a device from the next, since a copy of a whole device keeps its inodes.
// ext4 and XFS make a directory in sysfs each time. Unlike a mount's id, its inode is the same in every container.
func mountMarks(device uint64) (inodes []uint64) {
	link, err := os.Readlink(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(device), unix.Minor(device)))
	if err != nil {
		return nil
	}
	for _, kind := range []string{"ext4", "xfs"} {
		var st unix.Stat_t
		if unix.Stat(filepath.Join("/sys/fs", kind, filepath.Base(link)), &st) == nil {
			inodes = append(inodes, st.Ino)
		}
	}
	return inodes
}
