// Package vitals gathers the evidence from which control judges health: how this node's disk is doing, and how
// a few other nodes answer. It also acts on that evidence by itself, sooner than control can and while control
// is away: it tells the endpoint which nodes to go round, and says when this node is not ready.
package vitals

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/procfs"

	"github.com/corvane-telemetry/stemma/internal/control/health"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// tick is how often the evidence is renewed.
	tick = time.Second
	// idleTick takes its place while the node commits nothing and has no doubt. Waking is most of what an idle node costs.
	idleTick = 3 * time.Second
	// verdictLife is how long control's verdicts hold once it no longer repeats them.
	verdictLife = time.Minute
	// detourAbove is the least time, to sync or to answer, for which a node is gone round.
	// It is below control's limits, since a detour costs next to nothing.
	detourAbove = 15 * time.Millisecond
)

// Config is what a Monitor needs from its node.
type Config struct {
	Runtime  sched.Runtime
	Endpoint *rpc.Endpoint
	// Nodes returns every node of the cluster, in a slice that is replaced and never changed.
	Nodes func() []quorum.Node
	Store *store.Store
	// Dir is the store's directory. RemoteBucket says that its bucket is no disk of this node, and so no evidence about it.
	Dir          disk.Dir
	RemoteBucket bool
	// BucketDir is the directory of a bucket that has a disk of its own, and otherwise nil.
	BucketDir disk.Dir
	Metrics   prometheus.Registerer
	// SwampedBy, if set, gives that part of a health.Report.
	SwampedBy func() *extent.Range
	// KeepsClientsWaiting, if set, reports whether the writes of the node's own clients have just been slow or refused.
	KeepsClientsWaiting func() bool
}

// Monitor is safe for concurrent use.
type Monitor struct {
	cfg Config
	rt  sched.Runtime

	// ring is used only by Run, and cores only by Report.
	ring  ring
	cores coresWatch
	// wasStranded wakes Rejoin.
	wasStranded sched.Signal

	mu     sync.Mutex
	disk   diskWatch
	bucket bucketWatch
	// peers has the nodes that are being called, the watched ones first.
	peers []*peer
	// peersWell says that none of them was in doubt, or late, at the last tick.
	peersWell bool
	// scouts has those that are called only because no watched one answers.
	scouts []*peer
	// nodes counts those of the cluster, and apart is that of the ring.
	nodes, apart int
	// verdicts are control's, as of the uptime toldAt.
	verdicts []health.Verdict
	toldAt   time.Duration
	// rejoining is set from when the node is found to be cut off until it is fit for clients again.
	rejoining bool
	// overtaxed says that it has kept its clients waiting since it became one of a few weak nodes.
	overtaxed bool
	// laggedTill is the uptime until which it counts as weak by its own evidence.
	laggedTill time.Duration
}

// New returns a Monitor that answers other nodes' calls, and finds nothing amiss until it is run.
func New(cfg Config) *Monitor {
	m := &Monitor{cfg: cfg, rt: cfg.Runtime, wasStranded: sched.NewSignal()}
	ping.Handle(cfg.Endpoint, m.servePing)
	echo.Handle(cfg.Endpoint, serveEcho)
	m.register(cfg.Metrics)
	return m
}

// Run renews the evidence until ctx ends. It leaves a check of a hung disk behind.
func (m *Monitor) Run(ctx context.Context) {
	for round := 0; m.rest(ctx); round++ {
		m.checkDisk()
		m.checkPeers(ctx, round)
		m.steer()
		m.noteStranded()
	}
}

// rest waits for the next tick, and reports whether ctx is still live.
func (m *Monitor) rest(ctx context.Context) bool {
	grown := m.cfg.Store.Changes()
	m.mu.Lock()
	idle := m.disk.idle && m.peersWell && len(m.slow()) == 0
	m.mu.Unlock()
	if idle && !m.rt.Wait(ctx, grown, idleTick) {
		return ctx.Err() == nil
	}
	return sched.Sleep(ctx, m.rt, tick)
}

// Report returns the evidence for a heartbeat. While anything is amiss, control should have it often.
func (m *Monitor) Report() (report health.Report, amiss bool) {
	if m.cfg.SwampedBy != nil {
		report.SwampedBy = m.cfg.SwampedBy()
	}
	report.Cores, report.BucketAway = m.cores.read(m.rt), m.cfg.Store.BucketAway() != nil
	m.mu.Lock()
	defer m.mu.Unlock()
	report.Disk, report.Told = m.disk.found, m.ownVerdict()
	amiss = report.SwampedBy != nil || slices.Contains(m.slow(), m.cfg.Endpoint.Self())
	for _, p := range m.peers {
		if p.watched && p.isKnown() {
			report.Sightings = append(report.Sightings, health.Sighting{Node: p.node.ID, RoundTrip: p.answersIn(), Silent: p.isSilent()})
			amiss = amiss || p.isNewlySilent() || m.isUnwell(p.node.ID) || health.StandsOut(p.answersIn(), m.usualRoundTrip(), detourAbove)
		}
	}
	return report, amiss
}

// Hear takes control's verdicts.
func (m *Monitor) Hear(verdicts []health.Verdict) {
	m.mu.Lock()
	m.verdicts, m.toldAt = verdicts, m.rt.Uptime()
	m.mu.Unlock()
	m.steer()
}

// Unready says why clients should use other nodes, or returns nil. A fault that most
// nodes have is no such reason, or a load balancer would be left with none.
func (m *Monitor) Unready() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.disk.hasFailed(m.rt.Uptime()) && !m.peersFailToo() {
		return fmt.Errorf("the node has failed: %s", m.disk.found.Failure)
	}
	switch {
	case m.linksFailAll():
	case m.cutOff():
		return errCutOff
	case m.stranded():
		return errZoneCutOff
	case m.alone() && slices.ContainsFunc(m.peers, func(p *peer) bool { return p.pingsOnly }):
		return errPingsOnly // no verdict may reach it
	}
	var alike int
	own := m.ownVerdict()
	for _, v := range m.current() {
		if v.State == own.State {
			alike++
		}
	}
	switch {
	case alike == 0:
	case own.Evicted:
		return fmt.Errorf("others stand in for the node until it has been well for a while; it was found %v: %s", own.State, own.Reason)
	case own.State == health.Unreachable && 2*alike < m.nodes:
		return fmt.Errorf("the node is unreachable: %s", own.Reason)
	}
	if m.overtaxed {
		return errOvertaxed
	}
	if m.rejoining && !m.linksFailAll() && !m.othersAreCold() {
		return errRejoining
	}
	return nil
}

// isUnwell reports whether control has found fault with a node. The caller holds m.mu.
func (m *Monitor) isUnwell(id quorum.NodeID) bool {
	return slices.ContainsFunc(m.current(), func(v health.Verdict) bool { return v.Node == id && v.State != health.OK })
}

// isUnreachable reports whether control has found that a node's peers do not reach it. The caller holds m.mu.
func (m *Monitor) isUnreachable(id quorum.NodeID) bool {
	return slices.ContainsFunc(m.current(), func(v health.Verdict) bool { return v.Node == id && v.State == health.Unreachable })
}

// steer tells the endpoint which nodes to go round, and decides whether clients should go round this one.
func (m *Monitor) steer() {
	waiting := m.cfg.KeepsClientsWaiting != nil && m.cfg.KeepsClientsWaiting()
	m.mu.Lock()
	defer m.mu.Unlock()
	m.judgeBurden(waiting)
	m.cfg.Endpoint.SetSlow(m.slow())
}

// slow returns the nodes that control finds unwell, and those that stand out from here. The caller holds m.mu.
func (m *Monitor) slow() (slow []quorum.NodeID) {
	for _, v := range m.current() {
		if v.State != health.OK {
			slow = append(slow, v.Node)
		}
	}
	usualSync, usualRoundTrip := m.usualSync(), m.usualRoundTrip()
	limps := func(d health.Disk) bool { return d.Failure != "" || health.StandsOut(d.Sync, usualSync, detourAbove) }
	if limps(m.disk.found) {
		slow = append(slow, m.cfg.Endpoint.Self())
	}
	for _, p := range m.peers {
		if p.isSilent() || limps(p.disk) || health.StandsOut(p.answersIn(), usualRoundTrip, detourAbove) {
			slow = append(slow, p.node.ID)
		}
	}
	return slow
}

// current returns the verdicts, unless they are too old to act on. The caller holds m.mu.
func (m *Monitor) current() []health.Verdict {
	if m.rt.Uptime()-m.toldAt > verdictLife {
		return nil
	}
	return m.verdicts
}

// ownVerdict returns the last on this node, however old. The caller holds m.mu.
func (m *Monitor) ownVerdict() health.Verdict {
	if i := slices.IndexFunc(m.verdicts, func(v health.Verdict) bool { return v.Node == m.cfg.Endpoint.Self() }); i >= 0 {
		return m.verdicts[i]
	}
	return health.Verdict{}
}

// samples is the last two times that something took. One alone may be chance.
type samples struct{ last, before time.Duration }

func (s *samples) add(took time.Duration) { s.last, s.before = took, s.last }

func (s samples) least() time.Duration { return min(s.last, s.before) }

// coresSpan is the time over which the machine's cores are measured. It covers a scrape.
const coresSpan = 20 * time.Second

// coresWatch is the last measure of them, and the kernel's counts when that ended, at the uptime at. Only Report uses it.
type coresWatch struct {
	found  health.Cores
	counts procfs.CPUStat
	at     time.Duration
}

func (w *coresWatch) read(rt sched.Runtime) health.Cores {
	if now := rt.Uptime(); !sched.Simulated(rt) && (w.at == 0 || now-w.at >= coresSpan) {
		var stat procfs.Stat // without /proc the counts stand still, and nothing is found
		if fs, err := procfs.NewDefaultFS(); err == nil {
			stat, _ = fs.Stat()
		}
		if w.at != 0 {
			w.found = coresBetween(w.counts, stat.CPUTotal)
		}
		w.counts, w.at = stat.CPUTotal, now
	}
	return w.found
}

func coresBetween(before, after procfs.CPUStat) health.Cores {
	running := func(c procfs.CPUStat) float64 { return c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ }
	ran, stolen, idle := running(after)-running(before), after.Steal-before.Steal, after.Idle+after.Iowait-before.Idle-before.Iowait
	if ran <= 0 {
		return health.Cores{}
	}
	return health.Cores{Wanted: float32((ran + stolen) / (ran + stolen + idle)), Granted: float32(ran / (ran + stolen))}
}

func (m *Monitor) register(registry prometheus.Registerer) {
	promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "stemma_node_control_silence_seconds", Help: "Time since control last answered this node's heartbeat, or since its start.",
	}, func() float64 {
		m.mu.Lock()
		defer m.mu.Unlock()
		return (m.rt.Uptime() - m.toldAt).Seconds()
	})
	for _, state := range health.States {
		promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{
			Name: "stemma_node_health", Help: "1 for the node's health, and 0 for the others: ok, slow, unreachable and failed.",
			ConstLabels: prometheus.Labels{"health": state.String()},
		}, func() float64 {
			if m.State() == state {
				return 1
			}
			return 0
		})
	}
}

// State returns this node's health: control's last verdict, unless its own evidence says worse.
func (m *Monitor) State() health.State {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.disk.hasFailed(m.rt.Uptime()) {
		return health.Failed
	}
	if m.stranded() || m.alone() {
		return health.Unreachable
	}
	return m.ownVerdict().State
}
