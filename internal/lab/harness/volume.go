package harness

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// Volume is a file system that holds one node's directory and nothing else, so
// that it can be hurt as a whole while the machine's own is spared. It needs root.
type Volume struct {
	node  *Node
	image string
}

// Mount moves the directory of a node that is down onto a new volume of some bytes.
func (n *Node) Mount(ctx context.Context, bytes int64) (*Volume, error) {
	v, aside := &Volume{node: n, image: n.Dir + ".img"}, n.Dir+".aside"
	if err := run(ctx, "mkfs.ext4", "-q", "-F", "-m0", "-d", n.Dir, v.image, fmt.Sprint(bytes>>10, "k")); err != nil {
		return nil, err
	}
	if err := errors.Join(os.Rename(n.Dir, aside), os.Mkdir(n.Dir, 0o750), os.RemoveAll(aside)); err != nil {
		return nil, err
	}
	if err := run(ctx, "mount", "-o", "loop", v.image, n.Dir); err != nil {
		return nil, fmt.Errorf("a disk of a node's own needs root: %w", err)
	}
	return v, os.Remove(filepath.Join(n.Dir, "lost+found"))
}

// Unmount kills the node and moves its directory back, even if ctx has ended. The volume has been mended.
func (v *Volume) Unmount(ctx context.Context) error {
	ctx = context.WithoutCancel(ctx)
	if err := v.node.Kill(ctx); err != nil {
		return err
	}
	dir, copied := v.node.Dir, v.node.Dir+".aside"
	// Lazily, since a process that another test is just starting may still have inherited one of the copied files.
	if err := errors.Join(os.CopyFS(copied, os.DirFS(dir)), run(ctx, "umount", "--lazy", dir)); err != nil {
		return err
	}
	return errors.Join(os.Remove(dir), os.Rename(copied, dir), os.Remove(v.image))
}

// Freeze has every write wait until mend.
func (v *Volume) Freeze(ctx context.Context) (mend func() error, err error) {
	thaw := func() error { return run(context.WithoutCancel(ctx), "fsfreeze", "--unfreeze", v.node.Dir) }
	return thaw, run(ctx, "fsfreeze", "--freeze", v.node.Dir)
}

// Throttle allows the node some writes a second, and as many reads, until mend.
func (v *Volume) Throttle(operations int64) (mend func() error, err error) {
	return func() error { return v.node.CapDisk(DiskCap{}) }, v.node.CapDisk(DiskCap{Operations: operations})
}

// Fill takes all free space until mend. Space that the node frees later stays free.
func (v *Volume) Fill() (mend func() error, err error) {
	f, err := os.Create(filepath.Join(v.node.Dir, "ballast"))
	if err != nil {
		return nil, err
	}
	for size, step := int64(0), int64(1<<30); step >= 1<<10; {
		if unix.Fallocate(int(f.Fd()), 0, size, step) == nil {
			size += step
		} else {
			step /= 2
		}
	}
	return func() error { return os.Remove(f.Name()) }, f.Close()
}

// RefuseWrites has every write of the running node to a file fail until mend, as on a disk that has
// turned read-only. It needs neither root nor a volume. The node's log, being a file, stops too.
func (n *Node) RefuseWrites() (mend func() error, err error) {
	var before unix.Rlimit
	pid := n.Pid()
	if pid == 0 { // which the kernel would take for the caller
		return nil, fmt.Errorf("%s is not running", n.ID)
	}
	if err := unix.Prlimit(pid, unix.RLIMIT_FSIZE, nil, &before); err != nil {
		return nil, err
	}
	mend = func() error { return unix.Prlimit(pid, unix.RLIMIT_FSIZE, &before, nil) }
	return mend, unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Max: before.Max}, nil)
}

func run(ctx context.Context, program string, args ...string) error {
	if output, err := exec.CommandContext(ctx, program, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %.500s", program, err, output)
	}
	return nil
}

// These are EXT4_IOC_SHUTDOWN and EXT4_GOING_FLAGS_NOLOGFLUSH.
const shutDown, withoutFlushing = 0x8004587d, 2

// CutPower has the volume forget all that was not synced. Nothing more can be read or written until RestorePower.
func (v *Volume) CutPower() error {
	dir, err := os.Open(v.node.Dir)
	if err != nil {
		return err
	}
	return errors.Join(unix.IoctlSetPointerInt(int(dir.Fd()), shutDown, withoutFlushing), dir.Close())
}

// RestorePower mounts the volume again, as a boot would. Its node is down.
func (v *Volume) RestorePower(ctx context.Context) error {
	ctx = context.WithoutCancel(ctx)
	// Another mount namespace may keep the dead file system alive, and the same image would give that one again.
	copied := v.image + ".new"
	if err := errors.Join(run(ctx, "cp", "--sparse=always", v.image, copied), run(ctx, "umount", "--lazy", v.node.Dir)); err != nil {
		return err
	}
	if err := os.Rename(copied, v.image); err != nil {
		return err
	}
	return run(ctx, "mount", "-o", "loop", v.image, v.node.Dir)
}
