package harness

import (
	"context"
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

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
