package backup_test

import (
	"context"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simsched"
	"github.com/corvane-telemetry/stemma/internal/node/backup"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/salvage"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/part/parttest"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	firstDay = parttest.Day
	placeDir = "place"
)

// cluster is one shard in memory. Each day has one write, with one row of each of two tenants.
type cluster struct {
	*scene
	outline backup.Outline
	// saved are the days that were written, and lost those of them that no node holds. doubts are recorded beside them.
	saved, lost []extent.Day
	doubts      []query.Lack
	// held, rows and record are what restores have brought about. onGive may fail a step.
	held   extent.ByDay
	rows   map[string][]extent.Day
	record quorum.Record
	onGive func(extent.Day) error
	// onRead may fail a step of a backup.
	onRead func() error
	// offsets are the times of each series' further rows, from the start of their day.
	offsets []int64
	// moreTenants have rows beside the two.
	moreTenants []string
}

// scene is a place on a simulated disk, on virtual time.
type scene struct {
	*require.Assertions
	t     testing.TB
	rt    sched.Runtime
	disk  *simdisk.Disk
	place place.Place
	made  quorum.ClusterID
	// blockBytes is that of the parts that clusters give, or 0 for the default.
	blockBytes int64
}

func play(t testing.TB, tell func(*scene)) {
	require.NoError(t, simsched.New(1).Run(func(p *simsched.Process) {
		s := &scene{Assertions: require.New(t), t: t, rt: p, disk: simdisk.New(1)}
		s.place = place.Place{Runtime: p, Bucket: bucket.InDir(s.disk.Dir(p, placeDir))}
		tell(s)
	}))
}

func (s *scene) newCluster(saved ...extent.Day) *cluster {
	s.made++
	outline := backup.Outline{Cluster: s.made, Horizon: firstDay, PurgeLine: firstDay, Shards: []extent.Range{extent.All}, Tenure: 1}
	return &cluster{scene: s, outline: outline, saved: saved, rows: map[string][]extent.Day{}, record: quorum.Record{Keys: extent.All}}
}

func (c *cluster) backUp() (place.Summary, error) {
	sched.Sleep(context.Background(), c.rt, time.Second) // so that backups in two places are in order
	return backup.Create(context.Background(), c, c.place, func(int64) {})
}

func (c *cluster) mustBackUp() string {
	made, err := c.backUp()
	c.NoError(err)
	return string(made.ID)
}

func (c *cluster) restore(id, tenant string) (backup.Restored, error) {
	req := backup.Request{Backup: id, Tenant: tenant, MinTime: math.MinInt64, MaxTime: math.MaxInt64}
	return backup.Restore(context.Background(), c.place, c, req, func(int64) {})
}

func (c *cluster) mustRestore(id string) {
	_, err := c.restore(id, "")
	c.NoError(err)
}

// marked returns those of the first days on which a tenant's row would be marked.
func (c *cluster) marked(tenant string) (days []extent.Day) {
	for day := firstDay; day < firstDay+5; day++ {
		if slices.ContainsFunc(c.record.Losses, func(l quorum.Loss) bool {
			return l.MinTime <= day.Start() && day.Start() <= l.MaxTime && l.Unrestored.Touches(tenant, extent.Ranges{rows.TenantRange(tenant)})
		}) {
			days = append(days, day)
		}
	}
	return days
}

func writeOf(day extent.Day) extent.Extent {
	return extent.OfWrite(extent.All, extent.WriteID{Stream: extent.StreamID(day), Seq: 1})
}

func (c *cluster) Outline(_ context.Context, req *backup.Inquiry) (*backup.Outline, error) {
	if req.Ended != nil {
		c.outline.Ended = req.Ended.ApplyTo(wire.EndedGaps{Tenure: c.outline.Tenure, Endings: c.outline.Ended}).Endings
	}
	c.outline.Now = c.rt.Now().UnixMilli()
	return new(c.outline), nil
}

func (c *cluster) Survey(_ context.Context, h *backup.Holdings) (*query.Needs, error) {
	needs := &query.Needs{Gaps: c.doubts}
	for _, day := range c.saved {
		if day >= h.Horizon && !h.Held.On(day).Contains(writeOf(day)) {
			needs.Cells = append(needs.Cells, query.Need{Day: day, Extent: writeOf(day)})
		}
	}
	return needs, nil
}

func (c *cluster) Read(_ context.Context, need *query.Need) (*backup.Slices, error) {
	if c.onRead != nil {
		if err := c.onRead(); err != nil {
			return nil, err
		}
	}
	if slices.Contains(c.lost, need.Day) {
		return new(backup.Slices), nil
	}
	all := make([]parttest.Series, 2+len(c.moreTenants))
	for i, tenant := range append([]string{"acme", "other"}, c.moreTenants...) {
		all[i].Series = *rows.NewSeries(tenant, rows.EncodeLabels(labels.FromStrings("__name__", "up")))
		all[i].Append(need.Day.Start(), 1, "")
		for _, offset := range c.offsets {
			all[i].Append(need.Day.Start()+offset, 1, "")
		}
	}
	parttest.Sort(all)
	file := parttest.Write(c.t, all, c.blockBytes)
	footer := parttest.Open(c.t, file).Footer()
	slice := place.Slice{Day: need.Day, Extent: writeOf(need.Day), Tenants: footer.Tenants, Blocks: footer.Blocks}
	return &backup.Slices{Payload: rpc.Payload{Bytes: file[:part.Bytes(footer.Blocks)]}, Slices: []place.Slice{slice}}, nil
}

func (c *cluster) Compare(_ context.Context, inv *salvage.Inventory) (*salvage.Shortfall, error) {
	return &salvage.Shortfall{Lacking: inv.Known.Subtract(c.held.On(inv.Day))}, nil
}

func (c *cluster) Give(_ context.Context, given *salvage.Rows) (*salvage.Empty, error) {
	info, raw := given.Part.Info, given.Bytes
	if c.onGive != nil {
		if err := c.onGive(info.Day); err != nil {
			return nil, err
		}
	}
	c.held = extent.UnionByDay(c.held, extent.ByDay{}.With(info.Day, info.Extent))
	for _, b := range given.Part.Blocks {
		contents, err := part.Decode("given", b, raw[:b.Size])
		c.NoError(err)
		all, err := contents.AllSeries()
		c.NoError(err)
		for _, series := range all {
			c.rows[series.Tenant] = slices.Compact(slices.Sorted(slices.Values(append(c.rows[series.Tenant], info.Day))))
		}
		raw = raw[b.Size:]
	}
	return &salvage.Empty{}, nil
}

func (c *cluster) Announce(context.Context, *salvage.Inventory) (*salvage.Empty, error) {
	return &salvage.Empty{}, nil
}

func (c *cluster) Mark(_ context.Context, req *wire.MarkRequest) (*salvage.Marked, error) {
	c.outline.Ended = c.outline.Ended.With(req.Waived(quorum.Table{&c.record}, c.outline.Cluster), wire.MaxEndings)
	marked := req.ApplyTo(&c.record, 0)
	if wire.IsCrowded(marked, &c.record) {
		return nil, wire.ErrRefused
	}
	c.record = *marked
	return &salvage.Marked{Shards: 1}, nil
}

func (s *scene) anotherPlace() place.Place {
	return place.Place{Runtime: s.rt, Bucket: bucket.InDir(s.disk.Dir(s.rt, "another"))}
}
