// Package repair finds the rows of open days that this node has missed or lost. Package keep does so for closed days.
//
// A node surveys each partner, which is another member of one of its shards. It asks which writes that partner knows of, and
// which it holds the rows of. What the partner holds and the node lacks is a want, which package fetch copies. A write that is
// known, and that nobody holds, is a hole. A node that may have forgotten writes merges what its partners know, and only then is
// proven, and may vouch for queries again. The package also releases the copies that are no longer the node's to keep.
package repair

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/fetch"
	"github.com/corvane-telemetry/stemma/internal/node/keep"
	"github.com/corvane-telemetry/stemma/internal/node/member"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// DefaultSyncInterval is the default of Config.SyncInterval.
const DefaultSyncInterval = 15 * time.Second

// Writes is the write path, as repair sees it.
type Writes interface {
	// InFlight returns the ids on keys that this node may yet deliver to peer.
	InFlight(peer quorum.NodeID, keys extent.Ranges) extent.IDs
	// Heard says that peer is alive.
	Heard(peer quorum.NodeID)
	// SetFollowed says on which keys peer is to be sent this node's writes while a stand-in has its seat, and returns those that are new.
	// What it has asked for outside about stays as it is.
	SetFollowed(peer quorum.NodeID, about, keys extent.Ranges) (begun extent.Ranges)
}

// Config is what repair needs from its node.
type Config struct {
	Runtime  sched.Runtime
	Endpoint *rpc.Endpoint
	View     *member.View
	Store    *store.Store
	Fetcher  *fetch.Fetcher
	Keeper   *keep.Keeper
	Writes   Writes
	// Propose asks control for changes to records.
	Propose func(context.Context, []wire.Change) error
	// Refilling reports whether the node may have lost rows with its disk that are not restored yet.
	Refilling func() bool
	// TakesWork reports whether the node can commit writes, however slowly, and whether it is evicted all the same.
	TakesWork func() (works, evicted bool)
	// StoreChanged is set when the store has lost or adopted rows by itself.
	StoreChanged sched.Signal
	Log          *slog.Logger
	Metrics      prometheus.Registerer
	// SyncInterval is how often partners are surveyed when no event calls for it.
	SyncInterval time.Duration
	// Deferral, if set, is how long a stand-in leaves the older rows to the node that it awaits.
	Deferral time.Duration
}

// Repairer runs a node's side of anti-entropy.
type Repairer struct {
	cfg   Config
	rt    sched.Runtime
	view  *member.View
	store *store.Store

	// phase spreads the timers of nodes that started together.
	phase time.Duration
	// untidy wakes the loop that disowns and releases.
	untidy sched.Signal
	// work is the Fetcher's signal that there may be new wants.
	work      sched.Signal
	surveyed  sched.Broadcast
	closed    *closedMemory
	sightings sightings
	shortages shortages
	// covered is from the last check, so that the next costs only what has changed.
	covered atomic.Pointer[pastCovered]
	// starting is set until finishStarting has done.
	starting atomic.Bool

	mu       sync.Mutex
	partners map[quorum.NodeID]*partner
	// dirty is the keys of the shards that may have wants.
	dirty extent.Ranges
	// lagging has the shards that had wants when last examined.
	lagging map[extent.Range]lag
	// completing has the members whose closed days this node, a former stand-in, has inherited at an epoch.
	completing map[quorum.Ref][]quorum.NodeID
	// reclaimed is the keys of the seats that a stand-in has kept for this node, until it has released its copy.
	reclaimed extent.Ranges
	// following has the shards that this node follows.
	following map[extent.Range]following
	// epochs has, for each of its records, the uptime until which that counts as new.
	epochs map[quorum.Ref]time.Duration
	// releasing is set while a former copy is being deleted. No move may inherit meanwhile.
	releasing bool
}

// New returns a Repairer that already serves its peers.
func New(cfg Config) *Repairer {
	cfg.SyncInterval = cmp.Or(cfg.SyncInterval, DefaultSyncInterval)
	r := &Repairer{
		cfg: cfg, rt: cfg.Runtime, view: cfg.View, store: cfg.Store,
		untidy: cfg.Keeper.Untidy, work: cfg.Fetcher.Work(),
		partners: map[quorum.NodeID]*partner{}, lagging: map[extent.Range]lag{}, completing: map[quorum.Ref][]quorum.NodeID{},
	}
	r.closed = newClosedMemory()
	r.starting.Store(true)
	r.phase = time.Duration(r.rt.Uint64() % uint64(cfg.SyncInterval))
	r.register(cfg.Metrics)
	survey.Handle(cfg.Endpoint, r.serveSurvey)
	return r
}

// Run repairs until ctx ends.
func (r *Repairer) Run(ctx context.Context) {
	tasks := sched.NewGroup(r.rt)
	tasks.Go(func() { r.tidyLoop(ctx) })
	tasks.Go(func() { r.finishStarting(ctx) })
	tasks.Go(func() {
		for r.rt.Wait(ctx, r.cfg.StoreChanged, sched.Forever) && ctx.Err() == nil {
			r.reconsider()
		}
	})
	for ctx.Err() == nil {
		changed := r.view.Changed()
		giveUp(r.meetPartners(ctx, tasks))
		r.awaitRecords(ctx, changed)
	}
	tasks.Wait()
}

// meetPartners gives each holder of this node's shards a task, and wakes those whose records have changed.
// Their first survey at a record already says whether the node follows it. It returns what refollow does.
func (r *Repairer) meetPartners(ctx context.Context, tasks *sched.Group) (hanging []context.CancelFunc) {
	shared := map[quorum.NodeID][]*quorum.Record{}
	mine := quorum.Table(r.view.Mine())
	followed := r.toFollow(mine)
	r.closed.keepOnly(mine)
	for _, rec := range mine {
		for _, n := range rec.Holders() {
			if n != r.view.Self() {
				shared[n] = append(shared[n], rec)
			}
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.noteStandIns(mine)
	r.noteEpochs(mine)
	maps.DeleteFunc(r.completing, func(ref quorum.Ref, _ []quorum.NodeID) bool {
		_, err := mine.Match(ref)
		return err != nil
	})
	for _, id := range slices.Sorted(maps.Keys(shared)) {
		if r.partners[id] == nil {
			p := newPartner(ctx, id)
			r.partners[id] = p
			tasks.Go(func() { r.follow(p) })
			tasks.Go(func() { r.cutOnSilence(p) })
		}
	}
	for id, p := range r.partners {
		if len(shared[id]) == 0 {
			p.part()
			delete(r.partners, id)
		} else if !slices.Equal(p.shared, shared[id]) {
			p.shared = shared[id]
			p.wake.Notify()
		}
	}
	r.untidy.Notify()
	return r.refollow(mine, followed)
}

// Missed tells repair that this node or peer lacks writes that the other coordinated.
func (r *Repairer) Missed(peer quorum.NodeID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if p := r.partners[peer]; p != nil {
		p.followUp = soon
		p.wake.Notify()
	}
}

// reconsider surveys every partner, has each survey this node, and looks for wants everywhere.
func (r *Repairer) reconsider() {
	r.cfg.Keeper.Recheck()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.pokePartners()
	r.markDirty(extent.All)
}

// markDirty has the fetch loop look at keys. The caller holds r.mu.
func (r *Repairer) markDirty(keys extent.Range) {
	r.dirty = r.dirty.Union(extent.Ranges{keys})
	r.work.Notify()
}

func (r *Repairer) register(registry prometheus.Registerer) {
	factory := promauto.With(registry)
	// gauge starts from what the node lacks as a keeper, and folds in the shards that have wants.
	gauge := func(name, help string, kept func(keep.Backlog) float64, add func(total float64, l lag) float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "stemma_repair_" + name, Help: help}, func() float64 {
			total := kept(r.cfg.Keeper.Backlog())
			r.mu.Lock()
			defer r.mu.Unlock()
			for _, l := range r.lagging {
				total = add(total, l)
			}
			return total
		})
	}
	gauge("wants", "Key ranges, day by day, on which this node lacks writes, as a member or as a keeper.",
		func(b keep.Backlog) float64 { return float64(b.Wants) },
		func(total float64, l lag) float64 { return total + float64(l.wants) })
	gauge("one_copy_wants", "Wants that only one live node holds.",
		func(b keep.Backlog) float64 { return float64(b.OneCopy) },
		func(total float64, l lag) float64 { return total + float64(l.oneCopy) })
	gauge("oldest_want_seconds", "How long the shard or shelf that has lagged longest has had wants without a break, but for those that a stand-in defers.",
		func(b keep.Backlog) float64 { return b.Age.Seconds() },
		func(oldest float64, l lag) float64 {
			if l.deferred {
				return oldest
			}
			return max(oldest, (r.rt.Uptime() - l.since).Seconds())
		})
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "stemma_repair_takeovers", Help: "Days of shelves that this node has yet to take over from nodes that still hold them.",
	}, func() float64 { return float64(r.cfg.Keeper.Backlog().Moving) })
}

// ProbeLocks returns unless repair is deadlocked. It waits for no disk and no peer.
func (r *Repairer) ProbeLocks() { sched.ProbeLocks(&r.mu) }

// finishStarting waits up to a second for the node's first repair. Until then, comparisons do not go through
// the closed days one by one: the keepers are comparing the same days, and most differences are about to end.
func (r *Repairer) finishStarting(ctx context.Context) {
	r.cfg.Fetcher.AwaitRepairs(ctx)
	r.starting.Store(false)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.pokePartners()
}

// pokePartners surveys every partner, and has each survey this node. The caller holds r.mu.
func (r *Repairer) pokePartners() {
	for _, p := range r.partners {
		p.untold.Poke = true
		p.wake.Notify()
	}
}

// Surveyed reports whether every partner has answered once, or failed to. It implements fetch.Wanter.
func (r *Repairer) Surveyed() bool {
	alone := r.view.Ready() && len(r.view.Mine()) == 0
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, p := range r.partners {
		if len(p.holdings) == 0 && p.contact.state != failing {
			return false
		}
	}
	return alone || len(r.partners) > 0
}
