// Package ingest is the write path. A Router cuts a request by cell and hands
// each batch to a member of its shard, which coordinates: it assigns the write
// id, commits the write itself, and sends it to both other members. A large
// tenant's requests first go through relays, which merge them (relay.go),
// or else coordinators merge their pieces (bundle.go).
package ingest

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/member"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/memory"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// replicateLanes and forwardLanes are the calls in flight to one peer. Fewer
	// coalesce more; forwarded writes wait on other nodes, and so get more.
	replicateLanes = 4
	forwardLanes   = 16
	// replicateHold is the longest that small writes wait to share a call. It is well below minHedgeDelay.
	replicateHold = 5 * time.Millisecond
	// replicateTimeout is how long a peer may take to commit before the link to it stops.
	replicateTimeout = 3 * time.Second
	// forwardTimeout covers a coordinator's wait for its peers.
	forwardTimeout = replicateTimeout + intakePatience
)

// Config is what the write path needs from its node.
type Config struct {
	Runtime  sched.Runtime
	Endpoint *rpc.Endpoint
	View     *member.View
	Store    *store.Store
	Table    *rows.SeriesTable
	Log      *slog.Logger
	Metrics  prometheus.Registerer
	// Shares divides the node's processors among tenants.
	Shares *pace.Shares
	// Processors is how many tasks the node can run at once.
	Processors int
	// IntakeBytes bounds the shipments that the node coordinates at once. Zero means the default for its Processors.
	IntakeBytes int
	// SpanShards is how many of a large tenant's shards share a relay. Zero means the default.
	SpanShards int
	// Crowd says when a large tenant's pieces are bundled. Zero means the default.
	Crowd Crowd
	// RelayBytes is the most that relayed rows take from Memory. Zero means the default.
	RelayBytes int64
	Memory     *memory.Pool
	// LinkRows bounds what waits for one peer on one link. A write past it overflows the link. Zero means the default.
	LinkRows int
	// Missed is told that this node or peer lacks writes that the other coordinated. It must not block.
	Missed func(peer quorum.NodeID)
	// Stopped is told that peer has begun to miss this node's writes, or is about to. It must not block.
	Stopped func(peer quorum.NodeID)
	// PartnersAreWarm reports whether most reads could go round this node.
	PartnersAreWarm func() bool
	// LagsAlone reports whether the node's calls are late for a reason of its own.
	LagsAlone func() bool
	// OnCommit, if set, sees each write that this node has queued in its log. It must not block.
	OnCommit func(rows.Write)
	// Overloaded, if set, returns an error while peers' shipments must not be decoded, for lack of memory.
	Overloaded func() error
}

// transit is what every link of a node shares.
type transit struct {
	rt       sched.Runtime
	life     context.Context //nolint:containedctx // deliveries outlive the requests that cause them
	endpoint *rpc.Endpoint
	view     *member.View
	session  uint64
	records  recordCache
	// maxQueuedRows is Config.LinkRows.
	maxQueuedRows int
	// crowding has the tenants with which a coordinator has just been crowded.
	crowding sched.Pauses[string]
}

// maxMessageRows is the size at which coalescing stops. A larger write travels alone.
func (t *transit) maxMessageRows() int { return max(t.maxQueuedRows/messagesPerLink, 1) }

// peer is this node's links to another.
type peer struct {
	// In an overload, heavy tenants' writes are forwarded on bulk. The others' then neither wait for its lanes nor are refused with its calls.
	forwarding, bulk *link
	replica          *replica
	// busyRelay has the tenants whose rows it has just had no room to relay.
	busyRelay sched.Pauses[string]
}

// Router saves batches, and coordinates and commits those of other nodes' routers.
type Router struct {
	transit
	cfg                  Config
	born                 time.Duration // uptime
	admission            admission
	door                 *pace.Places
	streams              streams
	forwarding, relaying hedging
	relayPools, ticking  pools
	bundles              bundles
	relayRoom            relayRoom
	senders              senders
	refusals             refusals
	gluts                gluts
	swamp                swamp
	// sentToRelays counts each tenant's rows, and relayTurn the requests.
	sentToRelays tallies
	relayTurn    atomic.Uint64
	// forwarded and relayed bound what other routers have this node do.
	forwarded, relayed *intake
	// Shipments of each kind take turns of their own to be decoded, so that new writes do not crowd out those that are half saved.
	forwardTurns, replicateTurns *sched.Semaphore
	// arrears is the cost, in rows, of the writes that are kept for the members of a later epoch.
	arrears atomic.Int64
	// These are the uptimes until which the node counts as turning rows away, as late with them, and as keeping its own clients waiting.
	swampedTill, lateTill, waitingTill atomic.Int64

	rowsCommitted, coordinated, hedges, dropped, shed, givenUp, relayRefusals, busy, bundledPieces, pooledRequests prometheus.Counter

	mu    sync.Mutex
	peers map[quorum.NodeID]*peer
}

// New returns a Router that serves its peers until life ends.
func New(life context.Context, cfg Config) *Router {
	counter := func(name, help string) prometheus.Counter {
		return promauto.With(cfg.Metrics).NewCounter(prometheus.CounterOpts{Name: "stemma_ingest_" + name, Help: help})
	}
	cfg.SpanShards, cfg.Crowd = cmp.Or(cfg.SpanShards, DefaultSpanShards), cmp.Or(cfg.Crowd, DefaultCrowd)
	if cfg.Overloaded == nil {
		cfg.Overloaded = func() error { return nil }
	}
	cores := max(cfg.Processors, 2)
	r := &Router{
		transit: transit{
			rt: cfg.Runtime, life: life, endpoint: cfg.Endpoint, view: cfg.View, session: cfg.Runtime.Uint64(),
			maxQueuedRows: cmp.Or(cfg.LinkRows, DefaultLinkRows),
		},
		born:           cfg.Runtime.Uptime(),
		cfg:            cfg,
		admission:      newAdmission(),
		door:           newDoor(cfg.Shares),
		forwarded:      newIntake(cfg.Runtime, cmp.Or(cfg.IntakeBytes, cores*forwardIntakeBytes)),
		relayed:        newIntake(cfg.Runtime, cores*relayIntakeBytes),
		forwardTurns:   sched.NewSemaphore(cfg.Runtime, cores),
		replicateTurns: sched.NewSemaphore(cfg.Runtime, cores),
		peers:          map[quorum.NodeID]*peer{},
		relaying:       hedging{linger: relayTick},
		relayPools:     pools{patience: replicateTimeout, byTenant: map[string]*pool{}},
		ticking:        pools{patience: writeTimeout, byTenant: map[string]*pool{}},
		bundles:        bundles{counts: map[bundleID]*pieceCount{}, open: map[bundleID]*bundle{}},
		relayRoom:      relayRoom{cfg.Memory.Class("relays", cmp.Or(cfg.RelayBytes, DefaultRelayBytes))},

		rowsCommitted:  counter("replica_rows_total", "Rows that this node took as one of their replicas."),
		coordinated:    counter("coordinated_writes_total", "Writes that this node coordinated. Each costs two calls and three commits."),
		shed:           counter("shed_requests_total", "Requests refused because the cluster was overloaded."),
		givenUp:        counter("given_up_requests_total", "Requests dropped before any work because their senders had hung up."),
		hedges:         counter("hedges_total", "Writes also handed to a second coordinator or relay because the first was slow."),
		dropped:        counter("dropped_writes_total", "Writes not sent to a slow or absent replica, which repair will fill."),
		busy:           counter("busy_refusals_total", "Calls of other nodes' routers that were refused undecoded, because this node was overloaded."),
		relayRefusals:  counter("relay_refusals_total", "Calls that this node did not relay, for lack of memory."),
		bundledPieces:  counter("bundled_pieces_total", "Pieces of large tenants' requests that this node, as their coordinator, held to share a write."),
		pooledRequests: counter("pooled_requests_total", "Large tenants' requests that waited to be sent together, because a coordinator was crowded."),
	}
	promauto.With(cfg.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "stemma_ingest_relay_memory_bytes", Help: "Memory of the rows that this node is relaying.",
	}, func() float64 { return float64(r.RelayedBytes()) })
	relay.Handle(cfg.Endpoint, r.serveRelay)
	forward.Handle(cfg.Endpoint, r.serveForward)
	replicate.Handle(cfg.Endpoint, r.serveReplicate)
	return r
}

func (r *Router) peer(id quorum.NodeID) *peer {
	r.mu.Lock()
	defer r.mu.Unlock()
	p := r.peers[id]
	if p == nil {
		labels := rows.NewEncoder()
		p = &peer{
			forwarding: &link{transit: &r.transit, peer: id, method: forward, lanes: forwardLanes, timeout: forwardTimeout, labels: labels},
			bulk:       &link{transit: &r.transit, peer: id, method: forward, lanes: forwardLanes, timeout: forwardTimeout, labels: labels},
			replica:    newReplica(&link{transit: &r.transit, peer: id, method: replicate, lanes: replicateLanes, hold: replicateHold, timeout: replicateTimeout, labels: labels}, r.cfg, r.refused),
		}
		r.peers[id] = p
	}
	return p
}

// ProbeLocks returns unless the write path is deadlocked. It waits for no disk and no peer.
func (r *Router) ProbeLocks() {
	sched.ProbeLocks(&r.mu, &r.streams, &r.admission.mu, &r.senders.mu, &r.relayPools.mu, &r.ticking.mu, &r.bundles.mu)
}
