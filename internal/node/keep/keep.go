// Package keep looks after closed days, whose rows belong with the keepers of their
// shelves and not with the members of their shards. The numbered rules in its comments
// are those of docs/history.md.
//
// One habit drives hand-over, late rows and rebuilding alike. A node that holds or knows
// of rows which it has not seen on all three keepers keeps asking them what they hold
// (ask.go), and tells them that they lack something. A keeper that hears this, or that has
// started or found damage, asks every holder, and fetches what they have and it lacks
// (wants.go). Whoever is no keeper deletes what all three have confirmed (release.go),
// once they have read it back (readback.go).
package keep

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/fetch"
	"github.com/corvane-telemetry/stemma/internal/node/member"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// firstPause is how soon an unsettled shelf is asked about again. The pause doubles up to the sync interval.
	firstPause = 50 * time.Millisecond
	// backstopIntervals, times the sync interval, is how often every shelf is asked about although nothing calls for it.
	backstopIntervals = 120
	// never is the due time of a shelf that nothing is waiting for.
	never = time.Duration(1<<63 - 1)
)

// Config is what a Keeper needs from its node.
type Config struct {
	Runtime  sched.Runtime
	Endpoint *rpc.Endpoint
	View     *member.View
	Store    *store.Store
	Fetcher  *fetch.Fetcher
	Budget   *pace.Budget
	// InFlight returns the ids on keys that this node may yet deliver to peer.
	InFlight func(peer quorum.NodeID, keys extent.Ranges) extent.IDs
	// Propose asks control for changes to records.
	Propose func(context.Context, []wire.Change) error
	// Untidy is set when this node has deleted closed rows, or knows of some that it has seen on no keeper.
	Untidy sched.Signal
	Log    *slog.Logger
	// SyncInterval is how long late rows may wait before the keepers hear of them, and how long they must pause to be flushed.
	SyncInterval time.Duration
}

// Keeper is one node's side of all shelves: those that it keeps, those whose rows it has to
// hand over, and those whose writes it knows as a member. It is safe for concurrent use.
type Keeper struct {
	Config
	rt sched.Runtime
	// wake is for the loop that asks and examines, and chores for the one that changes the store.
	wake, chores sched.Signal
	// deleting is held from the last check of a release until its rows are gone.
	deleting *sched.Semaphore
	// start tells this process from the node's earlier and later ones.
	start  uint64
	reader reader

	mu sync.Mutex
	// shelves has those that concern this node, in key order.
	shelves []*shelf
	// calling has the nodes to which a question is on its way, and those that have left one unanswered.
	calling map[quorum.NodeID]*call
	// restTill is the uptime before which rounds of questions wait.
	restTill time.Duration
	// recheck asks for the store to be looked at now, and not at the next interval.
	recheck bool
	// dropped is the keys on which rows were deleted since the store was last looked at. They may be back by the next look.
	dropped extent.Ranges
}

// New returns a Keeper that already answers its peers.
func New(cfg Config) *Keeper {
	k := &Keeper{
		Config: cfg, rt: cfg.Runtime, wake: sched.NewSignal(), chores: sched.NewSignal(), deleting: sched.NewSemaphore(cfg.Runtime, 1),
		start: cfg.Runtime.Uint64(), calling: map[quorum.NodeID]*call{}, reader: reader{work: sched.NewSignal()},
	}
	inventoryMethod.Handle(cfg.Endpoint, k.serveInventory)
	censusMethod.Handle(cfg.Endpoint, k.serveCensus)
	searchMethod.Handle(cfg.Endpoint, k.serveSearch)
	boundsMethod.Handle(cfg.Endpoint, k.serveBounds)
	readBackMethod.Handle(cfg.Endpoint, k.serveReadBack)
	return k
}

// Run looks after closed days until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	tasks := sched.NewGroup(k.rt)
	defer tasks.Wait()
	for _, next := range []func() <-chan struct{}{k.View.Changed, k.View.PastDaysChanged} {
		tasks.Go(func() {
			for ctx.Err() == nil {
				changed := next()
				k.wake.Notify()
				k.rt.Wait(ctx, changed, sched.Forever)
			}
		})
	}
	tasks.Go(func() { k.tendLoop(ctx) })
	tasks.Go(func() { k.readLoop(ctx) })
	w := &watch{Keeper: k}
	for ctx.Err() == nil {
		next := min(w.look(), k.examine(), k.dispatch(ctx, tasks))
		k.rt.Wait(ctx, k.wake, max(next-k.rt.Uptime(), 0))
	}
}

// Recheck tells the Keeper that the store has lost or gained rows other than by a write.
func (k *Keeper) Recheck() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.recheck = true
	k.wake.Notify()
}

// Survey has the holders of the closed days on keys asked now, because some of them may have news.
func (k *Keeper) Survey(keys extent.Ranges) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, r := range keys {
		for _, s := range k.overlapping(r) {
			s.askEveryone(k.rt.Uptime())
		}
	}
	k.wake.Notify()
}

// overlapping returns the shelves of concern that overlap keys. The caller holds k.mu.
func (k *Keeper) overlapping(keys extent.Range) []*shelf {
	from, _ := slices.BinarySearchFunc(k.shelves, keys.First, func(s *shelf, key extent.Key) int { return s.Keys.Last.Compare(key) })
	to := from
	for to < len(k.shelves) && k.shelves[to].Keys.Overlaps(keys) {
		to++
	}
	return k.shelves[from:to]
}

// snapshot returns the shelves of concern that overlap keys and pass a test, which runs under k.mu.
func (k *Keeper) snapshot(keys extent.Range, test func(*shelf) bool) (found []heard) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, s := range k.overlapping(keys) {
		if test(s) {
			found = append(found, s.heard)
		}
	}
	return found
}

// update runs f under k.mu on the shelf with exactly the given keys, if it is still of concern.
func (k *Keeper) update(keys extent.Range, f func(*shelf)) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if found := k.overlapping(keys); len(found) == 1 && found[0].Keys == keys {
		f(found[0])
	}
}

// held returns what this node holds of the closed days on keys.
func (k *Keeper) held(h quorum.PastDays, keys extent.Range) extent.ByDay {
	return k.Store.Held(keys, k.View.PurgeLine(), h.Open-1)
}

// ProbeLocks returns unless the Keeper is deadlocked. It waits for no disk and no peer.
func (k *Keeper) ProbeLocks() { sched.ProbeLocks(&k.mu, &k.reader.mu) }
