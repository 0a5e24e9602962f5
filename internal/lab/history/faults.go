package history

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/proxy"
	"github.com/corvane-telemetry/stemma/internal/storage/labelfile"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

// fault is one kind of harm. Its function inflicts it, holds it, and ends it.
type fault struct {
	name    string
	inflict func(*blow) error
	// destroys says that it loses data. An episode has at most one such fault, so a copy of every row survives.
	destroys bool
	// tolerated says that, as an episode's only fault, it must cost clients of other nodes nothing.
	tolerated bool
	// control says that it takes the episode's control process, and alone that it takes everything.
	control, alone bool
	// machine says that it takes all nodes of one, and has no company.
	machine bool
	// unseals says that its node restarts without a seal that it can use.
	unseals bool
}

var faults = []fault{
	{name: "kill", inflict: (*blow).kill, tolerated: true},
	{name: "stop", inflict: (*blow).stop, tolerated: true},
	{name: "pause", inflict: (*blow).pause, tolerated: true},
	{name: "reboot", inflict: (*blow).reboot, unseals: true, tolerated: true},
	{name: "drain", inflict: (*blow).drain, tolerated: true},
	{name: "wipe", inflict: (*blow).wipe, destroys: true, tolerated: true},
	{name: "roll back", inflict: (*blow).rollBack, destroys: true, tolerated: true},
	{name: "damage parts", inflict: (*blow).damageParts, destroys: true, tolerated: true},
	{name: "damage any file", inflict: (*blow).damageAny, destroys: true, tolerated: true},
	{name: "spoil parts", inflict: (*blow).spoilParts, destroys: true, tolerated: true},
	{name: "no descriptors", inflict: (*blow).noDescriptors, tolerated: true},
	{name: "isolate", inflict: (*blow).isolate, tolerated: true},
	{name: "cut one way", inflict: (*blow).cutOneWay},
	{name: "cut in two", inflict: (*blow).cutInTwo},
	{name: "cut some links", inflict: (*blow).cutLinks},
	{name: "refuse writes", inflict: (*blow).refuseWrites, tolerated: true},
	{name: "unreachable", inflict: (*blow).unreachable, tolerated: true},
	{name: "slow link", inflict: (*blow).slowLink, tolerated: true},
	{name: "flap", inflict: (*blow).flap, tolerated: true},
	{name: "kill control", inflict: (*blow).killControl, control: true, tolerated: true},
	{name: "pause control", inflict: (*blow).pauseControl, control: true, tolerated: true},
	{name: "wipe control", inflict: (*blow).wipeControl, control: true, destroys: true, tolerated: true},
	{name: "roll back control", inflict: (*blow).rollBackControl, control: true, destroys: true, tolerated: true},
	{name: "kill all control", inflict: (*blow).killAllControl, control: true, tolerated: true},
	{name: "kill everything", inflict: (*blow).killEverything, alone: true},
}

// blow is one fault being inflicted. No other blow touches its node meanwhile.
type blow struct {
	*trial
	ctx    context.Context
	name   string
	random *rand.Rand
	node   *harness.Node
	length time.Duration
	// keepsSeal says that the node may lose its data, but not its seal too.
	keepsSeal bool
}

func (b *blow) coin() bool { return b.random.IntN(2) == 0 }

// hold lets the fault last, and records it with the nodes that are down meanwhile.
func (b *blow) hold(down ...*harness.Node) {
	start := b.record.now()
	sleep(b.ctx, b.length)
	b.record.add(Event{Start: start, Fault: &Fault{Name: b.name, Down: harness.URLs(down...)}})
}

// restart ends the node, changes its files, and starts it again.
func (b *blow) restart(end func(context.Context) error, change func() error) error {
	if err := errors.Join(end(b.ctx), change()); err != nil {
		return err
	}
	b.hold(b.node)
	return b.node.Start()
}

func nothing() error { return nil }

func (b *blow) kill() error   { return b.restart(b.node.Kill, nothing) }
func (b *blow) stop() error   { return b.restart(b.node.Stop, nothing) }
func (b *blow) reboot() error { return b.restart(b.node.Kill, b.node.DropSeal) }

// endSomehow kills or stops the node, and may take its seal.
func (b *blow) endSomehow(ctx context.Context) error {
	how, end := "killed", b.node.Kill
	if b.random.IntN(3) == 0 {
		how, end = "stopped", b.node.Stop
	}
	err := end(ctx)
	if b.coin() && !b.keepsSeal {
		how, err = how+", and has no seal", errors.Join(err, b.node.DropSeal())
	}
	b.log("  %s is %s", b.node.ID, how)
	return err
}

func (b *blow) pause() error {
	if err := b.node.Pause(); err != nil {
		return err
	}
	sleep(b.ctx, time.Second/2) // a signal takes effect a little after it is sent
	b.hold(b.node)
	return b.node.Resume()
}

// drain moves shards off the node and back. Control may refuse either, or be away.
func (b *blow) drain() error {
	ask := func(ctx context.Context, undo bool) error {
		ctx, cancel := context.WithTimeout(ctx, b.Timeout)
		defer cancel()
		_, err := b.node.Admin.Drain(ctx, quorum.NodeID(b.node.ID), undo)
		return err
	}
	if err := ask(b.ctx, false); err != nil {
		b.log("  %s is not draining: %v", b.node.ID, err)
	}
	b.hold()
	return harness.Await(b.ctx, "the drain to be undone", retryEvery, func(ctx context.Context) error { return ask(ctx, true) })
}

func (b *blow) wipe() error {
	return b.restart(b.endSomehow, func() error { return b.node.Wipe(b.ctx) })
}

func (b *blow) rollBack() error {
	backup, err := b.backUp(b.node.Process)
	if err != nil {
		return err
	}
	return b.restart(b.endSomehow, func() error { return replaceDir(b.node.Dir, backup) })
}

// backUp returns an old copy of a process's directory. It takes one unless an earlier fault did.
func (b *blow) backUp(p harness.Process) (string, error) {
	backup := filepath.Join(b.dir, "backups", p.ID)
	if _, err := os.Stat(backup); err == nil && b.coin() {
		return backup, nil
	}
	err := errors.Join(p.Kill(b.ctx), replaceDir(backup, p.Dir), p.Start())
	sleep(b.ctx, b.length)
	return backup, err
}

func replaceDir(dir, source string) error {
	return errors.Join(os.RemoveAll(dir), os.CopyFS(dir, os.DirFS(source)))
}

// damageParts hurts a share of a running node's parts, often enough for queries and merges to meet the damage.
func (b *blow) damageParts() (err error) {
	share := b.random.Float64()
	for _, path := range filesUnder(b.node.Bucket) {
		if holdsParts(path) && b.random.Float64() < share {
			_, failure := b.damage(path)
			err = errors.Join(err, failure)
		}
	}
	b.hold()
	return errors.Join(err, b.scrub())
}

// damageAny hurts the log, the index and the seal of a node that is down, and all its label files.
func (b *blow) damageAny() error {
	err := b.restart(b.endSomehow, func() (err error) {
		paths := filesUnder(b.node.Dir)
		if !b.keepsSeal {
			paths = append(paths, filesUnder(b.node.Seal)...)
		}
		paths = slices.DeleteFunc(paths, func(path string) bool {
			return isLabelFile(path) || filepath.Dir(path) == b.node.Bucket || filepath.Base(path) == "pid" || filepath.Base(path) == disk.ReserveName
		})
		for _, path := range filesUnder(b.node.Dir) {
			if isLabelFile(path) {
				_, failure := b.damage(path)
				err = errors.Join(err, failure)
			}
		}
		for range min(1+b.random.IntN(3), len(paths)) {
			path := paths[b.random.IntN(len(paths))]
			how, failure := b.damage(path)
			b.log("  %s's %s is %s", b.node.ID, filepath.Base(path), how)
			err = errors.Join(err, failure)
		}
		return err
	})
	return errors.Join(err, b.scrub())
}

// isLabelFile is true of a draft too.
func isLabelFile(path string) bool { return strings.Contains(filepath.Base(path), labelfile.Suffix) }

func filesUnder(dir string) []string { return slices.Sorted(maps.Keys(harness.FileSizes(dir))) }

// damage flips a byte in a file, cuts it short, or removes it, and says which.
func (b *blow) damage(path string) (how string, err error) {
	info, err := os.Stat(path)
	switch choice := b.random.IntN(4); {
	case err != nil:
	case choice == 0 || info.Size() == 0:
		how, err = "removed", os.Remove(path)
	case choice == 1:
		size := b.random.Int64N(info.Size())
		how, err = fmt.Sprint("cut to ", size), os.Truncate(path, size)
	default:
		offset := b.random.Int64N(info.Size())
		how, err = fmt.Sprint("flipped at ", offset), harness.Flip(path, offset, 1)
	}
	if errors.Is(err, fs.ErrNotExist) { // a merge, or earlier damage, was quicker
		return "gone", nil
	}
	return how, err
}

// scrub has the node find its damage, which could otherwise lie hidden until the other copies are hurt.
func (b *blow) scrub() error {
	return harness.Await(b.ctx, b.node.ID+" to scrub", retryEvery, b.node.Admin.Scrub)
}

func (b *blow) cut(blocks func(proxy.Leg) bool) error {
	defer b.network.Partition(blocks, b.coin())()
	b.hold()
	return nil
}

func (b *blow) isolate() error {
	return b.cut(func(l proxy.Leg) bool { return l.Caller == b.node.ID || l.Callee == b.node.ID })
}

func (b *blow) cutOneWay() error {
	id, way := b.node.ID, b.random.IntN(4)
	b.log("  %s cannot %s", id, []string{"send", "hear", "call", "be called"}[way])
	return b.cut(func(l proxy.Leg) bool {
		from, to := l.Ends()
		return id == []string{from, to, l.Caller, l.Callee}[way]
	})
}

func (b *blow) cutInTwo() error {
	var side []string
	for _, p := range b.network.Processes {
		if b.coin() {
			side = append(side, p.ID)
		}
	}
	b.log("  one side is %v", side)
	return b.cut(func(l proxy.Leg) bool { return slices.Contains(side, l.Caller) != slices.Contains(side, l.Callee) })
}

// cutLinks blocks a random eighth of all legs, so that who can reach whom is not transitive.
func (b *blow) cutLinks() error {
	blocked := map[proxy.Leg]bool{}
	for _, caller := range b.network.Processes {
		for _, callee := range b.network.Processes {
			for _, reply := range []bool{false, true} {
				blocked[proxy.Leg{Caller: caller.ID, Callee: callee.ID, Reply: reply}] = b.random.IntN(8) == 0
			}
		}
	}
	return b.cut(func(l proxy.Leg) bool { return blocked[l] })
}

func (b *blow) anyControl() harness.Process {
	p := b.cluster.Control[b.random.IntN(len(b.cluster.Control))]
	b.log("  it is %s", p.ID)
	return p
}

// restartAll kills processes together, changes files, and starts them again.
func (b *blow) restartAll(processes []harness.Process, change func() error) error {
	if err := errors.Join(killAll(b.ctx, processes), change()); err != nil {
		return err
	}
	b.hold()
	return startAll(processes)
}

func (b *blow) killControl() error {
	return b.restartAll([]harness.Process{b.anyControl()}, nothing)
}

func (b *blow) killAllControl() error { return b.restartAll(b.cluster.Control, nothing) }

func (b *blow) pauseControl() error {
	p := b.anyControl()
	err := p.Pause()
	b.hold()
	return errors.Join(err, p.Resume())
}

// Clients cannot see when a control process has its data back. So in a run, only one ever loses any.
func (b *blow) fragileControl() harness.Process {
	return b.cluster.Control[b.load.Seed%uint64(len(b.cluster.Control))]
}

func (b *blow) wipeControl() error {
	p := b.fragileControl()
	return b.restartAll([]harness.Process{p}, func() error { return os.RemoveAll(p.Dir) })
}

func (b *blow) rollBackControl() error {
	p := b.fragileControl()
	backup, err := b.backUp(p)
	if err != nil {
		return err
	}
	return b.restartAll([]harness.Process{p}, func() error { return replaceDir(p.Dir, backup) })
}

// killEverything imitates a site whose hosts all crash. Some keep their seals.
func (b *blow) killEverything() error {
	b.length /= 4
	return b.restartAll(b.processes(), func() (err error) {
		for _, n := range b.cluster.Nodes {
			if b.coin() {
				err = errors.Join(err, n.DropSeal())
			}
		}
		return err
	})
}

// machineFaults take all nodes of the victim's machine at once. They are in one zone, so two copies of every row stay.
var machineFaults = []fault{
	{name: "reboot machine", inflict: (*blow).rebootMachine, machine: true, tolerated: true},
	{name: "long reboot of machine", inflict: outlasting((*blow).rebootMachine), machine: true, tolerated: true},
	{name: "replace machine", inflict: outlasting((*blow).replaceMachine), machine: true, destroys: true, tolerated: true},
}

func (b *blow) machine() []*harness.Node { return b.cluster.OnMachine(b.node.Machine()) }

func (b *blow) rebootMachine() error { return b.restartMachine((*harness.Node).DropSeal) }

func (b *blow) replaceMachine() error {
	return b.restartMachine(func(n *harness.Node) error { return errors.Join(n.DropSeal(), n.Wipe(b.ctx)) })
}

func (b *blow) restartMachine(change func(*harness.Node) error) error {
	nodes := b.machine()
	var processes []harness.Process
	for _, n := range nodes {
		processes = append(processes, n.Process)
	}
	if err := errors.Join(killAll(b.ctx, processes), harness.Each(nodes, change)); err != nil {
		return err
	}
	b.hold(nodes...)
	return harness.Each(nodes, (*harness.Node).Start)
}
