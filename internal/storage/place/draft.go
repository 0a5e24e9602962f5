package place

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// ErrOvertaken says that an expiry may be deleting files that a draft uses. The draft
// has dropped them, and can be finished once it has been given what it then lacks.
var ErrOvertaken = errors.New("an expiry ran during the backup")

// Draft is a backup that is being made. Add may be called concurrently.
type Draft struct {
	place Place
	// floor is the history's at the time that the files were chosen.
	floor ID
	// listing is the one that has that floor.
	listing *listing
	// supersedes says why the draft begins a new history, if it does.
	supersedes string
	// unread has the last copies that could not be read.
	unread []File
	// last is the newest backup of any history. It hands on the gaps that are neither ended nor among the lost (gaps.go).
	last  *Manifest
	ended quorum.Endings
	lost  []Region
	// base is the backup whose files the draft began with.
	base ID
	// cleared is that backup's Cleared, and oldestDay the first of which the place has a file (purges.go).
	cleared   []tenant.DeletionID
	oldestDay extent.Day
	// faulty has the writes of its files that cannot be used (stranded.go).
	faulty []Gap
	// untold names a file that has just become so (untold.go). It fails a backup with no gap, which would pass for whole.
	untold sched.FirstError

	mu       sync.Mutex
	manifest Manifest
	// purges are all that the cluster has told of.
	purges cutTable
	// These are the last look that has begun, that some blocks await, and that the place has a record of.
	begun, awaited, recorded Look
}

// Begin starts a backup of the days from the horizon on, with all the files that its history has of them. It also keeps those of the days
// that are only hidden: the cluster may have lost their rows. The time is the cluster's, since expiry goes by it.
// The history is the place's current one, unless least is higher. Begin and the draft's methods may fail with a [PutBackError].
func (p Place) Begin(ctx context.Context, cluster quorum.ClusterID, lines Lines, began time.Time, least History) (*Draft, error) {
	l, err := p.claim(ctx, cluster)
	if err != nil {
		return nil, err
	}
	// A clock that has gone back must not make the newest backup seem old, and so expire.
	at := began
	if newest := slices.Max(append(l.backups, l.floor)).time(); !at.After(newest.Add(time.Millisecond)) {
		at = newest.Add(time.Millisecond)
	}
	id := newID(at, p.Runtime.Uint64(), max(l.current(), least, firstHistory))
	d := &Draft{place: p, purges: tableOf(lines.Purges), oldestDay: l.oldestDay()}
	d.manifest = Manifest{ID: id, Cluster: cluster, Began: began.UnixMilli(), Horizon: lines.Horizon, PurgeLine: &lines.PurgeLine}
	d.manifest.Deletions, d.manifest.Tenure = lines.Deletions, lines.Tenure
	d.manifest.Follows = slices.DeleteFunc(slices.Clone(l.backups), func(id ID) bool { return !l.finished(id) })
	if _, err := l.of(id.History()).newest(); err != nil && len(d.manifest.Follows) > 0 {
		d.supersedes = "the cluster lacks a purge that earlier backups record, as after a site is put back"
		if id.History() == firstHistory {
			d.supersedes = "an earlier release made the other backups"
		}
	}
	last, err := p.latest(ctx, l)
	if err != nil {
		return nil, err
	}
	if err := d.reuse(ctx, l.of(id.History())); err != nil {
		return nil, err
	}
	if d.last = last; last.ID.History() == id.History() {
		d.faulty = slices.Concat(last.strandedGaps(), d.listing.mayStrand(last))
	}
	unlisted, err := d.unlisted(ctx)
	if err != nil {
		return nil, err
	}
	d.faulty = append(d.faulty, unlisted...)
	return d, p.put(ctx, string(id)+begunSuffix, nil)
}

// claim marks the place as the cluster's. It looks again afterwards, so that of two clusters at most one succeeds.
func (p Place) claim(ctx context.Context, cluster quorum.ClusterID) (*listing, error) {
	l, err := p.list(ctx)
	if err == nil && len(l.clusters) == 0 {
		if err = p.put(ctx, cluster.String()+clusterSuffix, nil); err == nil {
			l, err = p.list(ctx)
		}
	}
	if err != nil {
		return nil, err
	}
	for _, other := range l.clusters {
		if other != cluster.String() {
			return nil, errStranger(other, cluster)
		}
	}
	return l, nil
}

func errStranger(other string, own quorum.ClusterID) error {
	return fmt.Errorf("the place has the backups of the cluster with the identity %s, and this one has %v; name another", other, own)
}

// reuse chooses the files that no expiry up to the listing's floor deletes: those of the
// newest finished backup, and any that were written since the floor, as by an interrupted one.
func (d *Draft) reuse(ctx context.Context, l *listing) error {
	if err := d.place.findArchived(ctx, l); err != nil {
		return err
	}
	base, err := d.place.latest(ctx, l)
	if err != nil {
		return err
	} else if base.Cluster.Differs(d.manifest.Cluster) {
		return errStranger(base.Cluster.String(), d.manifest.Cluster)
	}
	if err := d.admit(base.Purges); err != nil {
		return err
	}
	files, listed := slices.Clone(base.Files), map[string]bool{}
	for _, f := range files {
		listed[f.Name] = true
	}
	for _, name := range l.names {
		if writer, day, ok := parseRowsName(name); ok && writer >= l.floor && !listed[name] {
			files = append(files, File{Name: name, Size: l.sizes[name], Day: day})
		}
	}
	files = slices.DeleteFunc(files, func(f File) bool { return d.manifest.isPurged(f) || l.fault(f) != "" })
	passedOver := l.passesOver(base.ID)
	err = sched.Each(d.place.Runtime, len(files), filesAtOnce, func(i int) error {
		if !listed[files[i].Name] {
			if err := d.place.describeFile(ctx, d.manifest.Cluster, &files[i]); err != nil && passedOver { // its rows are copied again
				d.noteUntold(files[i].Name, err)
			}
		}
		return ctx.Err()
	})
	d.place.check(ctx, l, files)
	for _, f := range files {
		err = cmp.Or(err, d.admit(f.purges))
	}
	d.listing, d.base, d.cleared = l, base.ID, base.Cleared
	d.floor, d.manifest.Files = l.floor, slices.DeleteFunc(files, func(f File) bool { return f.Extent.IsEmpty() })
	return cmp.Or(err, d.checkOverrun(ctx, base))
}

// describeFile completes f from its footer. It leaves the extent empty if the file is of no use to the cluster.
func (p Place) describeFile(ctx context.Context, cluster quorum.ClusterID, f *File) error {
	return p.Peek(ctx, *f, func(r *part.Reader) error {
		if found := fileOf(f.Name, r.Footer()); found.isDescribedBy(r.Footer()) && r.Footer().Claim.Node == cluster.String() {
			*f = found
		}
		return nil
	})
}

// MoveHorizon makes the backup one of the days from another horizon on. It must then be given what it lacks.
func (d *Draft) MoveHorizon(ctx context.Context, horizon extent.Day) error {
	l, err := d.place.listHistory(ctx, d.manifest.ID.History())
	if err != nil {
		return err
	}
	d.manifest.Horizon = horizon
	return d.reuse(ctx, l)
}

func fileOf(name string, f *part.Footer) File {
	return File{Name: name, Size: f.Size, Day: f.Day, Extent: f.Extent, MinTime: f.MinTime, MaxTime: f.MaxTime, Awaits: Look(f.Awaits), purges: f.Purges}
}

// NotePurgeLine records the cluster's latest, and drops the files of hidden days that it has passed.
func (d *Draft) NotePurgeLine(line extent.Day) {
	d.manifest.PurgeLine = &line
	d.manifest.Files = slices.DeleteFunc(d.manifest.Files, d.manifest.isPurged)
}

// ID returns the backup's name.
func (d *Draft) ID() ID { return d.manifest.ID }

// Files returns those that the backup has so far.
func (d *Draft) Files() []File {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Clone(d.manifest.Files)
}

// Drop has the backup do without some files. They stay in the place until they expire.
func (d *Draft) Drop(files []File) {
	dropped := make(map[string]bool, len(files))
	for _, f := range files {
		dropped[f.Name] = true
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.manifest.Files = slices.DeleteFunc(d.manifest.Files, func(f File) bool { return dropped[f.Name] })
}

// NoteDamage reports whether a failure to read one of the draft's files shows it to be damaged. If so it marks the file, as Verify
// does, and the caller must drop it and copy its writes again. It may be called concurrently.
func (d *Draft) NoteDamage(ctx context.Context, f File, failure error) bool {
	if !errors.Is(failure, ErrDamaged) || errors.Is(failure, errUnreadable) {
		return false
	}
	_ = d.place.put(ctx, f.Name+damagedSuffix, nil) // otherwise a verify does
	d.mu.Lock()
	defer d.mu.Unlock()
	if f.MinTime <= f.MaxTime {
		d.faulty = append(d.faulty, f.strandedGap())
	}
	return true
}

// Held returns the writes whose rows the backup has so far. Of unchecked files, only those count that a look of its own can check.
func (d *Draft) Held() extent.ByDay {
	d.mu.Lock()
	defer d.mu.Unlock()
	return Held(slices.DeleteFunc(slices.Clone(d.manifest.Files), func(f File) bool { return f.Unchecked() && (f.Awaits == noLook || !d.wrote(f)) }))
}

// Held sorts files, and returns their writes.
func Held(files []File) (held extent.ByDay) {
	for _, ofDay := range ByDay(files) {
		held = held.With(ofDay[0].Day, ExtentOf(ofDay))
	}
	return held
}

// ByDay sorts files, and returns those of each day, the oldest first.
func ByDay(files []File) (days [][]File) {
	slices.SortFunc(files, func(a, b File) int { return cmp.Or(cmp.Compare(a.Day, b.Day), cmp.Compare(a.Name, b.Name)) })
	for first, i := 0, 1; i <= len(files); i++ {
		if i == len(files) || files[i].Day != files[first].Day {
			days, first = append(days, files[first:i]), i
		}
	}
	return days
}

// ExtentOf returns the writes in some files of one day.
func ExtentOf(files []File) extent.Extent {
	extents := make([]extent.Extent, len(files))
	for i, f := range files {
		extents[i] = f.Extent
	}
	return extent.UnionAll(extents...)
}

// Slice is adjacent blocks that have every row of some writes.
type Slice struct {
	Day     extent.Day
	Extent  extent.Extent
	Tenants []string
	Blocks  part.Blocks
	// Awaits is from [Draft.NextLook], or [File.CopyAwaits].
	Awaits Look `cbor:"-"`
}

// Add checks the bytes of a slice against their checksums, and stores them.
func (d *Draft) Add(ctx context.Context, s Slice, raw []byte) error {
	return despiteExpiry(func() error { return d.addOnce(ctx, s, raw) })
}

func (d *Draft) addOnce(ctx context.Context, s Slice, raw []byte) error {
	id := lineage.PartID(max(d.place.Runtime.Uint64(), 1))
	name := rowsName(d.manifest.ID, s.Day, id)
	upload, err := d.place.Bucket.Create(ctx, name)
	if err != nil {
		return err
	}
	defer upload.Abort()
	upload.SkipCache()
	w := part.NewWriter(upload, 0)
	if err := w.AddBlocks(s.Blocks, raw); err != nil {
		return err
	}
	footer, err := w.Finish(part.Footer{
		Info:  part.Info{ID: id, Day: s.Day, Keys: part.KeysOf(s.Blocks), Extent: s.Extent},
		Claim: RootClaim(id, s.Extent, d.manifest.Cluster.String()), Purges: d.purgesOf(s), Awaits: uint32(s.Awaits), Tenants: s.Tenants,
	})
	if err == nil {
		err = upload.Place()
	}
	if err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.manifest.Files = append(d.manifest.Files, fileOf(name, &footer))
	return nil
}

// RootClaim returns the claim of a part that has some writes, and whose history is elsewhere.
func RootClaim(id lineage.PartID, writes extent.Extent, from string) lineage.Claim {
	return lineage.Claim{Kind: lineage.Fold, Roots: writes, Outputs: []lineage.Output{{Part: id, Keys: writes.Keys()}}, Node: from}
}

// NoteConfirmed records whether the members have vouched for the cuts that the draft is finished with.
func (d *Draft) NoteConfirmed(confirmed bool) { d.manifest.Confirmed = confirmed }

// Finish makes the backup one that can be restored. The cuts are from some version of the tenants' policies.
func (d *Draft) Finish(ctx context.Context, gaps []Gap, cuts []Cut, policies quorum.Epoch) (Summary, error) {
	if err := d.untold.Err(); err != nil && len(gaps) == 0 {
		return Summary{}, err
	}
	p, m := d.place, &d.manifest
	m.Gaps, m.Policies, m.Files = gaps, policies, append(withoutRedundant(m.Files), d.unread...)
	m.Purges, m.Cuts = d.purges.list(), slices.Concat(cuts, d.inherited(cuts))
	m.Ended = d.endings()
	m.Forgotten = slices.Concat(d.handedOn(), m.stranded(d.faulty))
	ByDay(m.Files) // sorts them
	encoded, err := m.encode()
	if err == nil {
		err = p.Bucket.Sync()
	}
	if err == nil {
		err = p.put(ctx, string(m.ID)+manifestSuffix, encoded)
	}
	if err != nil {
		return Summary{}, err
	}
	// An expiry whose floor this does not see will see the manifest.
	l, err := p.listHistory(ctx, m.ID.History())
	switch {
	case err != nil:
		return Summary{}, err
	case m.ID < l.floor:
		return Summary{}, fmt.Errorf("backup %s was expired before it finished, in favour of %s", m.ID, l.floor)
	case l.floor != d.floor:
		return Summary{}, cmp.Or(d.reuse(ctx, l), ErrOvertaken)
	}
	if err := p.findArchived(ctx, l); err != nil {
		return Summary{}, err
	}
	summary := l.summarize(m)
	summary.Supersedes = d.supersedes
	if err := p.put(ctx, string(m.ID)+doneSuffix, nil); err != nil {
		return Summary{}, err
	}
	return summary, p.Bucket.Delete(ctx, string(m.ID)+begunSuffix)
}

// withoutRedundant leaves out the files whose writes others have too, so that they go with the backups that use them.
// An unchecked file is listed with only the writes that no checked one has.
func withoutRedundant(all []File) (needed []File) {
	for _, files := range ByDay(all) {
		checked := Checked(files)
		sure := ExtentOf(checked)
		for _, pick := range Cover(sure, checked) {
			needed = append(needed, pick.File)
		}
		for _, pick := range Cover(ExtentOf(files).Subtract(sure), files) {
			pick.Extent = pick.Extent.Subtract(sure)
			needed = append(needed, pick.File)
		}
	}
	return needed
}

// Pick is a file, and the keys at which it is needed.
type Pick struct {
	File
	Keys extent.Ranges
}

// Cover chooses among one day's files those that have as much of want as they all do.
func Cover(want extent.Extent, files []File) (picks []Pick) {
	pieces := make([]lineage.Piece, len(files))
	for i, f := range files {
		pieces[i] = lineage.Piece{Part: lineage.PartID(i + 1), Extent: f.Extent, Bytes: f.Size}
	}
	chosen, _ := lineage.Cover(want, pieces)
	for _, c := range chosen {
		picks = append(picks, Pick{files[c.Part-1], c.Keys})
	}
	return picks
}
