package control

import (
	"context"
	"maps"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/calendar"
	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/control/shelving"
	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// storeTimeout bounds one call to the KV. On reaching it the term ends.
const storeTimeout = 10 * time.Second

// term is one unbroken spell as the active controller. It ends at the first commit
// that fails, since that may yet be applied; the next term loads the state afresh.
type term struct {
	Config
	metrics *metrics
	// state is the last that was committed. Nothing else is ever shown to a node.
	state atomic.Pointer[state]
	// sums are those of the KV's entries. Only the committer uses them.
	sums *checksums
	// queued wakes the committer, replan the planner, and counted the task that stores commit counts.
	queued, replan, counted sched.Signal

	mu    sync.Mutex
	ended bool
	queue []*transaction
	nodes map[quorum.NodeID]*presence
	// clock is the cluster's time, and confirmedFor how long most machines have borne it out since the calendar last advanced.
	clock        *calendar.Clock
	confirmedFor time.Duration
	pacer        calendar.Pacer
	// braked, bulkShare and heavy are what every Update says.
	braked    bool
	bulkShare int64
	heavy     placement.Heavy
	// unwell is from the latest verdicts of upkeep's judge.
	unwell unwell
	// reshaping says that the shelves are about to be cut and placed anew.
	reshaping bool
	// shelfBytes is the size above which a shelf is split, and shelfReports counts the nodes' reports on them.
	shelfBytes   int64
	shelfReports uint64
	// halveAbove is 0 unless a lost disk is being rebuilt. It is above any shelf until that needs some halved.
	halveAbove int64
	// stuck says why something that should leave a node cannot. It is replaced, never changed.
	stuck map[quorum.NodeID]string
	// undealt is what no node has been given to copy yet, and copying says that some node has lately been filling seats or shelves.
	undealt shelving.Undealt
	copying bool
	// spared is the latest result of placement.Spared.
	spared map[quorum.NodeID]bool
	// countsDue is the uptime by which the transaction that is storing counts should end, or 0.
	countsDue time.Duration
	// unsteady says that balancing waits for the rates to settle.
	unsteady bool
	// testimonies are gathered while the state says Rebuilding.
	testimonies    testimonies
	firstTestimony time.Duration
	inbox          *inbox
	// loaded is the epoch at the takeover, and confirmed has the records up to it that may change.
	loaded    quorum.Epoch
	confirmed map[quorum.Ref]bool
	// readdressed is the last epoch at which a node changed its address. mu guards it.
	readdressed quorum.Epoch
	// tellUntil, if the takeover gave control other addresses, is the uptime until which it waits for the nodes to learn them.
	tellUntil time.Duration
}

// transaction is a decision that waits to be made and committed, along with any others that wait.
type transaction struct {
	decide func(*draft) error
	done   chan struct{}
	// Once done is closed: the state that includes it, or why there is none.
	after *state
	err   error
}

// takeOver loads the state and writes to it, which fences the controller before.
func takeOver(ctx context.Context, cfg Config, m *metrics, resume bool) (*term, error) {
	loading, cancel := cfg.Runtime.WithTimeout(ctx, storeTimeout)
	defer cancel()
	founding := cfg.KV.Founding()
	entries, err := cfg.KV.Load(loading)
	if err != nil {
		return nil, err
	}
	if cfg.KV.Founding() != founding {
		return nil, wire.ErrNoLeader
	}
	s, err := decodeState(entries)
	if err != nil {
		return nil, err
	}
	if !cfg.Endpoint.Build.WorksAt(s.version()) {
		return nil, ErrLaterVersion
	}
	if s.isOutdated() {
		if err := checkStopped(ctx, cfg.Runtime, cfg.Endpoint, s.presentNodes()); err != nil {
			return nil, err
		}
	}
	t := &term{Config: cfg, metrics: m, queued: sched.NewSignal(), replan: sched.NewSignal(), counted: sched.NewSignal(), nodes: map[quorum.NodeID]*presence{}}
	t.clock = calendar.NewClock(cfg.Runtime.Uptime())
	t.sums = checksumsOf(entries)
	t.loaded, t.confirmed = s.Epoch, map[quorum.Ref]bool{}
	t.state.Store(s)
	for _, id := range s.ids {
		t.presence(id).inherit(s.nodes[id].Away, cfg.Policy.StandInAfter)
	}
	d := s.draft(undated)
	d.Writer, d.Serial = cfg.Runtime.Uint64(), d.Serial+1
	if resume && d.Successor != nil {
		d.Resumed++
	}
	if err := d.beginTenure(founding+d.Resumed<<32, cfg.Peers); err != nil {
		return nil, err
	}
	if len(s.Tenure.Addrs) > 0 && !slices.Equal(s.Tenure.Addrs, d.Tenure.Addrs) {
		t.tellUntil = cfg.Runtime.Uptime() + tellPatience
	}
	d.adoptRecords()
	d.adoptOrders()
	d.raiseOutdated()
	if s.guard == nil {
		d.newGeneration(cfg.Runtime.Uint64())
		d.Calendar = calendar.At(extent.MinDay)
	}
	t.setRetention(d)
	return t, t.commit(ctx, d)
}

// run commits and plans until either fails, then fails every call that waits.
func (t *term) run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tasks := sched.NewGroup(t.Runtime)
	tasks.Go(func() { newUpkeep(t).run(ctx) })
	tasks.Go(func() { t.storeCounts(ctx) })
	tasks.Go(func() { t.askWitnesses(ctx) })
	var err error
	for err == nil && ctx.Err() == nil && t.KV.Leader() == t.Addr {
		if t.Runtime.Wait(ctx, t.queued, tick) {
			err = t.commitQueue(ctx)
		}
		if s := t.state.Load(); s.Successor != nil {
			err = s.errReplaced()
		}
	}
	t.end()
	cancel()
	tasks.Wait()
	return err
}

func (t *term) end() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.ended = true
	for _, tx := range t.queue {
		tx.err = wire.ErrNoLeader
		close(tx.done)
	}
	t.wakeBeats()
}

// transact runs decide on the latest state, with t.mu held, and returns once its changes are durable.
func (t *term) transact(ctx context.Context, decide func(*draft) error) (*state, error) {
	tx := &transaction{decide: decide, done: make(chan struct{})}
	t.mu.Lock()
	ended := t.ended
	if !ended {
		t.queue = append(t.queue, tx)
	}
	t.mu.Unlock()
	if ended {
		return nil, wire.ErrNoLeader
	}
	t.queued.Notify()
	if !t.Runtime.Wait(ctx, tx.done, sched.Forever) {
		return nil, ctx.Err()
	}
	return tx.after, tx.err
}

// commitQueue decides every waiting transaction, in order, and commits them as one.
func (t *term) commitQueue(ctx context.Context) error {
	before := t.state.Load()
	t.mu.Lock()
	batch, d := t.queue, before.draft(t.latest(before))
	t.queue, d.term = nil, t
	for _, tx := range batch {
		tx.err = tx.decide(d)
	}
	t.mu.Unlock()
	var err error
	if len(d.writes) > 0 || !reflect.DeepEqual(d.head, before.head) {
		d.Serial += 2
		err = t.commit(ctx, d)
	}
	for _, tx := range batch {
		if tx.after = t.state.Load(); err != nil {
			tx.after, tx.err = nil, wire.ErrNoLeader
		}
		close(tx.done)
	}
	return err
}

func (t *term) commit(ctx context.Context, d *draft) error {
	ctx, cancel := t.Runtime.WithTimeout(ctx, storeTimeout)
	defer cancel()
	guard, began := Entry{headKey, d.guard}, t.Runtime.Uptime()
	entries, next := d.finish(t.sums)
	if err := t.KV.Commit(ctx, guard, entries); err != nil {
		return err
	}
	t.metrics.commitSeconds.Observe((t.Runtime.Uptime() - began).Seconds())
	t.Endpoint.SetCluster(next.Cluster)
	t.Endpoint.RaiseVersion(next.Version)
	before := t.state.Swap(next)
	t.mu.Lock()
	defer t.mu.Unlock()
	if next.Begun() {
		t.announceCalendar(before.Calendar, next.Calendar)
	}
	if next.Rebuilding && !before.Rebuilding {
		t.wakeBeats() // so that the nodes testify at once
	}
	for _, id := range slices.Sorted(maps.Keys(d.told)) {
		t.presence(id).news.Notify()
	}
	return nil
}

// presence returns what has been heard from a node. The caller holds t.mu.
func (t *term) presence(id quorum.NodeID) *presence {
	p := t.nodes[id]
	if p == nil {
		p = &presence{heard: t.Runtime.Uptime(), called: t.Runtime.Uptime()}
		t.nodes[id] = p
	}
	return p
}
