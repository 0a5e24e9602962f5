package control_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control"
	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simsched"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const year = 365 * 24 * time.Hour

// world is control processes and make-believe nodes, on virtual time. Calls go to "c0".
type world struct {
	*testing.T
	p        *simsched.Process
	net      *simnet.Network
	endpoint *rpc.Endpoint
	kv       *control.MemoryKV
	cfg      control.Config
	controls map[string]*simsched.Process
	nodes    []*node
}

// node keeps what a real one would, and no rows.
type node struct {
	w  *world
	id quorum.NodeID
	// disk, commits, digest, seen and table are on its data disk, and seal is in its memory.
	disk, commits uint64
	digest        extent.Digest
	seen          quorum.Epoch
	cluster       quorum.ClusterID
	table         quorum.Table
	seal          *quorum.Seal
	skew          time.Duration
	home          uint64
	version       compat.Version
	// news is what control last said of the time, and heard is when. oldest is its first day with rows.
	news          wire.TimeNews
	heard         time.Duration
	tenure        wire.Tenure
	orders        wire.Orders
	oldest        *extent.Day
	rowsPerSecond int64
	// beating is the process that beats for it, if any.
	beating *simsched.Process
}

// inWorld runs a story on a cluster that has just formed.
func inWorld(t *testing.T, nodes int, story func(*world)) {
	beforeForming(t, nodes, func(w *world) {
		call(w, wire.Form, w.formRequest(nodes))
		for _, n := range w.nodes {
			n.prove()
		}
		story(w)
	})
}

// beforeForming runs a story once nodes have registered with a new control.
func beforeForming(t *testing.T, nodes int, story func(*world)) {
	require.NoError(t, simsched.New(1).Run(func(p *simsched.Process) {
		w := &world{T: t, p: p, net: simnet.New(p.World()), kv: control.NewMemoryKV(), controls: map[string]*simsched.Process{}}
		w.endpoint = rpc.NewEndpoint(p, w.net.Transport(p, "test"), "cluster", "test")
		w.cfg = control.Config{Policy: placement.Policy{ShardsPerNode: 1, ReplaceAfter: 10 * time.Minute}}
		w.kv.SetLeader("c0")
		w.startControl("c0", w.kv)
		for range nodes {
			w.addNode()
		}
		story(w)
	}))
}

func (w *world) addNode() {
	n := &node{w: w, id: quorum.NodeID(fmt.Sprint("n", len(w.nodes)))}
	w.nodes = append(w.nodes, n)
	n.start()
}

func (w *world) formRequest(nodes int) wire.FormRequest {
	return wire.FormRequest{Generation: w.overview().Generation, Nodes: nodes}
}

func (w *world) startControl(addr string, kv control.KV) {
	if old := w.controls[addr]; old != nil {
		old.Kill()
	}
	p, cfg := w.p.World().NewProcess(addr), w.cfg
	cfg.Runtime, cfg.KV, cfg.Addr = p, kv, addr
	cfg.Endpoint = rpc.NewEndpoint(p, w.net.Transport(p, addr), "cluster", wire.Name)
	c := control.New(cfg)
	w.net.Listen(p, addr, cfg.Endpoint)
	p.Go(func() { c.Run(context.Background()) })
	w.controls[addr] = p
	w.sleep(time.Millisecond)
}

// loseControl restarts control with only the given entries.
func (w *world) loseControl(entries ...control.Entry) {
	w.kv = control.NewMemoryKV(entries...)
	w.kv.SetLeader("c0")
	w.startControl("c0", w.kv)
}

func (w *world) sleep(d time.Duration) { sched.Sleep(context.Background(), w.p, d) }

func try[Req, Reply any](w *world, m rpc.Method[Req, Reply], req Req) (*Reply, error) {
	return m.Call(context.Background(), w.endpoint, "c0", &req)
}

func call[Req, Reply any](w *world, m rpc.Method[Req, Reply], req Req) *Reply {
	w.Helper()
	reply, err := try(w, m, req)
	require.NoError(w, err)
	return reply
}

func (w *world) records() []*quorum.Record {
	return call(w, wire.Lookup, wire.LookupRequest{Keys: extent.All}).Records
}

func (w *world) first() *quorum.Record { return w.records()[0] }

func (w *world) overview() *wire.Overview { return call(w, wire.GetOverview, wire.Empty{}) }

// run has the nodes beat and propose by themselves.
func (w *world) run(nodes ...*node) {
	for _, n := range nodes {
		n.run()
	}
	w.sleep(time.Second)
}

func (n *node) self() quorum.Node {
	return quorum.Node{ID: n.id, Zone: string('a' + (n.id[1]-'0')%3), Addr: string(n.id)}
}

func (n *node) identity() wire.Identity {
	return wire.Identity{
		Node: n.id, Start: n.seal.Start, Generation: n.seal.Generation, Seen: n.seen, Told: n.seen,
		Addr: string(n.id), Formed: len(n.table) > 0, Cluster: n.cluster, Tenure: n.tenure, Ordered: n.orders.Version,
		OrderedBy: n.orders.Writer(), Build: compat.This(), ClusterVersion: n.version,
	}
}

func (n *node) clock() int64 { return n.w.p.Now().Add(n.skew).UnixMilli() }

func (n *node) registration() wire.Registration {
	reg := wire.Registration{
		Node: n.self(), Nonce: n.w.p.Uint64(), Seen: n.seen, Formed: len(n.table) > 0, Clock: n.clock(),
		Disk: n.disk, NewDisk: n.disk, Commits: n.commits, Digest: n.digest, Seal: n.seal, Cluster: n.cluster,
		Shards: quorum.Table(n.mine()).Refs(), Home: n.home, Build: compat.This(),
	}
	if n.disk == 0 {
		reg.NewDisk = n.w.p.Uint64()
	}
	return reg
}

func (n *node) start() *wire.Registered { return n.startAs(n.registration()) }

// startAs insists from the first, as a real start does once it has been refused.
func (n *node) startAs(reg wire.Registration) *wire.Registered {
	n.w.Helper()
	reg.Insists = true
	got := call(n.w, wire.Register, reg)
	n.disk, n.commits, n.seal, n.table = reg.NewDisk, got.Commits+1, new(got.Seal), nil
	n.apply(&got.Update)
	return got
}

func (n *node) apply(u *wire.Update) {
	n.seen, n.cluster, n.table = u.Epoch, u.Cluster, n.table.Adopt(u.Records...)
	n.news, n.heard, n.tenure = u.Time, n.w.p.Uptime(), u.Tenure
	n.version = max(n.version, u.Version)
	if u.Orders != nil {
		n.orders = *u.Orders
	}
	if u.Seal != nil {
		n.seal.Generation, n.seal.Start = u.Seal.Generation, u.Seal.Start
	}
}

func (n *node) mine() []*quorum.Record {
	return slices.DeleteFunc(slices.Clone(n.table), func(r *quorum.Record) bool { return !r.Involves(n.id) || r.IsHint() })
}

func (n *node) heartbeat(wait time.Duration) wire.Heartbeat {
	hb := wire.Heartbeat{Identity: n.identity(), Wait: wait, Clock: n.clock(), Commits: n.commits, OrdersStored: n.orders.Version}
	hb.EraStored = n.tenure.Era
	hb.Time = wire.TimeReport{Told: n.news.Gist(), Stored: n.news.Calendar.Notice, Purged: n.news.Calendar.PurgeLine, Oldest: n.oldest}
	if n.news.Now != 0 {
		hb.Time.Carried = n.news.Now + (n.w.p.Uptime() - n.heard).Milliseconds()
	}
	for _, r := range n.mine() {
		report := wire.ShardReport{Shard: r.Ref(), Proven: r.Member(n.id) != nil}
		if r.Keys.First == extent.All.First {
			report.Load = &placement.Load{
				Steady: n.rowsPerSecond, Recent: n.rowsPerSecond, Watched: placement.SteadySpan,
				Quantiles: []extent.Key{{Hi: r.Keys.Last.Hi / 4}, {Hi: r.Keys.Last.Hi / 2}},
			}
		}
		hb.Shards = append(hb.Shards, report)
	}
	return hb
}

// prove puts all the node's seats in its seal, and tells control its commit count.
func (n *node) prove() {
	n.apply(call(n.w, wire.Beat, n.heartbeat(0)))
	n.seal.Proofs = nil
	for _, r := range n.mine() {
		n.seal.Proofs = append(n.seal.Proofs, quorum.Proof{Keys: r.Keys, Since: r.Member(n.id).Since})
	}
}

func (n *node) propose(kind wire.ChangeKind, r *quorum.Record) {
	call(n.w, wire.Propose, wire.Proposal{Identity: n.identity(), Changes: []wire.Change{{Kind: kind, Shard: r.Ref()}}})
}

func (n *node) farewell() {
	call(n.w, wire.Leave, wire.Farewell{Identity: n.identity(), Commits: n.commits, Digest: n.digest})
}

func (n *node) wipe() { n.disk, n.commits, n.seen, n.cluster, n.table = 0, 0, 0, 0, nil }

func (n *node) testimony() wire.Testimony {
	t := wire.Testimony{Identity: n.identity(), Commits: n.commits, Calendar: n.news.Calendar, Records: n.mine(), Orders: n.orders}
	for _, o := range n.w.nodes {
		t.Nodes = append(t.Nodes, o.self())
	}
	return t
}

func (n *node) run() {
	p := n.w.p.World().NewProcess(string(n.id))
	n.beating = p
	e, ctx := rpc.NewEndpoint(p, n.w.net.Transport(p, string(n.id)), "cluster", n.id), context.Background()
	p.Go(func() {
		for sched.Sleep(ctx, p, 20*time.Millisecond) {
			calling, cancel := p.WithTimeout(ctx, 7*time.Second)
			u, err := wire.Beat.Call(calling, e, "c0", new(n.heartbeat(4*time.Second)))
			cancel()
			if err != nil {
				_, _ = wire.Testify.Call(ctx, e, "c0", new(n.testimony()))
				sched.Sleep(ctx, p, time.Second/2)
				continue
			}
			n.apply(u)
			proposal := &wire.Proposal{Identity: n.identity()}
			for _, r := range n.mine() { // control skips those that do not apply
				proposal.Changes = append(proposal.Changes, wire.Change{Kind: wire.FinishMove, Shard: r.Ref()}, wire.Change{Kind: wire.Released, Shard: r.Ref()})
			}
			_, _ = wire.Propose.Call(ctx, e, "c0", proposal)
		}
	})
}
