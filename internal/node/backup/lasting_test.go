package backup_test

import (
	"context"
	"math"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/backup"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/part/parttest"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

// annexed is a cluster whose lasting day has a row in one tenant's annex.
type annexed struct {
	*cluster
	owner string
	dated int64
}

func (c annexed) Read(ctx context.Context, need *query.Need) (*backup.Slices, error) {
	if need.Day != extent.LastingDay {
		return c.cluster.Read(ctx, need)
	}
	one := parttest.Series{Series: *rows.NewSeries(rows.AnnexOf(c.owner), rows.EncodeLabels(labels.FromStrings("__name__", "setting")))}
	one.Append(c.dated, 1, "")
	file := parttest.Write(c.t, []parttest.Series{one}, 0)
	footer := parttest.Open(c.t, file).Footer()
	slice := place.Slice{Day: need.Day, Extent: writeOf(need.Day), Tenants: footer.Tenants, Blocks: footer.Blocks}
	return &backup.Slices{Payload: rpc.Payload{Bytes: file[:part.Bytes(footer.Blocks)]}, Slices: []place.Slice{slice}}, nil
}

func TestARestoreReportsGroupsAndLimitsApart(t *testing.T) {
	for _, c := range []struct {
		owner, tenant string
		to            int64
		want          backup.Lasting
	}{
		{"acme", "", math.MaxInt64, backup.Lasting{RuleGroupsLeftOut: true}},
		{"acme", "acme", math.MaxInt64, backup.Lasting{RuleGroupsLeftOut: true}},
		{"acme", "other", math.MaxInt64, backup.Lasting{}},
		{"acme", "", firstDay.End(), backup.Lasting{RuleGroupsLeftOut: true}},
		{rows.ClusterTenant, "", math.MaxInt64, backup.Lasting{Limits: true}},
		{rows.ClusterTenant, "acme", math.MaxInt64, backup.Lasting{LimitsLeftOut: true}},
		{rows.ClusterTenant, "", firstDay.End(), backup.Lasting{LimitsLeftOut: true}},
		{rows.ClusterTenant, "", math.MaxInt64, backup.Lasting{Records: true}},
		{rows.ClusterTenant, "acme", math.MaxInt64, backup.Lasting{RecordsLeftOut: true}},
	} {
		play(t, func(s *scene) {
			ctx, target, dated := context.Background(), s.newCluster(), extent.LastingDay.Start()
			if c.want.Records || c.want.RecordsLeftOut {
				dated = extent.LastingRecords
			}
			_, err := backup.Create(ctx, annexed{s.newCluster(firstDay, extent.LastingDay), c.owner, dated}, s.place, func(int64) {})
			s.NoError(err)
			restored, err := backup.Restore(ctx, s.place, target, backup.Request{Tenant: c.tenant, MinTime: math.MinInt64, MaxTime: c.to}, func(int64) {})
			s.NoError(err)
			s.Equal(c.want, restored.Lasting, "%+v", c)
			s.Equal([]extent.Day{firstDay}, restored.Days)
			s.Equal(c.want.RuleGroups || c.want.Limits || c.want.Records, len(target.rows[rows.AnnexOf(c.owner)]) > 0)
			if c.want.RuleGroupsLeftOut {
				s.Equal(backup.Lasting{RuleGroups: true}, target.mustRestoreLasting(c.tenant).Lasting)
				s.NotEmpty(target.rows[rows.AnnexOf(c.owner)])
			}
		})
	}
}

func (c *cluster) mustRestoreLasting(tenant string) backup.Restored {
	req := backup.Request{Tenant: tenant, MinTime: extent.LastingDay.Start(), MaxTime: math.MaxInt64}
	restored, err := backup.Restore(context.Background(), c.place, c, req, func(int64) {})
	c.NoError(err)
	return restored
}

// changedAgain has a second write on the lasting day.
type changedAgain struct{ annexed }

func (c changedAgain) Survey(_ context.Context, h *backup.Holdings) (*query.Needs, error) {
	write := extent.OfWrite(extent.All, extent.WriteID{Stream: 1, Seq: 1}).Subtract(h.Held.On(extent.LastingDay))
	return &query.Needs{Cells: []query.Need{{Day: extent.LastingDay, Extent: write}}}, nil
}

func (c changedAgain) Read(ctx context.Context, need *query.Need) (*backup.Slices, error) {
	read, err := c.annexed.Read(ctx, need)
	read.Slices[0].Extent = need.Extent
	return read, err
}

func TestARestoreThatLeavesOutGroupsEndsNoMarkOfThoseThatCameBefore(t *testing.T) {
	play(t, func(s *scene) {
		source, target := annexed{s.newCluster(firstDay, extent.LastingDay), "acme", extent.LastingDay.Start()}, s.newCluster()
		source.doubts = []query.Lack{{Gap: query.Gap{Shard: extent.All, MaxTime: firstDay.End(), Cause: "an operator accepted their loss", Accepted: true}}}
		marked := func() bool {
			return slices.ContainsFunc(target.record.Losses, func(l quorum.Loss) bool {
				return l.IsLasting() && l.Unrestored.Keys.Overlaps(rows.TenantRange("acme"))
			})
		}
		_, err := backup.Create(context.Background(), source, s.place, func(int64) {})
		s.NoError(err)
		target.mustRestoreLasting("")
		source.doubts = nil
		_, err = backup.Create(context.Background(), changedAgain{source}, s.place, func(int64) {})
		s.NoError(err)
		target.mustRestore("")
		s.True(marked())
		target.mustRestoreLasting("")
		s.False(marked())
	})
}

// The gaps are as release 0.7.0 lists them.
func TestARestoreMarksGroupsAndLimitsForEveryGapThatMayHideAChange(t *testing.T) {
	for _, c := range []struct {
		cause           string
		end             int64
		settled, marked bool
	}{
		{"the last writes on n1, n2 are in doubt (both lost their disks); see `stemma holes`", firstDay.End(), false, true},
		{"an operator accepted their loss; see `stemma holes`", firstDay.End(), false, true},
		{"an operator accepted their loss; see `stemma holes`", firstDay.End(), true, false},
		{"two members did not answer", math.MaxInt64, false, true},
		{"the backup that was restored lacks them; see `stemma holes`", firstDay.End(), false, false},
	} {
		play(t, func(s *scene) {
			source, target := s.newCluster(firstDay), s.newCluster()
			source.doubts = []query.Lack{{Gap: query.Gap{Shard: extent.All, MinTime: firstDay.Start(), MaxTime: c.end, Cause: c.cause}, Settled: c.settled}}
			target.mustRestore(source.mustBackUp())
			s.Contains(target.marked("acme"), firstDay)
			s.Equal(c.marked, slices.ContainsFunc(target.record.Losses, quorum.Loss.Unsettled), "%+v", c)
			for _, mark := range target.record.Losses {
				s.Equal(mark.IsLasting(), mark.CoversLasting(), "the future is marked")
			}
		})
	}
}

func TestTheLastCopyOfGroupsOutlivesAnExpiryInADoubt(t *testing.T) {
	play(t, func(s *scene) {
		source, target := annexed{s.newCluster(firstDay, extent.LastingDay), "acme", extent.LastingDay.Start()}, s.newCluster()
		_, err := backup.Create(context.Background(), source, s.place, func(int64) {})
		s.NoError(err)
		away := map[string]bool{}
		for _, f := range s.disk.Files(placeDir) {
			away[f.Name] = true
		}
		s.place.Bucket = tiered{s.place.Bucket, away, nil}
		source.saved = source.saved[:1]
		source.doubts = []query.Lack{{Gap: query.Gap{Shard: extent.All, MaxTime: firstDay.End(), Cause: "an operator accepted their loss", Accepted: true}}}
		source.mustBackUp()
		clear(away)
		_, _ = s.expireToOne(), s.expireToOne()
		source.mustBackUp()
		target.mustRestoreLasting("")
		s.NotEmpty(target.rows[rows.AnnexOf("acme")], "the last copy is gone")
	})
}
