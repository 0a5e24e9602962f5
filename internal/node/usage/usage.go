// Package usage adds up what each tenant writes and stores, across the cluster. It reads
// the rows when an operator asks, and hourly for package billing, so it costs heartbeats nothing, and a request only its count.
package usage

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/ask"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/usage/billing"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/storage/labelindex"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// activeFor is how long a series is active after the time of its last row, as for the limit on active series.
	activeFor = 20 * time.Minute
	// rateSpan is the time whose rows give the rate.
	rateSpan = time.Minute
	// pingTimeout is how long a node has to show that it runs, and countTimeout how long it then has to count.
	pingTimeout, countTimeout = 2 * time.Second, 2 * time.Minute
)

var (
	pingMethod     = rpc.NewMethod[struct{}, struct{}]("usage.ping")
	storedMethod   = rpc.NewMethod[request, Totals]("usage.stored")
	activityMethod = rpc.NewMethod[request, Totals]("usage.activity")
)

// request asks about the tenants on some keys. Now is in Unix milliseconds.
type request struct {
	Keys extent.Ranges
	Now  int64
	// Recent allows a count that was made for an earlier request.
	Recent bool `cbor:",omitempty"`
	// Whole has the count fail unless it reads every saved row.
	Whole bool `cbor:",omitempty"`
	// Seats limits a count of bytes.
	Seats *seats `cbor:",omitempty"`
}

// Usage is one tenant's.
type Usage struct {
	// RowsPerSecond goes by the rows whose times are in the last minute. Each counts once, not once a replica.
	RowsPerSecond float64 `json:"rows_per_second"`
	// ActiveSeries have a row with a time in the last 20 minutes.
	ActiveSeries int64 `json:"active_series"`
	// StoredBytes is the tenant's share of the parts on their present owners, so three copies count. Rows that are only in logs do not.
	StoredBytes int64   `json:"stored_bytes"`
	LastMinute  Traffic `json:"last_minute" cbor:"-"`
}

// Plus adds two usages.
func (u Usage) Plus(o Usage) Usage {
	return Usage{u.RowsPerSecond + o.RowsPerSecond, u.ActiveSeries + o.ActiveSeries, u.StoredBytes + o.StoredBytes, u.LastMinute.Plus(o.LastMinute)}
}

// Totals has the usage of each tenant with rows, by name.
type Totals map[string]Usage

// add counts the bytes of an annex for its tenant. Its rows are no series.
func (t Totals) add(name string, u Usage) {
	if rows.OwnerOf(name) == rows.ClusterTenant {
		return
	}
	if rows.IsAnnex(name) {
		name, u = rows.OwnerOf(name), Usage{StoredBytes: u.StoredBytes}
	}
	t[name] = t[name].Plus(u)
}

func (t Totals) addAll(other Totals) {
	for name, u := range other {
		t.add(name, u)
	}
}

// Counter is one node's end of counting. It is safe for concurrent use.
type Counter struct {
	peers  ask.Peers
	store  *store.Store
	labels *labelindex.Index
	reader *query.Reader
	budget *pace.Budget
	// weighing lets one count of bytes run at a time, and guards weights.
	weighing *sched.Semaphore
	weights  map[lineage.PartID]*weighed
	// polling lets one count run for all who poll, and guards recent.
	polling *sched.Semaphore
	recent  recentCount
	meter   meter
}

// New returns a Counter, and registers the calls that it serves for other nodes.
func New(peers ask.Peers, store *store.Store, labels *labelindex.Index, reader *query.Reader, budget *pace.Budget) *Counter {
	c := &Counter{peers: peers, store: store, labels: labels, reader: reader, budget: budget, weights: map[lineage.PartID]*weighed{}}
	c.weighing, c.polling = sched.NewSemaphore(peers.Runtime, 1), sched.NewSemaphore(peers.Runtime, 1)
	trafficMethod.Handle(peers.Endpoint, c.serveTraffic)
	pingMethod.Handle(peers.Endpoint, func(context.Context, *struct{}) (*struct{}, error) { return &struct{}{}, nil })
	storedMethod.Handle(peers.Endpoint, c.serveStored)
	remnantsMethod.Handle(peers.Endpoint, c.serveRemnants)
	undisturbedMethod.Handle(peers.Endpoint, c.serveUndisturbed)
	activityMethod.Handle(peers.Endpoint, c.serveActivity)
	return c
}

// giveWay lets tenants' requests go before a count. It is not very patient, since an operator counts to find who overloads the node.
func (c *Counter) giveWay() { c.budget.Yield(pace.OneCopy) }

// Count returns the usage of the named tenants and any that share their keys, or with no names that of all.
// It also says what it could not count.
func (c *Counter) Count(ctx context.Context, policies tenant.Policies, names ...string) (totals Totals, missing []string) {
	keys := extent.Ranges{extent.All}
	if len(names) > 0 {
		ranges := make([]extent.Range, len(names))
		for i, name := range names {
			ranges[i] = rows.TenantRange(name)
		}
		keys = extent.RangesOf(ranges...)
	}
	totals, running, missing := c.countRows(ctx, keys)
	// A name that has only been asked about is no tenant, or a misspelt one could pass for it.
	traffic := Totals{}
	missing = append(missing, c.addTraffic(ctx, traffic, running)...)
	for name, u := range traffic {
		if _, hasRows := totals[name]; hasRows || name != "" && u.LastMinute.Writes > 0 {
			totals.add(name, u)
		}
	}
	return totals, append(missing, c.remnants(ctx, running, policies, names)...)
}

// Levels returns every tenant's active series and stored bytes, and whether that is all of them.
func (c *Counter) Levels(ctx context.Context) (_ map[string]billing.Level, whole bool) {
	totals, _, missing := c.countRows(ctx, extent.Ranges{extent.All})
	levels := make(map[string]billing.Level, len(totals))
	for name, u := range totals {
		levels[name] = billing.Level{Series: u.ActiveSeries, Bytes: u.StoredBytes}
	}
	return levels, len(missing) == 0
}

// countRows returns the rates, series and bytes on some keys, the nodes that run, and what it could not count.
func (c *Counter) countRows(ctx context.Context, keys extent.Ranges) (totals Totals, running []quorum.NodeID, missing []string) {
	running, missing = c.rollCall(ctx, "the bytes on")
	totals, uncounted := c.activity(ctx, request{Keys: keys}, running)
	missing = append(missing, uncounted...)
	stored, errs := c.stored(ctx, keys, running)
	for i, err := range errs {
		if err != nil {
			missing = append(missing, fmt.Sprintf("the bytes on %s: %v", running[i], err))
		} else {
			totals.addAll(*stored[i])
		}
	}
	return totals, running, missing
}

// rollCall returns the nodes that answer, and a line that begins with lacking for each that does not.
func (c *Counter) rollCall(ctx context.Context, lacking string) (running []quorum.NodeID, missing []string) {
	var nodes []quorum.NodeID
	for _, n := range c.peers.View.Roster() {
		if !n.Forgotten {
			nodes = append(nodes, n.ID)
		}
	}
	_, errs := ask.All(ctx, c.peers, pingMethod, nodes, &struct{}{}, pingTimeout)
	for i, err := range errs {
		if err != nil {
			missing = append(missing, fmt.Sprintf("%s %s: %v", lacking, nodes[i], err))
		} else {
			running = append(running, nodes[i])
		}
	}
	return running, missing
}

// activity counts each shard's recent rows on a member that has them all, or else on any, and says what that may leave out.
func (c *Counter) activity(ctx context.Context, req request, running []quorum.NodeID) (_ Totals, missing []string) {
	now, _ := c.peers.View.Clock.Now() // a time that is in doubt will do
	req.Now, req.Whole = now.UnixMilli(), true
	totals := Totals{}
	short, why := c.addActivity(ctx, totals, req, running)
	if len(short) == 0 {
		return totals, nil
	}
	req.Keys, req.Whole = short, false
	if uncounted, _ := c.addActivity(ctx, totals, req, running); len(uncounted) > 0 {
		return totals, []string{"the rates and series of shards that no member could count"}
	}
	return totals, []string{fmt.Sprintf("some rates and series, since no member is sure to have all their rows (%v)", why)}
}

// addActivity has one member of each shard count, and the next if that fails. It returns the keys that none counted, with one reason.
func (c *Counter) addActivity(ctx context.Context, totals Totals, req request, running []quorum.NodeID) (left extent.Ranges, why error) {
	left, table := req.Keys, c.peers.View.Table()
	for turn := range quorum.Replicas {
		shares := make([]extent.Ranges, len(running))
		for _, rec := range table {
			if i, runs := slices.BinarySearch(running, longestSeated(rec)[turn].Node); runs {
				shares[i] = shares[i].Union(left.Intersect(extent.Ranges{rec.Keys}))
			}
		}
		replies, errs := make([]*Totals, len(running)), make([]error, len(running))
		c.peers.Each(len(running), len(running), func(i int) {
			if share := req; len(shares[i]) > 0 {
				share.Keys = shares[i]
				replies[i], errs[i] = ask.One(ctx, c.peers, activityMethod, running[i], &share, countTimeout)
			}
		})
		for i, reply := range replies {
			if errs[i] != nil {
				why = fmt.Errorf("%s: %w", running[i], errs[i])
			} else if reply != nil {
				totals.addAll(*reply)
				left = left.Subtract(shares[i])
			}
		}
	}
	return left, why
}

// longestSeated orders a shard's members by how long they have been ones. A new member may lack recent rows.
func longestSeated(rec *quorum.Record) []quorum.Member {
	members := slices.Clone(rec.Members[:])
	slices.SortStableFunc(members, func(a, b quorum.Member) int { return cmp.Compare(a.Since, b.Since) })
	return members
}

// A node repeats its last count to those who poll for reuseFor, or for reuseRatio times as long as the count took.
const reuseFor, reuseRatio = 5 * time.Second, 20

// recentCount is a node's last count for those who poll.
type recentCount struct {
	keys    extent.Ranges
	whole   bool
	totals  *Totals
	expires time.Duration
}

// Recent is Count for all tenants, without their stored bytes. It may be polled.
func (c *Counter) Recent(ctx context.Context) (totals Totals, missing []string) {
	running, missing := c.rollCall(ctx, "the requests to")
	totals, uncounted := c.activity(ctx, request{Keys: extent.Ranges{extent.All}, Recent: true}, running)
	return totals, slices.Concat(missing, uncounted, c.addTraffic(ctx, totals, running))
}

func (c *Counter) serveActivity(ctx context.Context, req *request) (*Totals, error) {
	if !req.Recent {
		return c.countActivity(ctx, req)
	}
	if err := c.polling.Acquire(ctx); err != nil {
		return nil, err
	}
	defer c.polling.Release()
	rt := c.peers.Runtime
	if began := rt.Uptime(); began >= c.recent.expires || !slices.Equal(c.recent.keys, req.Keys) || req.Whole && !c.recent.whole {
		// The count goes on if its caller gives up, so that the next gets an answer.
		counting, cancel := rt.WithTimeout(context.WithoutCancel(ctx), countTimeout)
		defer cancel()
		totals, err := c.countActivity(counting, req)
		if err != nil {
			return nil, err
		}
		c.recent = recentCount{req.Keys, req.Whole, totals, rt.Uptime() + max(reuseFor, reuseRatio*(rt.Uptime()-began))}
	}
	return c.recent.totals, nil
}
