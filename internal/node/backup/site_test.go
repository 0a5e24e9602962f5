package backup_test

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/backup"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/salvage"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/part/parttest"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

var (
	siteTenants = []string{"acme", "other"}
	errNoAnswer = errors.New("no answer")
)

// row is told from all others by its tenant and time.
type row struct {
	tenant string
	at     int64
	// extra has its exemptions.
	extra string
}

type rowSet map[row]bool

func (s rowSet) where(keep func(row) bool) rowSet {
	kept := rowSet{}
	for r := range s {
		if keep(r) {
			kept[r] = true
		}
	}
	return kept
}

func (s rowSet) plus(more rowSet) rowSet {
	all := rowSet{}
	maps.Copy(all, s)
	maps.Copy(all, more)
	return all
}

// piece is one write on one tenant's keys. Each stream has a single write.
type piece struct {
	day    extent.Day
	stream extent.StreamID
	tenant string
}

func (p piece) in(writes extent.Extent) bool {
	return writes.HasWrite(rows.TenantRange(p.tenant), extent.WriteID{Stream: p.stream, Seq: 1})
}

// doubted is a write that the members may have forgotten, while nobody has accepted that.
type doubted struct {
	day    extent.Day
	writes extent.Extent
}

// siteState is all that a snapshot of a site has. Its maps and slices are replaced, and never changed.
type siteState struct {
	known, held extent.ByDay
	// stored has the rows of each piece. Those of one that is known and not held lie under a hole.
	stored             map[piece]rowSet
	doubts             []doubted
	table              quorum.Table
	ended              quorum.Endings
	horizon, purgeLine extent.Day
	// floors are those of acme's purges, after each of which it was reopened. hidden says that other is deleted, which can be undone.
	floors []int64
	hidden bool
	// series has its deletions of series, and purged those of them that cannot be undone.
	series, purged tenant.Purges
	// owed is what its answers must have or warn of. Only the test knows it.
	owed rowSet
}

// site is a cluster of two shards that keeps track of each row. Unlike a [cluster], it derives all that it says from its state.
type site struct {
	*scene
	siteState
	id                     quorum.ClusterID
	tenure                 uint64
	controlAway, unvouched bool
	// before may fail a step of a command, and after follows each that has changed anything.
	before func(step string) error
	after  func()
}

func (s *scene) newSite() *site {
	s.made++
	c := &site{scene: s, id: s.made, tenure: 1, before: func(string) error { return nil }, after: func() {}}
	c.horizon, c.purgeLine = firstDay, firstDay
	keys := []extent.Key{rows.TenantRange("acme").Last, rows.TenantRange("other").Last}
	low := extent.UpTo(slices.MinFunc(keys, extent.Key.Compare))
	c.table = quorum.Table{{Keys: low}, {Keys: extent.Range{First: low.Last.Next(), Last: extent.All.Last}}}
	return c
}

// save has a row of each tenant in the morning, and another in the afternoon.
func (c *site) save(day extent.Day, n int) {
	stream := extent.StreamID(n + 1)
	write := extent.ByDay{}.With(day, extent.OfWrite(extent.All, extent.WriteID{Stream: stream, Seq: 1}))
	c.known, c.held, c.stored = extent.UnionByDay(c.known, write), extent.UnionByDay(c.held, write), maps.Collect(maps.All(c.stored))
	for _, tenant := range siteTenants {
		morning := day.Start() + time.Hour.Milliseconds() + int64(n)
		saved := rowSet{c.admit(tenant, morning): true, c.admit(tenant, morning+12*time.Hour.Milliseconds()): true}.where(c.keeps)
		c.stored[piece{day, stream, tenant}], c.owed = saved, c.owed.plus(saved)
	}
}

// admit returns a new row, which is exempt from the deletions that cover it.
func (c *site) admit(name string, at int64) row {
	var ids []uint64
	for _, d := range c.series {
		if d.Tenant == name && d.During(at, at) {
			ids = append(ids, uint64(d.Series.ID))
		}
	}
	return row{name, at, rows.WithExemptions("", ids)}
}

func (c *site) purges() []place.Cut {
	if len(c.floors) == 0 {
		return slices.Clone(c.purged)
	}
	return append([]place.Cut{{Tenant: "acme", Before: slices.Max(c.floors)}}, c.purged...)
}

// keeps reports whether the site has not purged a row.
func (c *site) keeps(r row) bool { return r.at >= c.purgeLine.Start() && !isCut(c.purges(), r) }

func isCut(cuts []place.Cut, r row) bool {
	return slices.ContainsFunc(cuts, func(c place.Cut) bool { return c.Tenant == r.tenant && c.Takes(r.at, r.extra) })
}

// answered returns the rows of the writes that the site knows, hidden or not.
func (c *site) answered() rowSet {
	answered := rowSet{}
	for p, has := range c.stored {
		if p.in(c.known.On(p.day)) {
			maps.Copy(answered, has)
		}
	}
	return answered
}

// silentlyLacks returns the rows that the site owes, and that a query would skip with no warning.
func (c *site) silentlyLacks() rowSet {
	answered := c.answered()
	return c.owed.where(func(r row) bool {
		keys := rows.TenantRange(r.tenant)
		warns := func(l quorum.Loss) bool {
			return l.Extent.IsEmpty() && l.MinTime <= r.at && r.at <= l.MaxTime && (!l.IsMark() || l.Unrestored.Touches(r.tenant, extent.Ranges{keys}))
		}
		inDoubt := slices.ContainsFunc(c.doubts, func(d doubted) bool { return d.day == extent.DayOf(r.at) })
		return c.keeps(r) && !answered[r] && !inDoubt && !slices.ContainsFunc(c.table.At(keys.First).Losses, warns)
	})
}

func (c *site) marks() (all []quorum.Loss) {
	for _, rec := range c.table {
		all = append(all, slices.DeleteFunc(slices.Clone(rec.Losses), func(l quorum.Loss) bool { return !l.IsMark() })...)
	}
	return all
}

// acceptLoss records the same loss on each shard.
func (c *site) acceptLoss(loss quorum.Loss) {
	c.table = slices.Clone(c.table)
	for i, rec := range c.table {
		own := loss
		own.Extent, own.At, c.table[i] = loss.Extent.Clip(rec.Keys), c.rt.Now().UnixMilli(), rec.Clone()
		if own.Extent.IsEmpty() == loss.Extent.IsEmpty() {
			c.table[i].Losses = append(c.table[i].Losses, own)
		}
	}
}

func (c *site) Outline(_ context.Context, req *backup.Inquiry) (*backup.Outline, error) {
	o := &backup.Outline{
		Cluster: c.id, Now: c.rt.Now().UnixMilli(), Horizon: c.horizon, PurgeLine: c.purgeLine, Tenure: c.tenure,
		Cuts: c.purges(), Purges: c.purges(), Policies: 1, Shards: []extent.Range{c.table[0].Keys, c.table[1].Keys},
	}
	if len(c.floors) > 0 {
		o.Deletions = place.Deletions{"acme": append([]int64{0}, c.floors...)}
	}
	o.Cuts = append(o.Cuts, slices.DeleteFunc(slices.Clone(c.series), func(d place.Cut) bool { return slices.ContainsFunc(c.purged, d.Same) })...)
	if c.hidden {
		o.Cuts = append(o.Cuts, place.Cut{Tenant: "other", Before: math.MaxInt64})
	}
	o.Lost, o.Marks = backup.LostIn(c.table, c.id), backup.MarksIn(c.table)
	step := "outline"
	if req.Ended != nil && len(req.Ended.Endings) > 0 {
		step = "end gaps"
	}
	if err := c.before(step); err != nil {
		return nil, err
	}
	if req.Ended != nil && !c.controlAway {
		c.ended = req.Ended.ApplyTo(wire.EndedGaps{Tenure: c.tenure, Endings: c.ended}).Endings
		o.Ended = c.ended
	}
	return o, nil
}

func (c *site) Survey(_ context.Context, h *backup.Holdings) (*query.Needs, error) {
	needs, rec, first := &query.Needs{Unvouched: c.unvouched}, c.table.At(h.Keys.First), h.Horizon.Start()
	add := func(lack query.Lack) {
		if lack.MaxTime >= first {
			needs.Gaps = append(needs.Gaps, lack)
		}
	}
	for _, d := range c.doubts {
		add(query.Lack{Gap: query.Gap{Shard: rec.Keys, MinTime: d.day.Start(), MaxTime: d.day.End(), Cause: "the last writes on a and b are in doubt"}})
	}
	for _, l := range rec.Losses {
		lack := query.Lack{Writes: l.Extent, RecordedAt: l.At}
		lack.Gap = query.Gap{Shard: rec.Keys, MinTime: l.MinTime, MaxTime: l.MaxTime, Cause: "an operator accepted their loss", Accepted: true}
		if u := l.Unrestored; l.IsMark() {
			lack.Shard, lack.Cause, lack.Writes = u.Keys.Hull(), "the backup that was restored lacks them", u.Writes
			if u.Pending {
				lack.Cause, lack.Accepted = "they are being restored", false
			}
		}
		add(lack)
	}
	if c.unvouched {
		add(query.Lack{Gap: query.Gap{Shard: rec.Keys, MinTime: first, MaxTime: math.MaxInt64, Cause: "fewer than two proven members answered"}})
		return needs, c.before("survey")
	}
	for _, d := range c.known.Since(h.Horizon).Clip(h.Keys).Subtract(h.Held) {
		needs.Cells = append(needs.Cells, query.Need{Day: d.Day, Extent: d.Extent, Accepted: d.Extent.Intersect(rec.Accepted(d.Day))})
	}
	return needs, c.before("survey")
}

// Read gives one write at a time.
func (c *site) Read(_ context.Context, need *query.Need) (*backup.Slices, error) {
	writes := need.Extent.Intersect(c.held.On(need.Day))
	if err := c.before("read"); err != nil || writes.IsEmpty() {
		return nil, errNoAnswer
	}
	stream := writes.IDs().Runs()[0].Stream
	writes = writes.Intersect(extent.OfWrite(extent.All, extent.WriteID{Stream: stream, Seq: 1}))
	var all []parttest.Series
	for _, tenant := range siteTenants {
		p := piece{need.Day, stream, tenant}
		one := parttest.Series{Series: *rows.NewSeries(tenant, rows.EncodeLabels(labels.FromStrings("__name__", "up")))}
		kept := slices.SortedFunc(maps.Keys(c.stored[p].where(c.keeps)), func(a, b row) int { return int(a.at - b.at) })
		for _, r := range kept {
			one.Append(r.at, 1, r.extra)
		}
		if p.in(writes) && len(kept) > 0 {
			all = append(all, one)
		}
	}
	parttest.Sort(all)
	file := parttest.Write(c.t, all, 1)
	footer := parttest.Open(c.t, file).Footer()
	slice := place.Slice{Day: need.Day, Extent: writes, Tenants: footer.Tenants, Blocks: footer.Blocks}
	return &backup.Slices{Payload: rpc.Payload{Bytes: file[:part.Bytes(footer.Blocks)]}, Slices: []place.Slice{slice}, Purges: c.purges()}, nil
}

func (c *site) Compare(_ context.Context, inv *salvage.Inventory) (*salvage.Shortfall, error) {
	return &salvage.Shortfall{Lacking: inv.Known.Subtract(c.held.On(inv.Day))}, c.before("compare")
}

// Give takes only the rows of writes that the site does not hold, as an owner does.
func (c *site) Give(_ context.Context, given *salvage.Rows) (*salvage.Empty, error) {
	if err := c.before("give"); err != nil {
		return nil, err
	}
	day, raw, came := given.Part.Info.Day, given.Bytes, rowSet{}
	var samples rows.Samples
	for _, b := range given.Part.Blocks {
		contents, err := part.Decode("given", b, raw[:b.Size])
		c.NoError(err)
		for i := range contents.Len() {
			series, err := contents.Series(i)
			c.NoError(err)
			c.NoError(contents.Samples(i, math.MinInt64, math.MaxInt64, &samples))
			for j, at := range samples.Times {
				came[row{series.Tenant, at, samples.Extra(j)}] = true
			}
		}
		raw = raw[b.Size:]
	}
	fresh := given.Part.Info.Extent.Subtract(c.held.On(day))
	c.stored = maps.Collect(maps.All(c.stored))
	for _, run := range fresh.IDs().Runs() {
		for _, tenant := range siteTenants {
			if p := (piece{day, run.Stream, tenant}); p.in(fresh) {
				c.stored[p] = came.where(func(r row) bool { return r.tenant == tenant })
			}
		}
	}
	c.held = extent.UnionByDay(c.held, extent.ByDay{}.With(day, fresh))
	c.after()
	return &salvage.Empty{}, nil
}

func (c *site) Announce(_ context.Context, inv *salvage.Inventory) (*salvage.Empty, error) {
	if err := c.before("announce"); err != nil {
		return nil, err
	}
	c.True(c.held.On(inv.Day).Contains(inv.Known), "a write is announced that nobody holds")
	c.known = extent.UnionByDay(c.known, extent.ByDay{}.With(inv.Day, inv.Known))
	return &salvage.Empty{}, nil
}

func (c *site) Mark(_ context.Context, req *wire.MarkRequest) (*salvage.Marked, error) {
	if err := c.before("mark"); err != nil || c.controlAway {
		return nil, errNoAnswer
	}
	if req.Abandon { // a row is given up even if a doubt or another mark happens to cover it
		unmarked, givenUp := *c, *c
		unmarked.table, unmarked.doubts, givenUp.table, givenUp.doubts = nil, nil, nil, nil
		for _, rec := range c.table {
			gone := slices.DeleteFunc(slices.Clone(rec.Losses), func(l quorum.Loss) bool {
				return len(req.ApplyTo(&quorum.Record{Keys: rec.Keys, Losses: []quorum.Loss{l}}, 0).Losses) > 0
			})
			unmarked.table = append(unmarked.table, &quorum.Record{Keys: rec.Keys})
			givenUp.table = append(givenUp.table, &quorum.Record{Keys: rec.Keys, Losses: gone})
		}
		lacking, elsewhere := unmarked.silentlyLacks(), givenUp.silentlyLacks()
		c.owed = c.owed.where(func(r row) bool { return !lacking[r] || elsewhere[r] })
	}
	c.ended = c.ended.With(req.Waived(c.table, c.id), wire.MaxEndings)
	c.table = slices.Clone(c.table)
	for i, rec := range c.table {
		c.table[i] = req.ApplyTo(rec, c.rt.Now().UnixMilli())
	}
	c.after()
	return &salvage.Marked{Shards: len(c.table)}, nil
}
