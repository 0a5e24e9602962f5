package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/control"
	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simsched"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// The directories of a host's disks.
const (
	DataDir   = "data"
	BucketDir = "bucket"
	sealDir   = "seal"
)

const (
	// restartDelay is how long the service manager waits to restart a node that has exited by itself.
	restartDelay = time.Second
	// stopPatience is how long it waits for a node to stop before it kills it.
	stopPatience = 30 * time.Second
)

// Host is the machine that one node runs on.
type Host struct {
	ID   quorum.NodeID
	Addr string
	// Disk has the data and the bucket. Memory has the seal, and is emptied by a reboot.
	Disk, Memory *simdisk.Disk
	// SharedBucket, if set, is another machine's disk, whose bucket this one is given.
	SharedBucket *simdisk.Disk
	// Controls, if set, replaces the addresses of control that the next start is given.
	Controls []string
	// Exit is why a start last ended by itself.
	Exit error
	// Build, if set, is the release that it plays. That, Role and Tuning apply from the next start.
	Role   quorum.Role
	Build  compat.Build
	Tuning node.Tuning
	// Process and Node are those of the latest start. Node is nil until it has registered.
	Process *simsched.Process
	Node    *node.Node

	cluster *Cluster
	number  int
	started bool
	// opened is Node from when it has opened its disk, which is when it takes an operator's commands.
	opened *node.Node
	// found is what the bucket had at the latest start.
	found []disk.Entry
	// founding is that of the control which admitted it.
	founding uint64
	// stop asks the latest start to stop.
	stop context.CancelFunc
	// busy says that a fault is deciding when the node runs.
	busy bool
	// scrapped says that the machine was replaced, and its disk has since been thrown away.
	scrapped   bool
	outage     Outage
	hungObject string
	readings   readings
}

func (h *Host) String() string { return h.Addr }

func hostID(number int) quorum.NodeID { return quorum.NodeID(fmt.Sprint("n", number)) }

// AddHost starts a node with a new id on an empty machine.
func (c *Cluster) AddHost() *Host {
	h := &Host{ID: hostID(c.machines), Tuning: c.Tuning, cluster: c, number: c.machines}
	if h.number < len(c.Roles) {
		h.Role = c.Roles[h.number]
	}
	h.install(string(h.ID))
	c.machines++
	c.Hosts = append(c.Hosts, h)
	h.Start()
	return h
}

func (h *Host) install(addr string) {
	c := h.cluster
	h.Addr, h.Disk, h.Memory, h.Process = addr, simdisk.New(c.rand.Uint64()), simdisk.New(c.rand.Uint64()), nil
	h.Disk.SetFaults(c.Disk)
}

func (h *Host) zone() int { return h.number % cmp.Or(h.cluster.Zones, quorum.Replicas) }

// Running reports whether the node's process exists.
func (h *Host) Running() bool { return h.Process != nil && !h.Process.Dead() }

// Serving reports whether the node has registered, and takes clients' requests.
func (h *Host) Serving() bool { return h.Running() && h.started }

// Start starts the node, unless it is running, and does not wait for it.
func (h *Host) Start() {
	if h.Running() {
		return
	}
	c := h.cluster
	c.note("start", h)
	if c.harm.controlLost && !c.Control.hasCounted(h) {
		c.harm.unchecked |= h.bit()
	}
	p := c.newProcess(h.Addr)
	p.OnKill(h.Disk.Detach)
	p.OnKill(h.Memory.Detach)
	ctx, stop := context.WithCancel(context.Background())
	h.Process, h.Node, h.opened, h.started, h.stop = p, nil, nil, false, stop
	h.found = h.Disk.Files(BucketDir)
	machine := *h
	p.Go(func() {
		err := machine.run(ctx, h)
		h.Exit = err
		c.World.Tracef("%s exited: %v", p.Name(), err)
		if ctx.Err() == nil {
			c.World.After(restartDelay, func() {
				if h.Process == p && !h.busy && slices.Contains(c.Hosts, h) {
					h.Start()
				}
			})
		}
		p.Kill()
	})
}

// run is the node's main function. It tells current, which may move to another machine meanwhile, how far it has got.
func (h *Host) run(ctx context.Context, current *Host) error {
	c, p, controls := h.cluster, h.Process, h.Controls
	if controls == nil {
		controls = c.Control.given
	}
	cfg := node.Config{
		Cluster: clusterID, Self: quorum.Node{ID: h.ID, Zone: fmt.Sprint("zone", h.zone()), Machine: h.Machine(), Role: h.Role, Addr: h.Addr},
		Controls: controls, Runtime: p, Transport: c.Net.Transport(p, h.Addr), Dir: h.Disk.Dir(p, DataDir),
		Home: xxh3.HashString(h.Addr), Log: c.logger(h.Addr), Tuning: h.Tuning, Build: h.Build,
		OnCommit: func(w rows.Write) {
			if err := c.ledger.observe(w); err != nil {
				c.fail(fmt.Errorf("%s: %w", h, err))
			}
		},
	}
	started := c.World.Elapsed()
	cfg.OnRestored = func(away []quorum.NodeID) { c.checkRefill(h, started, away) }
	cfg.OnGiveUp = func(writes extent.ByDay) { c.checkDeletion(h, writes) }
	if c.Seals {
		cfg.Seal = h.Memory.Dir(p, sealDir)
	}
	cfg.Bucket, cfg.BucketPlace = bucket.InDir(disk.Impatient(cmp.Or(h.SharedBucket, h.Disk).Dir(p, BucketDir), p)), BucketDir
	if cfg.RemoteBucket = c.RemoteBucket; c.RemoteBucket {
		cfg.Bucket = remoteBucket{cfg.Bucket, current, p}
	} else if c.BucketApart {
		cfg.BucketDir = cmp.Or(h.SharedBucket, h.Disk).Dir(p, BucketDir)
	}
	n, err := node.Open(ctx, cfg)
	if err != nil {
		return err
	}
	c.Net.Listen(p, h.Addr, n.Endpoint)
	if current.Process == p {
		current.opened = n
	}
	if err = n.Start(ctx); err == nil {
		if current.Process == p {
			current.Node, current.started = n, true
		}
		sealed := h.sealedProofs(n)
		current.founding = c.foundings
		h.noteUnsealed(n, sealed) // the task below may first run when the node is proven
		p.Go(func() {
			// A node is most likely to vouch wrongly at the moment that its standing changes.
			for changed := n.View.Changed(); ; changed = n.View.Changed() {
				c.CheckVouchers()
				h.noteUnsealed(n, sealed)
				p.Wait(context.Background(), changed, sched.Forever)
			}
		})
		err = n.Wait(ctx)
	}
	if current.Process == p {
		current.started = false
	}
	return errors.Join(err, n.Stop(context.Background()))
}

// AwaitServing starts the node if need be, and waits until it has registered.
func (h *Host) AwaitServing() {
	h.Start()
	h.cluster.Await(h.Addr+" serves", h.Serving)
}

// Kill kills the node's process. The page cache and the seal stay.
func (h *Host) Kill() {
	h.cluster.note("kill", h)
	h.Process.Kill()
}

// Stop stops the node cleanly, and waits for it.
func (h *Host) Stop() {
	c, p := h.cluster, h.Process
	c.note("stop", h)
	h.stop()
	p.Poke()
	for began := c.World.Elapsed(); !p.Dead() && c.World.Elapsed()-began < stopPatience; {
		c.Sleep(pollEvery)
	}
	p.Kill()
}

// PowerCut kills the node, and loses its seal and any of what it has not synced.
func (h *Host) PowerCut() {
	h.cluster.note("power cut", h)
	h.Disk.PowerCut()
	h.Memory.Wipe()
	h.Process.Kill()
}

// Isolate cuts the host off from every other process, both ways. Clients still reach it.
func (h *Host) Isolate() {
	for _, addr := range h.cluster.addrs() {
		h.cluster.Net.Cut(h.Addr, addr)
		h.cluster.Net.Cut(addr, h.Addr)
	}
}

// addrs lists the address of every process.
func (c *Cluster) addrs() []string {
	addrs := c.Control.addrs()
	for _, h := range slices.Concat(c.Hosts, c.twins) {
		addrs = append(addrs, h.Addr)
	}
	return addrs
}

var errGone = errors.New("the node is not running")

// Do runs f inside the node, as a request's handler would, and waits for it.
func (h *Host) Do(f func(ctx context.Context, n *node.Node) error) error {
	if !h.Serving() {
		return errGone
	}
	return h.operate(f)
}

// operate is Do for requests that a node takes even before it has registered.
func (h *Host) operate(f func(ctx context.Context, n *node.Node) error) error {
	if !h.Running() || h.opened == nil {
		return errGone
	}
	var err error
	p, n := h.Process, h.opened
	if !p.Do(func() {
		ctx, cancel := p.WithTimeout(context.Background(), requestTimeout)
		defer cancel()
		err = f(ctx, n)
	}) {
		return errGone
	}
	return err
}

// Flush has the node write all its rows into parts.
func (h *Host) Flush() error {
	return h.Do(func(ctx context.Context, n *node.Node) error { return n.Store.Flush(ctx, extent.All) })
}

// Compact has the node merge and split all that it can.
func (h *Host) Compact() error {
	return h.Do(func(ctx context.Context, n *node.Node) error { return n.Compactor.All(ctx) })
}

// Scrub has the node verify all that it stores.
func (h *Host) Scrub() error {
	return h.Do(func(ctx context.Context, n *node.Node) error {
		_, err := n.Store.Scrub(ctx)
		return err
	})
}

// rest sleeps for a random time up to longest, and reports whether ctx is still live.
func (c *Cluster) rest(ctx context.Context, longest time.Duration) bool {
	return sched.Sleep(ctx, c.main, c.World.Between(0, longest))
}

// sealedProofs returns what a start that has just registered must have kept, going by its seal and not by control's answer.
func (h *Host) sealedProofs(n *node.Node) []quorum.Proof {
	c, seal := h.cluster, n.Store.Boot().Seal
	start, err := control.StoredStart(c.Control.Backup(), h.ID)
	if err != nil {
		c.Failf("control's store: %w", err)
	}
	if seal == nil || n.Store.Boot().Adrift || seal.Start+1 != start || c.harm.controlLost || h.founding != c.foundings {
		return nil
	}
	return seal.Proofs
}

// noteUnsealed records a start that is unproven for want of a seal, while another host has lost its memory (rule 14).
func (h *Host) noteUnsealed(n *node.Node, sealed []quorum.Proof) {
	harm := &h.cluster.harm
	unproven := func(r *quorum.Record) bool {
		return r.Member(h.ID) != nil && !quorum.Proves(sealed, r, h.ID) && !n.View.Proven(r)
	}
	if harm.forgetful&^h.bit() != 0 && slices.ContainsFunc(n.View.Mine(), unproven) {
		harm.unsealed |= h.bit()
	}
}
