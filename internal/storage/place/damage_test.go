package place

import (
	"context"
	"errors"
	"io/fs"
	"math"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/storage/part/parttest"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const day = 24 * time.Hour

// spoilt is a bucket in which the files whose names end in suffix cannot be looked up, or read between two offsets.
type spoilt struct {
	bucket.Bucket
	suffix   string
	stat     bool
	from, to int64
	err      error
}

func (b spoilt) List(ctx context.Context) ([]disk.Entry, error) {
	entries, err := b.Bucket.List(ctx)
	for i, e := range entries {
		if b.stat && strings.HasSuffix(e.Name, b.suffix) {
			entries[i] = disk.Entry{Name: e.Name, Err: b.err}
		}
	}
	return entries, err
}

func (b spoilt) Open(ctx context.Context, name string) (bucket.Object, error) {
	object, err := b.Bucket.Open(ctx, name)
	if err == nil && strings.HasSuffix(name, b.suffix) {
		object = spoiltObject{object, b}
	}
	return object, err
}

type spoiltObject struct {
	bucket.Object
	by spoilt
}

func (o spoiltObject) ReadAt(p []byte, at int64) (int, error) {
	if at < o.by.to && o.by.from < at+int64(len(p)) {
		return 0, &fs.PathError{Op: "read", Err: o.by.err}
	}
	return o.Object.ReadAt(p, at)
}

func (x *tester) spoil(b spoilt) (mend func()) {
	b.Bucket = x.Bucket
	x.Bucket = b
	return func() { x.Bucket = b.Bucket }
}

// manifestFaults are the ways in which the manifest of a backup cannot be had.
func manifestFaults(id ID) map[string]spoilt {
	name := string(id) + manifestSuffix
	return map[string]spoilt{
		"stat":    {suffix: name, stat: true, err: syscall.EIO},
		"read":    {suffix: name, to: math.MaxInt64, err: syscall.EIO},
		"refusal": {suffix: name, to: math.MaxInt64, err: errors.New("access denied")},
	}
}

func TestExpiryDeletesNoRowsWhileAManifestThatStaysIsUnread(t *testing.T) {
	x := newTester(t)
	x.backUp(1, 1)
	second := x.backUp(2, 2)
	x.expire(Policy{Keep: 1})
	for name, fault := range manifestFaults(second.ID) {
		mend := x.spoil(fault)
		expired, err := x.Expire(x.ctx, Policy{Keep: 1})
		x.NoError(err, name)
		x.ErrorContains(expired.Err(), "no rows were deleted", name)
		mend()
		x.Equal([]State{Whole}, x.states(x.Verify(x.ctx, "")), name)
	}
}

func TestAnUnreadManifestStopsOnlyWhatNeedsIt(t *testing.T) {
	for name := range manifestFaults("") {
		x := newTester(t)
		older := x.backUp(1, 1)
		x.spoil(manifestFaults(x.backUp(2, 2).ID)[name])
		x.Equal([]State{Whole, Damaged}, x.states(x.List(x.ctx)), name)
		x.Equal([]State{Whole, Damaged}, x.states(x.Verify(x.ctx, "")), name)
		_, _, err := x.Choose(x.ctx, string(older.ID))
		x.NoError(err, name)
		_, err = x.LatestCuts(x.ctx)
		x.ErrorIs(err, ErrDamaged, "%s: it may record a deletion", name)
		x.Equal(Whole, x.backUp(2, 2).State, name)
		_, err = x.LatestCuts(x.ctx)
		x.NoError(err, name)
	}
}

func TestAPartialBackupWithOldPoliciesRevivesNobody(t *testing.T) {
	x := newTester(t)
	cuts := []Cut{{Tenant: "gone", Before: math.MaxInt64}}
	_, err := x.begin().Finish(x.ctx, nil, cuts, 9)
	x.NoError(err)
	_, err = x.begin().Finish(x.ctx, []Gap{{Cause: "nobody answered"}}, nil, 8)
	x.NoError(err)
	found, err := x.LatestCuts(x.ctx)
	x.NoError(err)
	x.Equal(cuts, found.Cuts)
}

func TestDamagedBackupsStayUntilEnoughAreWhole(t *testing.T) {
	x := newTester(t)
	for range 3 {
		x.backUp(1, 1)
	}
	x.spoil(spoilt{suffix: x.files(rowsSuffix)[0][len(x.dir)+1:], to: 1, err: syscall.EIO})
	x.Equal([]State{Damaged, Damaged, Damaged}, x.states(x.Verify(x.ctx, "")))
	x.backUp(1, 1)
	expired, err := x.Expire(x.ctx, Policy{Keep: 14})
	x.NoError(errors.Join(err, expired.Err()))
	x.Empty(expired.Backups)
	expired, err = x.Expire(x.ctx, Policy{Keep: 2})
	x.NoError(err)
	x.Empty(expired.Backups)
	x.ErrorContains(expired.Err(), "damaged backups do not count")
	x.backUp(1, 1)
	x.Len(x.expire(Policy{Keep: 2}), 3)
}

func TestAFileThatCannotBeReadIsDamaged(t *testing.T) {
	for _, cause := range []error{syscall.EIO, errors.New("access denied")} {
		x := newTester(t)
		x.backUp(1, 1)
		x.spoil(spoilt{suffix: x.files(rowsSuffix)[0][len(x.dir)+1:], to: 1, err: cause})
		x.Equal([]State{Damaged}, x.states(x.Verify(x.ctx, "")))
		x.Positive(x.backUp(1, 1).Copied)
		x.Equal([]State{Damaged, Whole}, x.states(x.Verify(x.ctx, "")))
	}
}

func TestAPlaceThatIsAwayHasNoDamagedFile(t *testing.T) {
	x := newTester(t)
	x.backUp(1, 1)
	_, m, err := x.Choose(x.ctx, "")
	x.NoError(err)
	x.spoil(spoilt{to: math.MaxInt64, err: errors.New("connection refused")})
	_, err = x.Read(x.ctx, m.Files[0], make([]byte, m.Files[0].Size))
	x.Error(err)
	x.NotErrorIs(err, ErrDamaged)
}

func TestABadSectorCostsOnlyItsBlocks(t *testing.T) {
	x := newTester(t)
	file := parttest.Write(t, parttest.Workload(400, 0, 20), 1024)
	x.blocks = parttest.Open(t, file).Footer().Blocks
	last := x.blocks[len(x.blocks)-1]
	x.raw = file[:last.Offset+last.Size]
	x.backUp(1, 1)
	_, m, err := x.Choose(x.ctx, "")
	x.NoError(err)
	x.spoil(spoilt{suffix: rowsSuffix, from: sectorBytes, to: 2 * sectorBytes, err: syscall.EIO})
	r, err := x.Read(x.ctx, m.Files[0], make([]byte, m.Files[0].Size))
	x.ErrorIs(err, ErrDamaged)
	x.Greater(len(x.blocks), 4)
	for i, b := range r.Footer().Blocks {
		hit := b.Offset < 2*sectorBytes && sectorBytes < b.Offset+b.Size
		x.Equal(hit, r.ReadRaw(r.Footer().Blocks[i:i+1], make([]byte, b.Size)) != nil, "block %d", i)
	}
}

// skewed is a runtime whose wall clock is wrong.
type skewed struct {
	sched.Runtime
	by time.Duration
}

func (s skewed) Now() time.Time { return s.Runtime.Now().Add(s.by) }

func TestAWrongClockExpiresNoYoungBackup(t *testing.T) {
	x := newTester(t)
	backUpAt := func(skew time.Duration) ID {
		x.Runtime = skewed{sched.Real, skew}
		defer func() { x.Runtime = sched.Real }()
		return x.backUp(1, 1).ID
	}
	old := backUpAt(-40 * day)
	for _, skew := range []time.Duration{-2 * day, -60 * day, 0} {
		backUpAt(skew)
	}
	for skew, complaint := range map[time.Duration]string{0: "", 29 * day: "", 60 * day: "backups have stopped"} {
		x.Runtime = skewed{sched.Real, skew}
		expired, err := x.Expire(x.ctx, Policy{Within: 30 * day, DryRun: true})
		x.NoError(err)
		x.Equal([]ID{old}, expired.Backups, skew)
		if complaint == "" {
			x.NoError(expired.Err(), skew)
		} else {
			x.ErrorContains(expired.Err(), complaint)
		}
	}
	x.Runtime = skewed{sched.Real, -20 * day}
	expired, err := x.Expire(x.ctx, Policy{Within: 30 * day})
	x.NoError(err)
	x.Empty(expired.Backups)
	x.ErrorContains(expired.Err(), "one is wrong")
}

func TestAManifestThatIsWrittenAgainIsNotDamaged(t *testing.T) {
	x := newTester(t)
	d := x.begin()
	_, err := d.Finish(x.ctx, nil, nil, 0)
	x.NoError(err)
	before, err := x.list(x.ctx)
	x.NoError(err)
	x.NoError(x.supply(d, 1, 1))
	_, err = d.Finish(x.ctx, nil, nil, 0)
	x.NoError(err)
	m, err := x.manifest(x.ctx, before, d.ID())
	x.NoError(err)
	x.Len(m.Files, 1)
}

// clearing is a bucket in which an expiry clears away every other file that is being written.
type clearing struct {
	bucket.Bucket
	created *int
}

func (b clearing) Create(ctx context.Context, name string) (bucket.Upload, error) {
	upload, err := b.Bucket.Create(ctx, name)
	if *b.created++; *b.created%2 == 1 {
		err = errors.Join(err, b.DropUploads())
	}
	return upload, err
}

func TestABackupOutlastsAnExpiryThatClearsItsUploads(t *testing.T) {
	x := newTester(t)
	x.Bucket = clearing{x.Bucket, new(int)}
	x.Equal(Whole, x.backUp(1, 1).State)
}

func TestABackupByAFastClockDoesNotStopExpiry(t *testing.T) {
	x := newTester(t)
	var ids []ID
	for _, skew := range []time.Duration{365 * day, -40 * day, -2 * day, 0} {
		x.Runtime = skewed{sched.Real, skew}
		ids = append(ids, x.backUp(1, 1).ID)
	}
	x.begin()
	x.Equal(ids[:2], x.expire(Policy{Within: 30 * day}))
}

func TestTheLatestCutsMayBeThoseOfABackupThatBeganEarlier(t *testing.T) {
	x := newTester(t)
	slow, cuts := x.begin(), []Cut{{Tenant: "gone", Before: math.MaxInt64}}
	_, err := x.begin().Finish(x.ctx, nil, nil, 8)
	x.NoError(err)
	_, err = slow.Finish(x.ctx, nil, cuts, 9)
	x.NoError(err)
	found, err := x.LatestCuts(x.ctx)
	x.NoError(err)
	x.Equal(cuts, found.Cuts)
}

func TestTheCutsOfASiteThatWasPutBackOverruleHigherVersions(t *testing.T) {
	x := newTester(t)
	cuts := []Cut{{Tenant: "gone", Before: math.MaxInt64}}
	_, err := x.begin().Finish(x.ctx, nil, cuts, 9)
	x.NoError(err)
	for _, gaps := range [][]Gap{{{Cause: "unconfirmed"}}, nil} {
		_, err = x.begin().Finish(x.ctx, gaps, nil, 8)
		x.NoError(err)
		found, err := x.LatestCuts(x.ctx)
		x.NoError(err)
		x.Len(found.Cuts, len(gaps), "only a backup that is confirmed or not partial overrules them")
	}
}

// finishAsAnEarlierRelease writes a manifest that has only the keys of release 0.5.0.
func (x *tester) finishAsAnEarlierRelease(d *Draft, cuts []Cut, policies quorum.Epoch) {
	d.manifest.PurgeLine, d.manifest.Follows = nil, nil
	_, err := d.Finish(x.ctx, nil, cuts, policies)
	x.NoError(err)
}

func TestAnEarlierReleasesCutsOverruleAllBeforeThem(t *testing.T) {
	x := newTester(t)
	x.finishAsAnEarlierRelease(x.begin(), []Cut{{Tenant: "gone", Before: math.MaxInt64}}, 9)
	x.finishAsAnEarlierRelease(x.begin(), nil, 8)
	found, err := x.LatestCuts(x.ctx)
	x.NoError(err)
	x.Empty(found.Cuts)
}

// Release 0.6.0 named no purge in a file, so one that it erased has the same bytes as one whose tenant had no rows.
// Such a backup is never called whole, and no later one relies on its files.
func TestAnEarlierReleasesBackupIsOnlyIntact(t *testing.T) {
	x := newTester(t)
	d := x.begin()
	x.NoError(x.Bucket.Delete(x.ctx, string(d.ID())+begunSuffix))
	d.manifest.ID, d.floor = newID(d.ID().time(), 0, 0), ""
	erased := extent.OfWrite(rows.TenantRange("back"), extent.WriteID{Stream: 1, Seq: 1})
	x.NoError(d.Add(x.ctx, Slice{Day: parttest.Day, Extent: erased, Blocks: x.blocks}, x.raw))
	_, err := d.Finish(x.ctx, nil, nil, 0)
	x.NoError(err)
	verified, err := x.Verify(x.ctx, "")
	x.Equal([]State{Intact}, x.states(verified, err))
	var said strings.Builder
	verified.Print(&said)
	x.Contains(said.String(), "may lack a tenant")
	x.Empty(x.begin().Held())
}
