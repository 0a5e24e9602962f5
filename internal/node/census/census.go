package census

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/health"
	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi/phrase"
	"github.com/corvane-telemetry/stemma/internal/node/ask"
	"github.com/corvane-telemetry/stemma/internal/node/repair"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
)

// A census has two rounds, so that a frozen node costs little time and a slow one is still heard.
// A roll call finds who is there. Those that are then check their shards, without calling the others.
const (
	PingTimeout        = time.Second
	suspectPingTimeout = 200 * time.Millisecond // for a node that has been silent for seconds
	longestPing        = 3 * time.Second        // in a congested fleet, and for a node that is known to be slow
	checkTimeout       = 10 * time.Second
	// timeoutPerNode is added to each of those, since all nodes are asked at once.
	timeoutPerNode = 5 * time.Millisecond
	// slowCensus is how long both rounds must take to be logged.
	slowCensus = 5 * time.Second

	// A census looks again at the shards that it caught in the middle of a move, until it has paused for movePatience.
	// On busy nodes the looks themselves take time, and none begins after moveTimeout.
	movePatience, moveTimeout = 2 * time.Second, 5 * time.Second
	// It waits for no more than so many nodes to repair, and for only crowdedTimeout if more shards
	// are moving, and more than one in awaitedShare. Some of so many would still be at it.
	maxAwaitedNodes, maxAwaitedShards, awaitedShare = 64, 256, 4
	crowdedTimeout                                  = 500 * time.Millisecond
	firstMovePause                                  = 20 * time.Millisecond
	// Shards with a follower or a former member get spareLooks though nothing is seen to change: one to list what is short,
	// and one to see that arrive. That is unless they are more than minSpareShards, and than one in awaitedShare.
	spareLooks, minSpareShards = 2, 8

	// OverviewLifetime is how long control's answer, or its silence, is reused.
	OverviewLifetime = 500 * time.Millisecond
	OverviewTimeout  = 3 * time.Second
	// OverviewPatience is how long a census waits for a control plane that was up last time.
	OverviewPatience = 250 * time.Millisecond
	// OverviewMaxAge is the age past which its last answer will not do, and the census waits on.
	OverviewMaxAge = 3 * time.Second
)

var (
	rollMethod   = rpc.NewMethod[rollCall, presence]("admin.roll")
	reportMethod = rpc.NewMethod[reportRequest, Report]("admin.report", errOtherRoll)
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
	Repairing bool   `cbor:",omitempty"`
	Warmth    Warmth `cbor:",omitempty"`
	// Roll is the digest of the one that it keeps.
	Roll uint64 `cbor:",omitempty"`
}

// refusesWrites reports whether the node takes no writes, for a reason that will not pass in a moment.
func (p *presence) refusesWrites() bool {
	return p.Failed && !p.LogWorks || p.HeadsFull && (p.Failed || p.BucketAway)
}

func (t *Taker) serveRoll(ctx context.Context, call *rollCall) (*presence, error) {
	if call.Patient {
		t.cfg.Fetcher.AwaitRepairs(ctx)
	}
	diskFailed := t.cfg.Session.Vitals.State() == health.Failed
	return &presence{
		Stamp: t.cfg.Keeper.Stamp(), Glances: t.cfg.Repairer.Glances(),
		BucketAway: t.cfg.Store.BucketAway() != nil, Unchecked: t.cfg.Unchecked() || t.cfg.Store.Unconfirmed(),
		Failed: diskFailed || t.cfg.Store.CannotWrite(), Faltered: t.cfg.Session.Vitals.Faltered(),
		LogWorks: !diskFailed, HeadsFull: t.cfg.Store.HeadsFull(), Repairing: t.cfg.Fetcher.Repairing(),
		Warmth: t.cfg.Warmth(), Roll: t.rollDigest(),
	}, nil
}

// Census is what every node said at about one moment.
type Census struct {
	Nodes []Witness // sorted by id
	// Table has the newest record that anyone showed, for every key.
	Table quorum.Table
	// Horizon is that of the node which took the census.
	Horizon extent.Day
	// Shelves is empty until a day has closed.
	Shelves quorum.Shelves
	// present lists the nodes that answered the roll call, and unwell those whose copies do not count all the same.
	present, Unwell []quorum.NodeID
	// leavers is where the nodes that are leaving may have rows.
	leavers stock
	// Overview is nil, and controlErr set, if control did not answer.
	Overview   *wire.Overview
	ControlErr error

	// secured is the keys on which every row that was saved before the census has been seen with three copies, at one look or another.
	secured extent.Ranges

	seats map[seat]*repair.ShardStatus
	Down  map[quorum.NodeID]bool
}

// Witness is a node with its report, or with the reason that it has none.
type Witness struct {
	quorum.Node
	// agreed is the shards that it may check the short way.
	agreed []repair.Glance
	// roll is the digest of the one that it keeps, and keys, if set, all that it is asked about.
	roll uint64
	keys extent.Ranges
	// took is how long its report was waited for.
	took time.Duration
	// These are from its answer to the roll call.
	bucketAway, unchecked, failed, Faltered, RefusesWrites, repairing bool
	Warmth                                                            Warmth
	Report                                                            *Report
	Err                                                               error
	// Late says that Err is only a time limit that a running node has missed.
	Late bool
}

func (w Witness) compareID(id quorum.NodeID) int { return cmp.Compare(w.ID, id) }

type seat struct {
	node  quorum.NodeID
	shard extent.Range
}

// Take asks every node how it stands, as if those that are leaving had no copies.
func (t *Taker) Take(ctx context.Context, leaving ...quorum.NodeID) *Census {
	return t.countCopies(ctx, repair.Terms{Keys: extent.Ranges{extent.All}, Leaving: leaving})
}

// TakeWhole is Take for an answer that would be wrong if it left out any shard.
func (t *Taker) TakeWhole(ctx context.Context) (*Census, error) {
	c := t.Take(ctx)
	if !c.Table.Complete() {
		return nil, cmp.Or(t.cfg.View.Unready(), errors.New("the shards are changing; ask again"))
	}
	return c, nil
}

// countCopies takes a census of what terms ask about. It fills in whose copies count.
func (t *Taker) countCopies(ctx context.Context, terms repair.Terms) *Census {
	knewShards := len(t.cfg.View.Table()) > 0
	c := t.countOnce(ctx, terms)
	if !knewShards && len(c.Table) > 0 { // they came meanwhile, and with them nodes that were not asked
		return t.countOnce(ctx, terms)
	}
	return c
}

func (t *Taker) countOnce(ctx context.Context, terms repair.Terms) *Census {
	began := t.cfg.Runtime.Uptime()
	awaitOverview := t.beginOverview(ctx, len(terms.Leaving) > 0)
	witnesses := t.callRoll(ctx, &terms)
	if len(terms.Leaving) == 0 && !terms.Itemize && t.awaitRepairs(ctx, witnesses) {
		awaitOverview, witnesses = t.beginOverview(ctx, false), t.callRoll(ctx, &terms)
	}
	leavers := t.takeStock(ctx, witnesses, terms.Leaving)
	terms.LeaversKeys = leavers.Any
	overview, controlErr := awaitOverview()
	zoning := ZonesOf(witnesses, overview)
	terms.Unwell, terms.Zones, terms.Machines = unwell(overview), zoning.Wanted, zoning.Machines
	for _, w := range witnesses {
		if (w.bucketAway || w.failed || w.unchecked) && !slices.Contains(terms.Unwell, w.ID) {
			terms.Unwell = append(terms.Unwell, w.ID)
		}
	}

	asked := t.cfg.Runtime.Uptime()
	t.collect(ctx, witnesses, terms)
	t.logIfSlow(witnesses, began, asked)
	t.noteLate(witnesses, overview)
	c := Of(witnesses, t.cfg.View.Table())
	c.Horizon = t.cfg.View.Horizon()
	c.Overview, c.ControlErr, c.present, c.Unwell, c.leavers = overview, controlErr, terms.Nodes, terms.Unwell, leavers
	if !terms.Itemize { // whoever asks for that looks again by itself
		t.awaitMoves(ctx, c, terms)
	}
	if t.hasClosedDays() {
		c.Shelves = t.cfg.View.PastDays().Shelves
	}
	return c
}

// logIfSlow says where a census that has just got its reports spent its time. It is as slow as its slowest node.
func (t *Taker) logIfSlow(witnesses []Witness, began, asked time.Duration) {
	if now := t.cfg.Runtime.Uptime(); now-began >= slowCensus && len(witnesses) > 0 {
		byTime := slices.SortedFunc(slices.Values(witnesses), func(x, y Witness) int { return cmp.Compare(y.took, x.took) })
		t.cfg.Log.Info("slow status", "roll_call", (asked - began).Round(time.Millisecond), "reports", (now - asked).Round(time.Millisecond),
			"median_report", byTime[len(byTime)/2].took.Round(time.Millisecond), "slowest", byTime[0].ID)
	}
}

// awaitRepairs gives the witnesses that are repairing a moment to finish, and reports whether there were any.
func (t *Taker) awaitRepairs(ctx context.Context, witnesses []Witness) bool {
	var repairing []quorum.NodeID
	for _, w := range witnesses {
		if w.repairing {
			repairing = append(repairing, w.ID)
		}
	}
	if len(repairing) > maxAwaitedNodes {
		return false
	}
	_, _ = ask.All(ctx, t.peers, rollMethod, repairing, &rollCall{Patient: true}, 2*PingTimeout) // the next roll call finds who has gone
	return len(repairing) > 0
}

// beginOverview asks control, and returns a function that waits for its answer. A decision
// needs a new one. Anything else makes do with a recent one, if control is slow.
func (t *Taker) beginOverview(ctx context.Context, decision bool) func() (*wire.Overview, error) {
	if decision {
		overview, err := t.askControl(ctx)
		return func() (*wire.Overview, error) { return overview, err }
	}
	await := t.overview.Refresh()
	return func() (*wire.Overview, error) {
		await(ctx, OverviewPatience)
		return t.overview.GetRecent(OverviewMaxAge, func() { await(ctx, OverviewTimeout) })
	}
}

// callRoll finds which nodes answer, and names them in terms.
func (t *Taker) callRoll(ctx context.Context, terms *repair.Terms) []Witness {
	nodes := t.peers.Nodes()
	if allowanceFor(len(nodes)) > OverviewPatience { // control's word saves that much for each node that is down
		t.overview.Refresh()(ctx, OverviewPatience)
	}
	last, _ := t.overview.Get() // nil will do
	witnesses, present := make([]Witness, len(nodes)), make([]*presence, len(nodes))
	lull, end := t.watchForLull(ctx)
	t.peers.Each(len(nodes), len(nodes), func(i int) {
		witnesses[i].Node = nodes[i]
		present[i], witnesses[i].Err = t.callOne(ctx, lull, last.Of(nodes[i].ID), nodes[i].ID, allowanceFor(len(nodes)))
	})
	end()
	glances := make([][]repair.Glance, len(nodes))
	terms.Nodes, terms.Stamps = nil, nil
	for i, w := range witnesses {
		if w.Err == nil {
			terms.Nodes, terms.Stamps = append(terms.Nodes, w.ID), append(terms.Stamps, present[i].Stamp)
			glances[i], witnesses[i].bucketAway, witnesses[i].failed = present[i].Glances, present[i].BucketAway, present[i].Failed
			witnesses[i].unchecked, witnesses[i].Faltered = present[i].Unchecked, present[i].Faltered
			witnesses[i].RefusesWrites, witnesses[i].repairing = present[i].refusesWrites(), present[i].Repairing
			witnesses[i].Warmth, witnesses[i].roll = present[i].Warmth, present[i].Roll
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
func (t *Taker) collect(ctx context.Context, witnesses []Witness, terms repair.Terms) {
	allowance, digest := allowanceFor(len(terms.Nodes)), rollOf(&terms).digest()
	t.peers.Stagger(ctx, len(witnesses), func(i int) {
		if w := &witnesses[i]; w.Err == nil {
			req := reportRequest{Within: checkTimeout + allowance, Terms: terms, Roll: digest}
			if req.Terms.Agreed = w.agreed; w.keys != nil {
				req.Terms.Keys = w.keys
			}
			began := t.cfg.Runtime.Uptime()
			t.askForReport(ctx, w, req, req.Within+PingTimeout+allowance)
			w.took = t.cfg.Runtime.Uptime() - began
		}
	})
}

// Of returns the census that some answers make, given the records that the asker has.
func Of(nodes []Witness, table quorum.Table) *Census {
	c := &Census{Nodes: nodes}
	c.Table = table.Adopt(c.index()...)
	return c
}

// index fills in seats and down, and returns the records that the nodes showed.
func (c *Census) index() (records []*quorum.Record) {
	c.seats, c.Down = map[seat]*repair.ShardStatus{}, map[quorum.NodeID]bool{}
	for _, w := range c.Nodes {
		if c.Down[w.ID] = w.Err != nil; w.Err != nil {
			continue
		}
		for i := range w.Report.Shards {
			s := &w.Report.Shards[i]
			c.seats[seat{w.ID, s.Record.Keys}], records = s, append(records, s.Record)
		}
	}
	return records
}

// Seat returns what the node said of the shard, perhaps at an earlier epoch, or nil.
func (c *Census) Seat(node quorum.NodeID, r *quorum.Record) *repair.ShardStatus {
	return c.seats[seat{node, r.Keys}]
}

// TenantsInDoubt returns the tenants that nodes have seen in a shard that is in doubt.
func (c *Census) TenantsInDoubt() map[extent.Range][]string {
	tenants := map[extent.Range][]string{}
	for _, w := range c.Nodes {
		if w.Err != nil {
			continue
		}
		for i, names := range w.Report.Tenants {
			keys := w.Report.Shards[i].Record.Keys
			tenants[keys] = append(tenants[keys], names...)
		}
	}
	return tenants
}

func (t *Taker) askControl(ctx context.Context) (*wire.Overview, error) {
	ctx, cancel := t.cfg.Runtime.WithTimeout(ctx, OverviewTimeout)
	defer cancel()
	formed := t.cfg.View.Table().Complete()
	o, err := t.cfg.Session.Overview(ctx)
	if err == nil && formed && !o.Formed && !o.Rebuilding {
		o.Rebuilding, o.Obstacle = true, "it has lost its records, and has yet to hear from a node"
	}
	return o, err
}

func (c *Census) lacksBucket(node quorum.NodeID) bool {
	return slices.ContainsFunc(c.Nodes, func(w Witness) bool { return w.ID == node && w.LacksBucket() })
}

// LacksBucket reports whether the node has said that it cannot reach S3.
func (w Witness) LacksBucket() bool { return w.Err == nil && w.Report.BucketError != "" }

func (t *Taker) quarantined() (ids []lineage.PartID) {
	for _, p := range t.cfg.Store.Parts() {
		if _, id, ok := part.ParseName(p.File); ok && p.Quarantined && len(ids) < phrase.MaxListed {
			ids = append(ids, id)
		}
	}
	return ids
}
