package admin

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/health"
	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/admin/ask"
	"github.com/corvane-telemetry/stemma/internal/node/keep"
	"github.com/corvane-telemetry/stemma/internal/node/member"
	"github.com/corvane-telemetry/stemma/internal/node/repair"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
)

// A census has two rounds, so that a frozen node costs little time and a slow one is still heard.
// A roll call finds who is there. Those that are then check their shards, without calling the others.
const (
	pingTimeout        = time.Second
	suspectPingTimeout = 200 * time.Millisecond // for a node that has lately been silent
	longestPing        = 3 * time.Second        // in a congested fleet
	checkTimeout       = 10 * time.Second
	// timeoutPerNode is added to each of those, since all nodes are asked at once.
	timeoutPerNode = 5 * time.Millisecond
	// slowCensus is how long both rounds must take to be logged.
	slowCensus = 5 * time.Second

	// A census looks again at the shards that it caught in the middle of a move, until it has paused for movePatience.
	// On busy nodes the looks themselves take time, and none begins after moveTimeout.
	movePatience, moveTimeout = 2 * time.Second, 5 * time.Second
	firstMovePause            = 20 * time.Millisecond

	// overviewLifetime is how long control's answer, or its silence, is reused.
	overviewLifetime = 500 * time.Millisecond
	overviewTimeout  = 3 * time.Second
	// overviewPatience is how long a census waits for a control plane that was up last time.
	overviewPatience = 250 * time.Millisecond
	// overviewMaxAge is the age past which its last answer will not do, and the census waits on.
	overviewMaxAge = 3 * time.Second
)

var (
	rollMethod   = rpc.NewMethod[rollCall, presence]("admin.roll")
	reportMethod = rpc.NewMethod[reportRequest, report]("admin.report")
)

type rollCall struct {
	// Patient lets a node that is repairing take up to a second to finish first.
	Patient bool `cbor:",omitempty"`
}

// presence is a node's answer to the roll call.
type presence struct {
	Stamp   uint64
	Glances []repair.Glance
	// BucketAway says that it cannot read its parts, and Unchecked that it has yet to see which of them are sound,
	// after a start or a failed read.
	BucketAway, Unchecked bool
	// Failed says that it finds its own disk to have failed, or cannot write to it or to S3, which control may be unable to tell.
	Failed bool
	// Faltered says that its disk has just failed a write, and that control may yet find it unwell for that.
	Faltered bool
	// LogWorks says that it can commit to its log, even if it has Failed to upload. HeadsFull says that it then needs a flush.
	LogWorks, HeadsFull bool `cbor:",omitempty"`
	// Repairing says that it is fetching rows that are short of a copy.
	Repairing bool `cbor:",omitempty"`
}

// refusesWrites reports whether the node takes no writes, for a reason that will not pass in a moment.
func (p *presence) refusesWrites() bool {
	return p.Failed && !p.LogWorks || p.HeadsFull && (p.Failed || p.BucketAway)
}

func (a *Admin) serveRoll(ctx context.Context, call *rollCall) (*presence, error) {
	if call.Patient {
		a.cfg.Fetcher.AwaitRepairs(ctx)
	}
	diskFailed := a.cfg.Session.Vitals.State() == health.Failed
	return &presence{
		Stamp: a.cfg.Keeper.Stamp(), Glances: a.cfg.Repairer.Glances(),
		BucketAway: a.cfg.Store.BucketAway() != nil, Unchecked: a.cfg.Unchecked() || a.cfg.Store.Unconfirmed(),
		Failed: diskFailed || a.cfg.Store.CannotWrite(), Faltered: a.cfg.Session.Vitals.Faltered(),
		LogWorks: !diskFailed, HeadsFull: a.cfg.Store.HeadsFull(), Repairing: a.cfg.Fetcher.Repairing(),
	}, nil
}

type reportRequest struct {
	// Within is how long the node may spend asking its partners.
	Within time.Duration
	Terms  repair.Terms
}

// report is one node's account of itself.
type report struct {
	// Registered says that this start has heard from control, and knows every shard.
	Registered bool
	// Version and Supports are its build.
	Version  string
	Supports compat.Version `cbor:",omitempty"`
	// CertificateExpiry is in Unix seconds, and 0 if it has no certificate.
	CertificateExpiry int64
	Authorities       []string
	// Bound says that it has yet to hear the end of a rebuild of control.
	Bound  bool
	Shards []repair.ShardStatus
	// Kept is what it lacks as a keeper, and Shelves counts those that name it, as a keeper or a former one.
	Kept    keep.Backlog
	Shelves int
	// Backfilling says that it is taking many late rows, or that control has the hand-over wait for a backfill.
	Backfilling bool
	// Refilling says that it is not ready until rows that it has lost are restored.
	Refilling bool
	// Surplus is the size of what it holds and does not own.
	Surplus int64
	BytesIn int64
	// Healed, Rate and Speed are those of its copyPace.
	Healed, Rate int64
	Speed        int64 `cbor:",omitempty"`
	// ShortOfPast and MovingOfPast add up what it has left to copy as a keeper.
	ShortOfPast, MovingOfPast int64 `cbor:",omitempty"`
	// Uncommitted is how much of all that it has left is written already.
	Uncommitted int64 `cbor:",omitempty"`
	// Tenants parallels Shards, and is filled in for those in doubt.
	Tenants [][]string

	Parts, Claims                int
	Bytes, FreeBytes, TotalBytes int64
	DiskError, BucketError       string
	Quarantined                  []lineage.PartID
	Unread                       []string
}

func (a *Admin) serveReport(ctx context.Context, req *reportRequest) (*report, error) {
	ctx, cancel := a.cfg.Runtime.WithTimeout(ctx, req.Within)
	defer cancel()
	registered := a.cfg.View.Ready()
	check, stats := a.cfg.Repairer.Check(ctx, &req.Terms), a.cfg.Store.Stats()
	r := &report{
		Registered: registered, Bound: a.cfg.View.Bound(), Version: a.cfg.Endpoint.Build.Release, Supports: a.cfg.Endpoint.Build.Supports,
		Shards: check.Shards, BytesIn: check.BytesIn, Tenants: make([][]string, len(check.Shards)),
		Kept: check.Kept, Shelves: len(a.cfg.View.MyShelves()), Surplus: a.surplusBytes(),
		Parts: stats.Parts, Claims: stats.Claims, Bytes: stats.Bytes,
		FreeBytes: stats.FreeBytes, TotalBytes: stats.TotalBytes, DiskError: stats.DiskError, BucketError: stats.BucketError,
	}
	r.CertificateExpiry, r.Authorities = max(a.cfg.Credentials.Expiry().Unix(), 0), a.cfg.Credentials.Authorities()
	r.Backfilling = a.cfg.Store.Backfilling(a.cfg.View.History().Open) || a.cfg.View.Bulk().Reshaping
	r.Refilling = registered && a.cfg.Session.Disk().Loss != member.NoLoss
	r.Unread = stats.Unread[:min(len(stats.Unread), maxListed)]
	if stats.Quarantined > 0 {
		r.Quarantined = a.quarantined()
	}
	for i, s := range check.Shards {
		if len(s.Record.Doubts) > 0 {
			r.Tenants[i] = a.cfg.Store.Tenants(s.Record.Keys)
		}
	}
	for _, left := range a.cfg.Keeper.Left() {
		r.ShortOfPast, r.MovingOfPast = r.ShortOfPast+left.Short, r.MovingOfPast+left.Moving
	}
	_, r.Uncommitted = a.cfg.Fetcher.Stored()
	copying := a.readMeter()
	r.Healed, r.Rate, r.Speed = copying.done, copying.rate, copying.speed
	return r, nil
}

// keepsHistory reports whether any day has closed. Until then the shelves hold nothing.
func (a *Admin) keepsHistory() bool { return a.cfg.View.History().Open > 0 }

// census is what every node said at about one moment. Status, holes and
// ok-to-stop are pure functions of it.
type census struct {
	nodes []witness // sorted by id
	// table has the newest record that anyone showed, for every key.
	table quorum.Table
	// horizon is that of the node which took the census.
	horizon extent.Day
	// shelves is empty until a day has closed.
	shelves quorum.Shelves
	// present lists the nodes that answered the roll call, and unwell those whose copies do not count all the same.
	present, unwell []quorum.NodeID
	// leavers is where the nodes that are leaving may have rows.
	leavers stock
	// overview is nil, and controlErr set, if control did not answer.
	overview   *wire.Overview
	controlErr error

	seats map[seat]*repair.ShardStatus
	down  map[quorum.NodeID]bool
}

// witness is a node with its report, or with the reason that it has none.
type witness struct {
	quorum.Node
	// agreed is the shards that it may check the short way.
	agreed []repair.Glance
	// took is how long its report was waited for.
	took time.Duration
	// These are from its answer to the roll call.
	bucketAway, unchecked, failed, faltered, refusesWrites, repairing bool
	report                                                            *report
	err                                                               error
}

type seat struct {
	node  quorum.NodeID
	shard extent.Range
}

// takeCensus asks every node how it stands, as if those that are leaving had no copies.
func (a *Admin) takeCensus(ctx context.Context, leaving ...quorum.NodeID) *census {
	return a.countCopies(ctx, repair.Terms{Keys: extent.Ranges{extent.All}, Leaving: leaving})
}

// takeWholeCensus is takeCensus for an answer that would be wrong if it left out any shard.
func (a *Admin) takeWholeCensus(ctx context.Context) (*census, error) {
	c := a.takeCensus(ctx)
	if !c.table.Complete() {
		return nil, cmp.Or(a.cfg.View.Unready(), errors.New("the shards are changing; ask again"))
	}
	return c, nil
}

// countCopies takes a census of what terms ask about. It fills in whose copies count.
func (a *Admin) countCopies(ctx context.Context, terms repair.Terms) *census {
	knewShards := len(a.cfg.View.Table()) > 0
	c := a.countOnce(ctx, terms)
	if !knewShards && len(c.table) > 0 { // they came meanwhile, and with them nodes that were not asked
		return a.countOnce(ctx, terms)
	}
	return c
}

func (a *Admin) countOnce(ctx context.Context, terms repair.Terms) *census {
	began := a.cfg.Runtime.Uptime()
	awaitOverview := a.beginOverview(ctx, len(terms.Leaving) > 0)
	witnesses := a.callRoll(ctx, &terms)
	if len(terms.Leaving) == 0 && !terms.Itemize && a.awaitRepairs(ctx, witnesses) {
		awaitOverview, witnesses = a.beginOverview(ctx, false), a.callRoll(ctx, &terms)
	}
	leavers := a.takeStock(ctx, witnesses, terms.Leaving)
	terms.LeaversKeys = leavers.Any
	overview, controlErr := awaitOverview()
	terms.Unwell, terms.Zones = unwell(overview), zonesOf(witnesses, overview).wanted
	for _, w := range witnesses {
		cannotStepIn := w.bucketAway && len(terms.Leaving) > 0 // its copies are safe, but could not take the place of others
		if (cannotStepIn || w.failed || w.unchecked) && !slices.Contains(terms.Unwell, w.ID) {
			terms.Unwell = append(terms.Unwell, w.ID)
		}
	}

	asked := a.cfg.Runtime.Uptime()
	a.collect(ctx, witnesses, terms)
	a.logIfSlow(witnesses, began, asked)
	c := newCensus(witnesses, a.cfg.View.Table())
	c.horizon = a.cfg.View.Horizon()
	c.overview, c.controlErr, c.present, c.unwell, c.leavers = overview, controlErr, terms.Nodes, terms.Unwell, leavers
	if !terms.Itemize { // whoever asks for that looks again by itself
		a.awaitMoves(ctx, c, terms)
	}
	if a.keepsHistory() {
		c.shelves = a.cfg.View.History().Shelves
	}
	return c
}

// logIfSlow says where a census that has just got its reports spent its time. It is as slow as its slowest node.
func (a *Admin) logIfSlow(witnesses []witness, began, asked time.Duration) {
	if now := a.cfg.Runtime.Uptime(); now-began >= slowCensus && len(witnesses) > 0 {
		byTime := slices.SortedFunc(slices.Values(witnesses), func(x, y witness) int { return cmp.Compare(y.took, x.took) })
		a.cfg.Log.Info("slow status", "roll_call", (asked - began).Round(time.Millisecond), "reports", (now - asked).Round(time.Millisecond),
			"median_report", byTime[len(byTime)/2].took.Round(time.Millisecond), "slowest", byTime[0].ID)
	}
}

// awaitRepairs gives the witnesses that are repairing a moment to finish, and reports whether there were any.
func (a *Admin) awaitRepairs(ctx context.Context, witnesses []witness) bool {
	var repairing []quorum.NodeID
	for _, w := range witnesses {
		if w.repairing {
			repairing = append(repairing, w.ID)
		}
	}
	_, _ = ask.All(ctx, a.peers, rollMethod, repairing, &rollCall{Patient: true}, 2*pingTimeout) // the next roll call finds who has gone
	return len(repairing) > 0
}

// beginOverview asks control, and returns a function that waits for its answer. A decision
// needs a new one. Anything else makes do with a recent one, if control is slow.
func (a *Admin) beginOverview(ctx context.Context, decision bool) func() (*wire.Overview, error) {
	if decision {
		overview, err := a.askControl(ctx)
		return func() (*wire.Overview, error) { return overview, err }
	}
	await := a.overview.refresh()
	return func() (*wire.Overview, error) {
		await(ctx, overviewPatience)
		return a.overview.getRecent(overviewMaxAge, func() { await(ctx, overviewTimeout) })
	}
}

// callRoll finds which nodes answer, and names them in terms.
func (a *Admin) callRoll(ctx context.Context, terms *repair.Terms) []witness {
	nodes := a.nodes()
	witnesses, present := make([]witness, len(nodes)), make([]*presence, len(nodes))
	a.peers.Each(len(nodes), len(nodes), func(i int) {
		limit := min(a.cfg.Endpoint.Stretch(choose(a.cfg.View.Suspect(nodes[i].ID), suspectPingTimeout, pingTimeout)), longestPing)
		witnesses[i].Node = nodes[i]
		present[i], witnesses[i].err = ask.One(ctx, a.peers, rollMethod, nodes[i].ID, &rollCall{}, limit+allowanceFor(len(nodes)))
	})
	glances := make([][]repair.Glance, len(nodes))
	terms.Nodes, terms.Stamps = nil, nil
	for i, w := range witnesses {
		if w.err == nil {
			terms.Nodes, terms.Stamps = append(terms.Nodes, w.ID), append(terms.Stamps, present[i].Stamp)
			glances[i], witnesses[i].bucketAway, witnesses[i].failed = present[i].Glances, present[i].BucketAway, present[i].Failed
			witnesses[i].unchecked, witnesses[i].faltered = present[i].Unchecked, present[i].Faltered
			witnesses[i].refusesWrites, witnesses[i].repairing = present[i].refusesWrites(), present[i].Repairing
		}
	}
	for i, agreed := range repair.Agree(glances) {
		witnesses[i].agreed = agreed
	}
	return witnesses
}

func allowanceFor(nodes int) time.Duration { return time.Duration(nodes) * timeoutPerNode }

// unwell returns the nodes that control has found to have failed.
func unwell(overview *wire.Overview) (nodes []quorum.NodeID) {
	if overview == nil {
		return nil
	}
	for _, n := range overview.Nodes {
		if !n.Health.State.Works() {
			nodes = append(nodes, n.Node.ID)
		}
	}
	return nodes
}

// collect gets a report from each witness that has not failed to answer.
func (a *Admin) collect(ctx context.Context, witnesses []witness, terms repair.Terms) {
	allowance := allowanceFor(len(terms.Nodes))
	a.peers.Stagger(ctx, len(witnesses), func(i int) {
		if w := &witnesses[i]; w.err == nil {
			req := &reportRequest{checkTimeout + allowance, terms}
			req.Terms.Agreed = w.agreed
			began := a.cfg.Runtime.Uptime()
			w.report, w.err = ask.One(ctx, a.peers, reportMethod, w.ID, req, req.Within+pingTimeout+allowance)
			w.took = a.cfg.Runtime.Uptime() - began
		}
	})
}

func newCensus(nodes []witness, table quorum.Table) *census {
	c := &census{nodes: nodes}
	c.table = table.Adopt(c.index()...)
	return c
}

// index fills in seats and down, and returns the records that the nodes showed.
func (c *census) index() (records []*quorum.Record) {
	c.seats, c.down = map[seat]*repair.ShardStatus{}, map[quorum.NodeID]bool{}
	for _, w := range c.nodes {
		if c.down[w.ID] = w.err != nil; w.err != nil {
			continue
		}
		for i := range w.report.Shards {
			s := &w.report.Shards[i]
			c.seats[seat{w.ID, s.Record.Keys}], records = s, append(records, s.Record)
		}
	}
	return records
}

// seat returns what the node said of the shard, perhaps at an earlier epoch, or nil.
func (c *census) seat(node quorum.NodeID, r *quorum.Record) *repair.ShardStatus {
	return c.seats[seat{node, r.Keys}]
}

// tenantsInDoubt returns the tenants that nodes have seen in a shard that is in doubt.
func (c *census) tenantsInDoubt() map[extent.Range][]string {
	tenants := map[extent.Range][]string{}
	for _, w := range c.nodes {
		if w.err != nil {
			continue
		}
		for i, names := range w.report.Tenants {
			keys := w.report.Shards[i].Record.Keys
			tenants[keys] = append(tenants[keys], names...)
		}
	}
	return tenants
}

func (a *Admin) askControl(ctx context.Context) (*wire.Overview, error) {
	ctx, cancel := a.cfg.Runtime.WithTimeout(ctx, overviewTimeout)
	defer cancel()
	formed := a.cfg.View.Table().Complete()
	o, err := a.cfg.Session.Overview(ctx)
	if err == nil && formed && !o.Formed && !o.Rebuilding {
		o.Rebuilding, o.Obstacle = true, "it has lost its records, and has yet to hear from a node"
	}
	return o, err
}
