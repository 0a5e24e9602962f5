package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control"
	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simsched"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// storeLatency is the longest that each half of a call to control's store takes.
const storeLatency = 2 * time.Millisecond

var errNoQuorum = errors.New("control's store has no quorum")

// ControlPlane is the real controllers over a map that stands for etcd. Each
// has its own idea of who leads, so two may think that they do.
type ControlPlane struct {
	Members []*Controller
	// ErrorChance is how often a commit is reported failed, though it may apply, even much later.
	ErrorChance float64
	// Hung holds up every commit.
	Hung bool

	cluster *Cluster
	store   *control.MemoryKV
	// given has the addresses that nodes are given, and peers those that the processes are.
	given, peers []string
	// generation is the one that Init first found.
	generation uint64
	// identity is the one with which the cluster was formed.
	identity quorum.ClusterID
	// restored says that the store was last replaced by a backup, whose counts may be too low.
	restored bool
}

// Controller is one control process.
type Controller struct {
	Addr    string
	Process *simsched.Process
	// Build, if set, is the release that its next start plays.
	Build compat.Build

	plane      *ControlPlane
	leader     string
	controller *control.Controller
}

func newControlPlane(c *Cluster) *ControlPlane {
	p := &ControlPlane{cluster: c}
	p.found(nil)
	for i := range c.Controls {
		p.Members = append(p.Members, &Controller{Addr: fmt.Sprint("c", i), plane: p})
	}
	p.given, p.peers = p.addrs(), p.addrs()
	p.Start()
	return p
}

func (p *ControlPlane) addrs() (addrs []string) {
	for _, m := range p.Members {
		addrs = append(addrs, m.Addr)
	}
	return addrs
}

// Start starts the processes that are down, and holds an election. If all were down, they found the store anew, as etcd's do.
func (p *ControlPlane) Start() {
	if !slices.ContainsFunc(p.Members, func(m *Controller) bool { return m.Process != nil && !m.Process.Dead() }) {
		p.found(p.Backup())
	}
	for _, m := range p.Members {
		m.Start()
	}
	p.Elect()
}

// Kill kills every process.
func (p *ControlPlane) Kill() {
	for _, m := range p.Members {
		m.Process.Kill()
	}
}

// Wipe kills every process and destroys the store, so that control has to be rebuilt from the nodes.
func (p *ControlPlane) Wipe() {
	p.cluster.note("control wiped")
	p.replaceStore(nil)
}

// Backup returns a copy of the store.
func (p *ControlPlane) Backup() []control.Entry {
	entries, _ := p.store.Load(context.Background()) // a map cannot fail
	return entries
}

// Restore restarts every process on an earlier copy of the store.
func (p *ControlPlane) Restore(backup []control.Entry) {
	p.cluster.note("control restored from a backup")
	p.replaceStore(backup)
	p.Start()
}

func (p *ControlPlane) replaceStore(entries []control.Entry) {
	c := p.cluster
	c.harm.controlLost = true
	for _, h := range c.Hosts {
		if !h.Serving() {
			c.harm.unchecked |= h.bit()
		}
	}
	p.Kill()
	p.found(entries)
	p.restored = len(entries) > 0
}

// found begins a store from the entries on one disk.
func (p *ControlPlane) found(entries []control.Entry) {
	p.cluster.foundings++
	p.store = control.NewMemoryKV(entries...)
	p.store.Founded = p.cluster.foundings
}

// ReplaceTwoControls gives the first control process two new peers, and a store that is founded from its disk or
// from none. It returns the other two, which go on with the old store. Nodes are still given the old addresses.
func (c *Cluster) ReplaceTwoControls(withDisk bool) (old *ControlPlane) {
	return c.replaceTwoControls(withDisk, false)
}

// ReplaceTwoControlsInPlace is the same with a disk, but the new machines take themselves to have the addresses of the old.
func (c *Cluster) ReplaceTwoControlsInPlace() (old *ControlPlane) {
	return c.replaceTwoControls(true, true)
}

func (c *Cluster) replaceTwoControls(withDisk, inPlace bool) (old *ControlPlane) {
	p := c.Control
	c.note("two control machines replaced")
	old = &ControlPlane{Members: p.Members[1:], cluster: c, store: p.store, peers: p.peers}
	for _, m := range old.Members {
		m.plane = old
	}
	old.Elect()

	var entries []control.Entry
	if withDisk {
		entries = p.Backup()
	}
	p.Members = slices.Clone(p.Members[:1])
	p.replaceStore(entries)
	p.Members = append(p.Members, &Controller{Addr: "c3", plane: p}, &Controller{Addr: "c4", plane: p})
	if !inPlace {
		p.peers = p.addrs()
	}
	p.Start()
	return old
}

// ReplaceControl gives the i'th control process a new address, and founds a store from the others' disks.
func (c *Cluster) ReplaceControl(i int) {
	p := c.Control
	c.note("control machine replaced", i)
	p.Kill()
	p.Members[i] = &Controller{Addr: p.Members[i].Addr + "'", plane: p}
	p.peers = p.addrs()
	p.Start()
}

// Ready reports whether every process would say so.
func (p *ControlPlane) Ready() bool {
	return !slices.ContainsFunc(p.Members, func(m *Controller) bool { return m.Process.Dead() || m.controller.Unready() != nil })
}

// Active reports whether one of the processes is the active controller.
func (p *ControlPlane) Active() bool {
	return slices.ContainsFunc(p.Members, func(m *Controller) bool { return !m.Process.Dead() && m.controller.Active() })
}

// hasCounted reports whether a store that was lost has a host's count of commits again (rule 9).
func (p *ControlPlane) hasCounted(h *Host) bool {
	commits, err := control.StoredCommits(p.Backup(), h.ID)
	if err != nil {
		p.cluster.Failf("control's store: %w", err)
	}
	return commits > 0 && !p.restored
}

// Elect tells the processes that are awake that one of them leads. One that is paused does not hear.
func (p *ControlPlane) Elect() {
	var awake []*Controller
	for _, m := range p.Members {
		if !m.Process.Dead() && !m.Process.Paused() {
			awake = append(awake, m)
		}
	}
	if len(awake) > 0 {
		leader := pick(p.cluster.rand, awake...).Addr
		p.cluster.note("control election", leader)
		for _, m := range awake {
			m.leader = leader
		}
	}
}

// Start starts the process if it is down.
func (m *Controller) Start() {
	if m.Process != nil && !m.Process.Dead() {
		return
	}
	c := m.plane.cluster
	p := c.newProcess(m.Addr)
	m.Process, m.leader = p, ""
	endpoint := rpc.NewEndpoint(p, c.Net.Transport(p, m.Addr), clusterID, wire.Name)
	endpoint.Build = m.Build.OrThis()
	controller := control.New(control.Config{
		Runtime: p, Endpoint: endpoint, KV: storeClient{m, m.plane.store}, Addr: m.Addr, Peers: m.plane.peers,
		Retention: c.Retention, ShortenRetention: c.ShortenRetention, PurgeAfter: c.PurgeAfter,
		Policy: c.Policy, Log: c.logger(m.Addr),
	})
	m.controller = controller
	c.Net.Listen(p, m.Addr, endpoint)
	p.Go(func() { controller.Run(context.Background()) })
}

// storeClient is one process's connection to the store.
type storeClient struct {
	*Controller
	store *control.MemoryKV
}

func (s storeClient) Leader() string { return s.leader }

func (s storeClient) Founding() uint64 { return s.store.Founding() }

func (s storeClient) travel(ctx context.Context) {
	sched.Sleep(ctx, s.Process, s.Process.World().Between(0, storeLatency))
}

func (s storeClient) Load(ctx context.Context) ([]control.Entry, error) {
	s.travel(ctx)
	defer s.travel(ctx)
	return s.store.Load(ctx)
}

func (s storeClient) Commit(ctx context.Context, guard control.Entry, entries []control.Entry) error {
	s.travel(ctx)
	for s.plane.Hung {
		if !sched.Sleep(ctx, s.Process, time.Second) {
			return ctx.Err()
		}
	}
	if w := s.Process.World(); w.Chance(s.plane.ErrorChance) {
		w.After(spread(w.Rand, time.Millisecond, 2*time.Second), func() {
			_ = s.store.Commit(ctx, guard, entries) // nobody is left to hear the outcome
		})
		return errNoQuorum
	}
	defer s.travel(ctx)
	return s.store.Commit(ctx, guard, entries)
}

// operate runs an operator's command in a process of its own.
func (p *ControlPlane) operate(command func(wire.Client)) {
	c := p.cluster
	process := c.World.NewProcess("init")
	defer process.Kill()
	endpoint := rpc.NewEndpoint(process, c.Net.Transport(process, "init"), clusterID, "(init)")
	process.Do(func() { command(wire.Client{Runtime: process, Endpoint: endpoint, Addrs: p.addrs()}) })
}

// Identify tells an empty control the identity with which the cluster was formed.
func (p *ControlPlane) Identify() (err error) {
	p.operate(func(client wire.Client) { err = client.Identify(context.Background(), p.identity) })
	p.cluster.note("identity named", err)
	return err
}

// identifyIfNeeded does so if control has lost its data, and at most one host remembers the cluster.
func (p *ControlPlane) identifyIfNeeded() {
	c := p.cluster
	joined := slices.DeleteFunc(slices.Clone(c.Hosts), func(h *Host) bool {
		return h.number >= c.Nodes && h.opened != nil && h.opened.Endpoint.Cluster() == 0
	})
	if c.harm.controlLost && (setOf(joined)&^c.harm.forgetful).len() <= 1 && control.ClusterOf(p.Backup()) == 0 {
		_ = p.Identify() // it fails until that disk has called
	}
}

// Init makes the operator's request to form the cluster, the same each time.
func (p *ControlPlane) Init() (err error) {
	c := p.cluster
	p.operate(func(client wire.Client) {
		if p.generation == 0 {
			var overview *wire.Overview
			if overview, err = client.Overview(context.Background()); err != nil {
				return
			}
			p.generation = overview.Generation
		}
		err = client.Form(context.Background(), wire.FormRequest{Generation: p.generation, Nodes: c.Nodes, Version: c.Version})
	})
	p.identity = cmp.Or(p.identity, control.ClusterOf(p.Backup()))
	return err
}
