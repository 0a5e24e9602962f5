package harness

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/corvane-telemetry/stemma/internal/launch"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
)

// Process is a node or a control process. Start runs it again after it has ended.
type Process struct{ launch.Process }

// Kill ends the process at once, if it runs, and waits until it is gone.
func (p Process) Kill(ctx context.Context) error { return p.end(ctx, syscall.SIGKILL) }

// Stop asks the process to end cleanly, if it runs, and waits until it is gone.
func (p Process) Stop(ctx context.Context) error { return p.end(ctx, syscall.SIGTERM) }

func (p Process) end(ctx context.Context, signal syscall.Signal) error {
	if err := p.Signal(signal); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	return p.Wait(ctx)
}

// Watch calls wait, and cuts it short with the end of the process's log if that exits.
func (p Process) Watch(ctx context.Context, wait func(context.Context) error) error {
	return launch.Watch(ctx, wait, p.Process)
}

// Pause freezes the process. Its connections stay open, and nothing answers on them.
func (p Process) Pause() error { return p.Signal(syscall.SIGSTOP) }

// Resume wakes a paused process.
func (p Process) Resume() error { return p.Signal(syscall.SIGCONT) }

// Node is one node of a Cluster. The methods that change its files are for a node that is down.
type Node struct {
	Process
	Admin *adminapi.Client

	cluster *Cluster
	s3      bucket.Bucket // opened when first needed
	diskCap DiskCap
}

// Each calls f for nodes, many at once, and returns the first error.
func Each(nodes []*Node, f func(*Node) error) error {
	const width = 32
	var group errgroup.Group
	group.SetLimit(width)
	for _, n := range nodes {
		group.Go(func() error {
			if err := f(n); err != nil {
				return fmt.Errorf("node %s: %w", n.ID, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// Start runs the node again, under the cap that its disk has.
func (n *Node) Start() error {
	if err := n.Process.Start(); err != nil || n.diskCap == (DiskCap{}) {
		return err
	}
	return n.CapDisk(n.diskCap)
}

// Run starts the node, and waits until it is ready.
func (n *Node) Run(ctx context.Context) error {
	if err := n.Start(); err != nil {
		return err
	}
	return n.AwaitReady(ctx)
}

// RestartWith stops the node, and runs it with one more variable, given as NAME=VALUE.
func (n *Node) RestartWith(ctx context.Context, variable string) error {
	if err := n.Stop(ctx); err != nil {
		return err
	}
	n.Command = append([]string{"env", variable}, n.Command...)
	return n.Run(ctx)
}

// Settle has the node flush, and merge all that it has, whatever its partners lack.
func (n *Node) Settle(ctx context.Context) error { return n.flushThen(ctx, n.ForceCompact) }

// Compact has the node flush, and merge as an operator's plain command does.
func (n *Node) Compact(ctx context.Context) error { return n.flushThen(ctx, n.Admin.Compact) }

func (n *Node) flushThen(ctx context.Context, merge func(context.Context) error) error {
	if err := n.Admin.Flush(ctx); err != nil {
		return err
	}
	return merge(ctx)
}

// Wipe gives the node an empty disk and an empty bucket. Its seal stays.
func (n *Node) Wipe(ctx context.Context) error {
	return errors.Join(n.EmptyBucket(ctx), os.RemoveAll(n.Dir))
}

// DropSeal imitates a reboot of the node's host.
func (n *Node) DropSeal() error { return os.RemoveAll(n.Seal) }

// Backup copies the node's directory, a local bucket included, to a new directory.
func (n *Node) Backup(to string) error { return os.CopyFS(to, os.DirFS(n.Dir)) }

// RollBack replaces the node's directory with a backup.
func (n *Node) RollBack(backup string) error {
	return errors.Join(os.RemoveAll(n.Dir), os.CopyFS(n.Dir, os.DirFS(backup)))
}

// Flip inverts count bytes of a file from offset on. The file may be in use.
func Flip(path string, offset int64, count int) error {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	buf := make([]byte, count)
	if _, err = f.ReadAt(buf, offset); err == nil {
		for i := range buf {
			buf[i] = ^buf[i]
		}
		_, err = f.WriteAt(buf, offset)
	}
	return errors.Join(err, f.Close())
}
