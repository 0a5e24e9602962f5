package place

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/part/parttest"
)

// backUpIn makes a backup in a history, of a cluster that has purged the days before a line.
func (x *tester) backUpIn(h History, line extent.Day, last uint32) ID {
	d, err := x.Begin(x.ctx, cluster, Lines{PurgeLine: line, Horizon: line}, x.Runtime.Now(), h)
	x.NoError(err)
	if h == 0 {
		x.NoError(x.Bucket.Delete(x.ctx, string(d.ID())+begunSuffix))
		d.manifest.ID, d.manifest.Files, d.floor = newID(d.ID().time(), 0, 0), nil, ""
	}
	x.NoError(x.supply(d, 1, last))
	made, err := d.Finish(x.ctx, nil, nil, 0)
	x.NoError(err)
	return made.ID
}

func TestAnEarlierReleasesFilesAreNeverUsed(t *testing.T) {
	x := newTester(t)
	old := x.backUpIn(0, parttest.Day, 1)
	chosen, _, err := x.Choose(x.ctx, "")
	x.NoError(err)
	x.Equal(old, chosen.ID)

	d := x.begin()
	_, err = d.Rescue(x.ctx, []Gap{{Keys: extent.All, MinTime: math.MinInt64, MaxTime: math.MaxInt64}}, d.Add)
	x.NoError(err)
	x.Empty(d.Held())
	x.Contains(x.backUp(1, 1).Supersedes, "an earlier release")
	x.Empty(x.backUp(1, 1).Supersedes)
	x.Equal([]State{Intact, Unfinished, Whole, Whole}, x.states(x.Verify(x.ctx, "")))
}

func TestAnyCutOfAnEarlierReleaseThatHasGoneBackMayHaveBeenAPurge(t *testing.T) {
	x, lines := newTester(t), fromTheDay
	lines.Cuts = []Cut{{Tenant: "stays", Before: math.MaxInt64}}
	m := Manifest{Cuts: append([]Cut{{Tenant: "back", Before: math.MaxInt64}}, lines.Cuts...)}
	x.Equal([]Undone{{"back", parttest.Day.Start(), math.MaxInt64, false}}, m.Undone(lines))
}

func TestAnErasedFileIsNoLastCopyOnceItsPurgeIsUndone(t *testing.T) {
	for _, withManifest := range []bool{true, false} {
		x, keys := newTester(t), rows.TenantRange("back")
		d := x.begin()
		d.NotePurges([]Cut{{Tenant: "back", Before: parttest.Day.End() + 1}})
		x.NoError(d.Add(x.ctx, Slice{Day: parttest.Day, Extent: extent.OfWrite(keys, extent.WriteID{Stream: 1, Seq: 1}), Blocks: x.blocks}, x.raw))
		_, err := d.Finish(x.ctx, nil, nil, 9)
		x.NoError(err)
		if !withManifest {
			x.NoError(os.Remove(x.files(manifestSuffix)[0]))
		}
		x.NoError(x.put(x.ctx, string(newID(d.ID().time().Add(time.Second), 0, firstHistory))+floorSuffix, nil))

		d = x.begin()
		_, err = d.Rescue(x.ctx, []Gap{{Keys: keys, MinTime: math.MinInt64, MaxTime: math.MaxInt64}}, d.Add)
		x.ErrorAs(err, new(*PutBackError))
		x.Empty(d.Held())
	}
}

func TestASupersededHistoryStaysForOneRetention(t *testing.T) {
	for _, h := range []History{0, firstHistory} {
		x, tomorrow := newTester(t), extent.DayOf(time.Now().UnixMilli())+1
		x.Runtime = skewed{x.Runtime, time.Until(time.UnixMilli(tomorrow.Start())) - 12*time.Hour} // noon
		old := []ID{x.backUpIn(h, parttest.Day, 1), x.backUpIn(h, parttest.Day, 2)}
		_, err := x.Begin(x.ctx, cluster, fromTheDay, x.Runtime.Now(), h+1)
		x.NoError(err)
		x.Equal(old[:1], x.expire(Policy{Keep: 1, Superseded: true, DryRun: true}), "the newest whole backup always stays")

		x.backUpIn(h+1, tomorrow, 3)
		expired, err := x.Expire(x.ctx, Policy{Keep: 1})
		x.NoError(err)
		x.NoError(expired.Err(), "a nightly job goes on succeeding")
		x.Equal(len(old), expired.Superseded)
		x.False(slices.ContainsFunc(expired.Backups, func(id ID) bool { return id.History() == h }))
		x.Equal(old, x.expire(Policy{Keep: 1, Superseded: true, DryRun: true}))

		x.backUpIn(h+1, tomorrow+1, 3)
		x.Empty(x.expire(Policy{Within: day}), "the policy keeps it longer")
		x.Equal(old[:1], x.expire(Policy{Keep: 3}))
		x.NotContains(x.states(x.Verify(x.ctx, "")), Damaged)
		x.Contains(x.expire(Policy{Keep: 1}), old[1])
		x.Equal([]State{Whole}, x.states(x.Verify(x.ctx, "")))
		for _, path := range slices.Concat(x.files(rowsSuffix), x.files(manifestSuffix)) {
			writer, _ := writerOf(filepath.Base(path))
			x.Equal(h+1, writer.History())
		}
	}
}
