package harness

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

// blkioRoot is where the kernel's first version of cgroups has its controller for disks.
const blkioRoot = "/sys/fs/cgroup/blkio"

// DiskCap limits the bytes a second that a process reads from a disk, and writes to it. Zero is no limit.
//
// The kernel enforces it, so it holds for any build and a node cannot see round it. It needs root.
// What is read from the page cache does not count: see Evict.
type DiskCap struct {
	Read, Write int64
	// Operations limits the number of reads in a second, and that of writes.
	Operations int64
}

// Apply puts a process under the cap, on the disk that holds dir. There is one cgroup for each dir.
// The zero cap frees the process, if pid is not 0, and removes the cgroup.
func (c DiskCap) Apply(dir string, pid int) error {
	group := cgroupOf(dir)
	if c == (DiskCap{}) {
		return removeCgroup(group, pid)
	}
	if err := os.Mkdir(group, 0o750); err != nil && !errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("capping a disk needs root, and the blkio controller of cgroup v1: %w", err)
	}
	device, err := diskOf(dir)
	if err != nil {
		return err
	}
	return errors.Join(
		setCgroup(group, "blkio.throttle.read_bps_device", fmt.Sprint(device, " ", c.Read)),
		setCgroup(group, "blkio.throttle.write_bps_device", fmt.Sprint(device, " ", c.Write)),
		setCgroup(group, "blkio.throttle.read_iops_device", fmt.Sprint(device, " ", c.Operations)),
		setCgroup(group, "blkio.throttle.write_iops_device", fmt.Sprint(device, " ", c.Operations)),
		joinCgroup(group, pid),
	)
}

func cgroupOf(dir string) string {
	return filepath.Join(blkioRoot, fmt.Sprintf("stemma-%016x", xxh3.HashString(dir)))
}

func setCgroup(group, file, value string) error {
	return os.WriteFile(filepath.Join(group, file), []byte(value), 0)
}

// joinCgroup does nothing for pid 0, which the kernel would take for the caller.
func joinCgroup(group string, pid int) error {
	if pid == 0 {
		return nil
	}
	return setCgroup(group, "cgroup.procs", fmt.Sprint(pid))
}

func removeCgroup(group string, pid int) error {
	if _, err := os.Stat(group); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := joinCgroup(blkioRoot, pid); err != nil {
		return err
	}
	return os.Remove(group)
}

// diskOf returns "major:minor" of the whole disk that holds a directory, or will hold it once it is made.
func diskOf(dir string) (string, error) {
	var st unix.Stat_t
	if err := unix.Stat(dir, &st); errors.Is(err, fs.ErrNotExist) {
		return diskOf(filepath.Dir(dir))
	} else if err != nil {
		return "", fmt.Errorf("%s: %w", dir, err)
	}
	device, err := filepath.EvalSymlinks(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(st.Dev), unix.Minor(st.Dev)))
	if err != nil {
		return "", fmt.Errorf("%s is not on a disk that can be capped: %w", dir, err)
	}
	if _, err := os.Stat(filepath.Join(device, "partition")); err == nil {
		device = filepath.Dir(device)
	}
	number, err := os.ReadFile(filepath.Join(device, "dev"))
	return strings.TrimSpace(string(number)), err
}

// CapDisk caps the node's disk, now and after each Start. The zero cap lifts it.
func (n *Node) CapDisk(c DiskCap) error {
	if c == (DiskCap{}) && n.diskCap == c {
		return nil
	}
	n.diskCap = c
	return c.Apply(n.Dir, n.Pid())
}

// CapDisks gives every node the same cap.
func (c *Cluster) CapDisks(limit DiskCap) error {
	return Each(c.Nodes, func(n *Node) error { return n.CapDisk(limit) })
}

// CappedWrites returns the bytes that the nodes have written under their caps, the file system's own blocks included.
func (c *Cluster) CappedWrites() (total int64, err error) {
	for _, n := range c.Nodes {
		text, err := os.ReadFile(filepath.Join(cgroupOf(n.Dir), "blkio.throttle.io_service_bytes"))
		if err != nil {
			return 0, err
		}
		for line := range strings.Lines(string(text)) {
			var device string
			var bytes int64
			if _, err := fmt.Sscanf(line, "%s Write %d", &device, &bytes); err == nil {
				total += bytes
			}
		}
	}
	return total, nil
}

// Evict drops the files under dir from the page cache. The directory may be in use.
func Evict(dir string) error {
	for path := range FileSizes(dir) {
		f, err := os.Open(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err != nil {
			return err
		}
		fd := int(f.Fd())
		// Only clean pages can be dropped.
		written := unix.SyncFileRange(fd, 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
		if err := errors.Join(written, unix.Fadvise(fd, 0, 0, unix.FADV_DONTNEED), f.Close()); err != nil {
			return err
		}
	}
	return nil
}
