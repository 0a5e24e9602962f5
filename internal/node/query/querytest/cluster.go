// Package querytest builds clusters for testing queries. The stores, readers and
// messages are real. The test plays control, ingest and repair, so it decides
// exactly which node knows and holds what.
package querytest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"runtime"
	"runtime/metrics"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/calendar"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/query/pairs"
	"github.com/corvane-telemetry/stemma/internal/node/query/scan"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/storage/labelindex"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Size is the default number of nodes. The first three are the members of the only shard.
const Size = 5

// Options are the settings of every node. Zero means the default.
type Options struct {
	BlockBytes, MaxPartBytes, PageRows, ScanBytes, CacheBytes, IndexBytes int64
	HeadIndexBytes                                                        int64
	Nodes, Workers, PageBytes                                             int
	// Dir, if set, puts the files under a real directory, in place of each Node's Disk.
	Dir string
}

// Cluster is a set of nodes in one process.
type Cluster struct {
	// horizon is the first day that can be read. A late answer to a poll may look at it at any time.
	horizon atomic.Int64
	Nodes   []*Node
	// Intercept, if set, sees each call before it is served, and may fail it.
	Intercept func(to *Node, method string) error

	t  require.TestingT
	rt sched.Runtime
	// control is the current records, which a node reads when it refreshes.
	control quorum.Table
	epoch   quorum.Epoch
	// sequence is the last write's number in each cell's stream.
	sequence map[extent.StreamID]uint32
}

// Node is one node, and its query.View.
type Node struct {
	Shares   *pace.Shares
	Disk     *simdisk.Disk
	Store    *store.Store
	Table    *rows.SeriesTable
	Endpoint *rpc.Endpoint
	Reader   *query.Reader
	Metrics  *prometheus.Registry
	// A node that is Down refuses calls, and one that is Frozen never answers them.
	Down, Frozen, Unproven bool
	// Swamped says that it refuses writes for want of processors.
	Swamped bool

	cluster   *Cluster
	builder   *labelindex.Builder
	closing   atomic.Bool
	mu        sync.Mutex
	policies  tenant.Policies
	table     quorum.Table
	pastDays  quorum.PastDays
	overheard calendar.Lines
}

// New starts a cluster. The caller must Close it.
func New(t require.TestingT, rt sched.Runtime, options Options) *Cluster {
	c := &Cluster{t: t, rt: rt, sequence: map[extent.StreamID]uint32{}}
	c.SetHorizon(extent.MinDay)
	for i := range cmp.Or(options.Nodes, Size) {
		id := fmt.Sprintf("n%d", i)
		n := &Node{Disk: simdisk.New(uint64(i)), Table: rows.NewSeriesTable(1 << 30), Metrics: prometheus.NewRegistry(), cluster: c, pastDays: quorum.NoPastDays}
		dir := func(name string) disk.Dir {
			if options.Dir == "" {
				return n.Disk.Dir(rt, name)
			}
			opened, err := disk.OpenDir(filepath.Join(options.Dir, id, name))
			require.NoError(t, err)
			return opened
		}
		parts, err := bucket.Local(dir("bucket"))
		require.NoError(t, err)
		n.Store, err = store.Open(context.Background(), store.Config{
			Node: id, Runtime: rt, Dir: dir("data"), Bucket: parts, Table: n.Table,
			Log: slog.New(slog.DiscardHandler), BlockBytes: options.BlockBytes, MaxPartBytes: options.MaxPartBytes, FlushInterval: time.Hour, KeepLog: keepLog,
			CacheBytes: options.CacheBytes,
			Flushed:    func(ctx context.Context, f store.Flush) { n.builder.Flushed(ctx, f) },
		})
		require.NoError(t, err)
		require.NoError(t, n.Store.Begin(context.Background(), store.Start{Disk: 1}))
		n.Endpoint = rpc.NewEndpoint(rt, c, "test", quorum.NodeID(id))
		index := labelindex.New(labelindex.Config{
			HeadBytes: cmp.Or(options.HeadIndexBytes, 1<<30), CacheBytes: options.IndexBytes, Runtime: rt, Dir: dir("data"), Metrics: n.Metrics,
		})
		n.builder = labelindex.NewBuilder(labelindex.BuilderConfig{
			Index: index, Store: n.Store, MinBytes: 1, Healing: func() bool { return false },
			Closed: func(extent.Day) bool { return n.closing.Load() },
			Owned:  func(extent.Day) extent.Ranges { return extent.Ranges{extent.All} },
		})
		n.Shares = pace.NewShares(rt, max(options.Workers, 1))
		n.Reader = query.New(query.Config{
			Runtime: rt, Endpoint: n.Endpoint, View: n, Store: n.Store, Index: index, Metrics: n.Metrics,
			AskControl: func(context.Context, tenant.Policies) (*tenant.News, error) { return nil, nil },
			Strain:     func() (refusing, late bool) { return n.Swamped, false },
			PageBytes:  options.PageBytes,
			Limits:     scan.Limits{PageRows: options.PageRows, Workers: options.Workers, ScanBytes: options.ScanBytes, Shares: n.Shares},
		})
		c.Nodes = append(c.Nodes, n)
	}
	c.Publish(c.Nodes, Record(extent.All, c.Nodes[:quorum.Replicas]...))
	return c
}

// Close stops the stores.
func (c *Cluster) Close() {
	for _, n := range c.Nodes {
		_, err := n.Store.Close(context.Background())
		require.NoError(c.t, err)
	}
}

// Record returns the record of a shard with the given members.
func Record(keys extent.Range, members ...*Node) *quorum.Record {
	rec := &quorum.Record{Keys: keys}
	for i, n := range members {
		rec.Members[i].Node = n.Self()
	}
	return rec
}

// Publish commits records at a new epoch, and tells only the given nodes.
func (c *Cluster) Publish(told []*Node, records ...*quorum.Record) {
	c.epoch++
	for _, rec := range records {
		rec.Epoch = c.epoch
	}
	c.control = c.control.Adopt(records...)
	for _, n := range told {
		n.Adopt(records...)
	}
}

// Shelf returns the record of a shelf with the given keepers.
func Shelf(keys extent.Range, keepers ...*Node) *quorum.Shelf {
	shelf := &quorum.Shelf{Keys: keys}
	for i, n := range keepers {
		shelf.Keepers[i] = n.Self()
	}
	return shelf
}

// Shelve closes the days before open, gives shelves a new version, and tells only the given nodes.
func (c *Cluster) Shelve(told []*Node, open extent.Day, shelves ...*quorum.Shelf) {
	c.epoch++
	for _, shelf := range shelves {
		shelf.Version = c.epoch
	}
	for _, n := range told {
		n.adoptPastDays(open, shelves)
	}
}

// Writes cuts a batch by cell, and gives each piece an id.
func (c *Cluster) Writes(batch *rows.Batch) []rows.Write {
	cells, batches := map[extent.StreamID]rows.Write{}, map[extent.StreamID]*rows.Batch{}
	for i, s := range batch.Series {
		rec, day := c.control.At(s.Key), extent.DayOf(batch.Times[i])
		stream := extent.StreamID(rec.Keys.First.Hi ^ rec.Keys.First.Lo ^ uint64(rec.Epoch)<<32 ^ uint64(uint32(day)))
		if batches[stream] == nil {
			c.sequence[stream]++
			cells[stream] = rows.Write{ID: extent.WriteID{Stream: stream, Seq: c.sequence[stream]}, Keys: rec.Keys, Day: day}
			batches[stream] = new(rows.Batch)
		}
		batches[stream].Add(s, batch.Times[i], batch.Values[i], batch.Extra(i))
	}
	var writes []rows.Write
	for _, stream := range slices.Sorted(maps.Keys(cells)) {
		write := cells[stream]
		write.Batch = batches[stream].Pack()
		writes = append(writes, write)
	}
	return writes
}

// Write commits a batch on the given nodes, or else on the members of its shards.
func (c *Cluster) Write(batch *rows.Batch, on ...*Node) []rows.Write {
	writes := c.Writes(batch)
	for _, n := range c.Nodes {
		n.Commit(slices.DeleteFunc(slices.Clone(writes), func(w rows.Write) bool {
			if len(on) > 0 {
				return !slices.Contains(on, n)
			}
			return c.control.At(w.Keys.First).Member(n.Self()) == nil
		}))
	}
	return writes
}

// Call implements rpc.Transport.
func (c *Cluster) Call(ctx context.Context, addr, method string, req rpc.Message) (rpc.Message, error) {
	to := c.Nodes[slices.IndexFunc(c.Nodes, func(n *Node) bool { return string(n.Self()) == addr })]
	if c.Intercept != nil {
		if err := c.Intercept(to, method); err != nil {
			return rpc.Message{}, err
		}
	}
	switch {
	case to.Down:
		return rpc.Message{}, errors.New("connection refused")
	case to.Frozen:
		c.rt.Wait(ctx, nil, sched.Forever)
		return rpc.Message{}, ctx.Err()
	}
	return to.Endpoint.Serve(ctx, method, req), nil
}

// Commit makes the node hold writes.
func (n *Node) Commit(writes []rows.Write) {
	if len(writes) > 0 {
		commit := n.Store.Append(writes)
		n.cluster.rt.Wait(context.Background(), commit.Done(), sched.Forever)
		require.NoError(n.cluster.t, commit.Err())
	}
}

const keepLog = time.Millisecond

// Flush writes the node's heads into parts, and lets the log go, from which it would restore a part that a test damages.
func (n *Node) Flush() {
	require.NoError(n.cluster.t, n.Store.Flush(context.Background(), extent.All))
	sched.Sleep(context.Background(), n.cluster.rt, 2*keepLog)
}

// Drop deletes the node's rows of some keys before a day. It goes on knowing their writes.
func (n *Node) Drop(keys extent.Range, open extent.Day) {
	n.Flush()
	require.NoError(n.cluster.t, n.Store.Drop(context.Background(), n.Store.Held(keys, extent.MinDay, open-1)))
}

// Inherit makes the node know what the others do, and hold none of it.
func (n *Node) Inherit(from ...*Node) {
	for _, peer := range from {
		require.NoError(n.cluster.t, n.Store.Inherit(context.Background(), peer.Store.Cells(extent.All, extent.MinDay, extent.MaxDay)))
	}
}

// Unregister makes the node forget all records, as if it had just started. Refresh gives them back.
func (n *Node) Unregister() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.table = nil
}

// Self implements query.View.
func (n *Node) Self() quorum.NodeID { return n.Endpoint.Self() }

// Addr implements query.View.
func (n *Node) Addr(id quorum.NodeID) string {
	return rpc.Address(quorum.Node{ID: id, Addr: string(id)})
}

// Shards implements query.View.
func (n *Node) Shards(keys extent.Range) []*quorum.Record {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.table.Overlapping(keys)
}

// Adopt implements query.View.
func (n *Node) Adopt(records ...*quorum.Record) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.table = n.table.Adopt(records...)
}

// Tenants implements query.View.
func (n *Node) Tenants() tenant.Policies {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.policies
}

// Tenant implements query.View.
func (n *Node) Tenant(name string) *tenant.Policy { return n.Tenants().Of(name) }

// TenantNews implements query.View.
func (n *Node) TenantNews(asker tenant.Policies) *tenant.News { return n.Tenants().For(asker) }

// SetPolicies gives the node policies of its own, whatever its peers say.
func (n *Node) SetPolicies(policies tenant.Policies) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.policies = policies
}

// SetHorizon sets the first day that can be read.
func (c *Cluster) SetHorizon(day extent.Day) { c.horizon.Store(int64(day)) }

// OverhearTenants implements query.View.
func (*Node) OverhearTenants(*tenant.News) {}

// Horizon implements query.View.
func (n *Node) Horizon() extent.Day { return extent.Day(n.cluster.horizon.Load()) }

// Lines implements query.View.
func (n *Node) Lines() calendar.Lines {
	n.mu.Lock()
	defer n.mu.Unlock()
	return cmp.Or(n.overheard, calendar.Lines{Horizon: n.Horizon(), PurgeLine: extent.MinDay})
}

// OverhearLines implements query.View.
func (n *Node) OverhearLines(lines calendar.Lines) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if lines.Time != 0 && lines.Supersedes(n.overheard) {
		n.overheard = lines
	}
}

// PastDays implements query.View.
func (n *Node) PastDays() quorum.PastDays {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.pastDays
}

// AdoptPastDays implements query.View. Like the real one, it takes nothing until control has sent shelves.
func (n *Node) AdoptPastDays(open extent.Day, shelves ...*quorum.Shelf) {
	if len(n.PastDays().Shelves) > 0 {
		n.adoptPastDays(open, shelves)
	}
}

func (n *Node) adoptPastDays(open extent.Day, shelves quorum.Shelves) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.pastDays = quorum.PastDays{Open: max(n.pastDays.Open, open), Shelves: n.pastDays.Shelves.Adopt(shelves...)}
}

// Refresh implements query.View.
func (n *Node) Refresh() { n.Adopt(n.cluster.control...) }

// Vouch implements query.View.
func (n *Node) Vouch(rec *quorum.Record, read func()) error {
	n.Adopt(rec)
	current, err := quorum.Table(n.Shards(rec.Keys)).Match(rec.Ref())
	if err != nil {
		return err
	}
	if n.Unproven || !current.Counts(n.Self()) {
		return quorum.ErrUnproven
	}
	read()
	return nil
}

// Index brings the node's label files up to date, as if every day were closed.
func (n *Node) Index() {
	n.closing.Store(true)
	defer n.closing.Store(false)
	n.IndexOpenDays()
}

// IndexOpenDays is Index while every day is open.
func (n *Node) IndexOpenDays() {
	for range 3 {
		n.LookAtDays()
	}
}

// LookAtDays makes one of the routine looks for parts that have no label file.
func (n *Node) LookAtDays() { n.builder.Step(context.Background()) }

// FlushUnindexed is Flush, and leaves the parts without label files, as if they had been fetched.
func (n *Node) FlushUnindexed() {
	n.closing.Store(true)
	defer n.closing.Store(false)
	n.Flush()
}

// RunMissed indexes the parts that queries miss, until ctx ends.
func (n *Node) RunMissed(ctx context.Context) { n.builder.RunMissed(ctx) }

// Follow indexes the node's heads.
func (n *Node) Follow() { n.builder.Follow(context.Background()) }

// FollowFor runs the task that indexes the heads, for some time.
func (n *Node) FollowFor(d time.Duration) {
	ctx, cancel := n.cluster.rt.WithTimeout(context.Background(), d)
	defer cancel()
	n.builder.RunHeads(ctx)
}

// Redial implements rpc.Transport.
func (*Cluster) Redial(string, time.Duration) {}

// SplitMetric gives the two halves of a metric to different shards.
func SplitMetric(cluster *Cluster, metric string) {
	members, cut := cluster.Nodes[:quorum.Replicas], rows.MetricRange("t", metric).Split(2)[1].First
	cluster.Publish(cluster.Nodes, Record(extent.Range{Last: cut.Prev()}, members...),
		Record(extent.Range{First: cut, Last: extent.All.Last}, members...))
}

// FromAgent returns a batch's rows as an agent would send them for a series.
func FromAgent(batch *rows.Batch, series *rows.Series, agent string) *rows.Batch {
	set := labels.NewBuilder(rows.DecodeLabels(series.Labels)).Set(pairs.DefaultLabel, agent).Labels()
	batch.Series = slices.Repeat([]*rows.Handle{rows.NewSeries("t", rows.EncodeLabels(set)).Handle()}, len(batch.Series))
	return batch
}

// LiveHeap collects garbage, and returns the bytes that are left.
func LiveHeap() int64 {
	runtime.GC()
	marked := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(marked)
	return int64(marked[0].Value.Uint64())
}
