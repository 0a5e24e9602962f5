package backup_test

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/backup"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed to run")
	seedCount = flag.Uint64("seeds", 1000, "how many seeds to run")
)

const (
	drawnSteps   = 50
	lastRestores = 12
	drawnDays    = 3
)

// The invariant: once a restore has begun, each row that its backup owes is in the cluster's answers, or lies under a hole, a doubt or a mark.
// It is checked after each step of each command. Marks must also end: none outlasts a restore that has its writes, or that has ended its gaps.
// Each seed also tells of two regions that delete series (regions_test.go).
func TestMarkSeeds(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount && (!testing.Short() || seed < *firstSeed+100); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			play(t, func(s *scene) { newDrawing(s, seed).run() })
			play(t, func(s *scene) { newDrawing(s, seed).runRegions() })
			play(t, func(s *scene) {
				d := newDrawing(s, seed)
				d.inBulk = true
				d.run()
			})
		})
	}
}

// madeBackup is what the test knows of one.
type madeBackup struct {
	id      place.ID
	place   int
	horizon extent.Day
	purges  []place.Cut
	owed    rowSet
}

// drawing is the life of a site, of two places for its backups, and of another cluster that takes them.
type drawing struct {
	*scene
	rand       *rand.Rand
	own        *site
	another    *site
	places     [2]place.Place
	placesUsed int
	backups    []madeBackup
	snapshots  []siteState
	writes     int
	story      []string
	// purgeLines has the latest that any backup in each place has had.
	purgeLines [2]extent.Day
	// owedIn has the rows that restores from each place have owed the other cluster.
	owedIn [2]rowSet
	// behindGaps has, by their id, the rows that some gaps may hide. It leaves out the tenant that is purged.
	behindGaps map[string]rowSet
	// wanted has the rows that the other cluster owes even if they are deleted, and waived those that the site's operator has given up.
	wanted, waived rowSet
	// purgedSeries has the deletions of series that the site has ever purged. The gaps do not answer for those rows either.
	purgedSeries []place.Cut
	// unsure says that something has happened after which the site may rightly be marked for a gap.
	unsure bool
	// inBulk has most restores mark as those of a large fleet do.
	inBulk bool
}

var placeDirs = [2]string{placeDir, "another"}

func newDrawing(s *scene, seed uint64) *drawing {
	d := &drawing{scene: s, rand: rand.New(rand.NewPCG(seed, 0)), own: s.newSite(), another: s.newSite(), behindGaps: map[string]rowSet{}}
	d.places = [2]place.Place{s.place, s.anotherPlace()}
	d.placesUsed = 1 + d.rand.IntN(2)
	d.own.after, d.another.after = d.check, d.check
	return d
}

func (d *drawing) run() {
	usual := []func(){d.save, d.save, d.backUp, d.backUp, d.backUp, d.backUp, d.restore, d.restore, d.snapshot, d.rollBack}
	// Each seed has only some kinds of trouble, so that those meet more often.
	for _, kind := range [][]func(){
		{d.loseRows, d.acceptHoles}, {d.doubt, d.endDoubt}, {d.purge}, {d.purge}, {d.hideDays, d.hideDays}, {d.hideTenant},
		{d.damage, d.damage, d.verify}, {d.expire}, {d.restartControl}, {d.abandon}, {d.rollBack},
	} {
		if d.oneIn(3) {
			usual = append(usual, kind...)
		}
	}
	d.snapshot()
	for step := range drawnSteps {
		sched.Sleep(context.Background(), d.rt, time.Second)
		if step == drawnSteps-lastRestores {
			usual = []func(){d.restore}
		}
		pick(d, usual)()
		d.check()
	}
	d.finish()
}

func pick[T any](d *drawing, among []T) T { return among[d.rand.IntN(len(among))] }
func (d *drawing) oneIn(n int) bool       { return d.rand.IntN(n) == 0 }
func (d *drawing) day() extent.Day        { return firstDay + extent.Day(d.rand.IntN(drawnDays)) }
func (d *drawing) anySite() *site         { return pick(d, []*site{d.own, d.another}) }

// time is the start or the middle of a day.
func (d *drawing) time() int64 { return d.day().Start() + d.rand.Int64N(2)*12*time.Hour.Milliseconds() }

func (d *drawing) tell(format string, args ...any) {
	d.story = append(d.story, fmt.Sprintf(format, args...))
}

func (d *drawing) fail(format string, args ...any) {
	d.FailNow(fmt.Sprintf(format, args...), strings.Join(d.story, "\n"))
}

func (d *drawing) check() {
	for _, c := range []*site{d.own, d.another} {
		for r := range c.silentlyLacks() {
			for _, m := range c.marks() {
				d.tell("mark from %d to %d: %+v", m.MinTime, m.MaxTime, *m.Unrestored)
			}
			d.fail("cluster %d silently lacks the row of %s at %v", c.id, r.tenant, time.UnixMilli(r.at).UTC())
		}
	}
	for _, mark := range d.own.marks() {
		u := mark.Unrestored
		if bulk := d.inBulk && u.Pending && strings.Contains(u.Restore.Backup, " in bulk"); !d.unsure && u.Writes.IsEmpty() && !bulk {
			d.fail("a site that was never put back is marked: %s", mark.Reason)
		}
	}
}

func (d *drawing) save() {
	day := d.day()
	d.tell("save write %d on %v", d.writes, day)
	d.own.save(day, d.writes)
	d.writes++
}

// anyWrite returns one that the site holds.
func (d *drawing) anyWrite() extent.ByDay {
	if len(d.own.held) == 0 {
		return nil
	}
	of := pick(d, d.own.held)
	id := extent.WriteID{Stream: pick(d, of.Extent.IDs().Runs()).Stream, Seq: 1}
	return extent.ByDay{}.With(of.Day, of.Extent.Intersect(extent.OfWrite(extent.All, id)))
}

func (d *drawing) loseRows() {
	lost := d.anyWrite()
	d.tell("lose %v", lost)
	d.own.held = d.own.held.Subtract(lost)
}

func (d *drawing) acceptHoles() {
	d.tell("accept the holes")
	for _, hole := range d.own.known.Subtract(d.own.held) {
		d.own.acceptLoss(quorum.Loss{Day: hole.Day, Extent: hole.Extent, MinTime: hole.Day.Start(), MaxTime: hole.Day.End()})
	}
}

func (d *drawing) doubt() {
	c := d.own
	for _, lost := range d.anyWrite() {
		d.tell("doubt %v", lost)
		gone := extent.ByDay{lost}
		c.held, c.known, c.doubts = c.held.Subtract(gone), c.known.Subtract(gone), append(slices.Clip(c.doubts), doubted{lost.Day, lost.Extent})
	}
}

// endDoubt salvages the disk, or accepts the loss.
func (d *drawing) endDoubt() {
	c := d.own
	if len(c.doubts) == 0 {
		return
	}
	ending := c.doubts[0]
	if c.doubts = c.doubts[1:]; d.oneIn(2) {
		d.tell("accept the doubt")
		c.acceptLoss(quorum.Loss{MinTime: ending.day.Start(), MaxTime: ending.day.End()})
		return
	}
	d.tell("salvage")
	back := extent.ByDay{}.With(ending.day, ending.writes)
	c.held, c.known = extent.UnionByDay(c.held, back), extent.UnionByDay(c.known, back)
}

func (d *drawing) purge() {
	if floor := d.time(); len(d.own.floors) == 0 || floor > slices.Max(d.own.floors) {
		d.tell("purge acme before %v", time.UnixMilli(floor).UTC())
		d.own.floors = append(slices.Clip(d.own.floors), floor)
	}
}

func (d *drawing) hideDays() {
	c := d.anySite()
	if c.horizon = max(d.day(), c.purgeLine); d.oneIn(8) {
		c.purgeLine = c.horizon
	}
	d.tell("cluster %d shows the days from %v, and keeps those from %v", c.id, c.horizon, c.purgeLine)
}

func (d *drawing) hideTenant() {
	c := d.anySite()
	c.hidden = !c.hidden
	d.tell("cluster %d has other deleted: %v", c.id, c.hidden)
}

func (d *drawing) snapshot() {
	d.tell("snapshot %d", len(d.snapshots))
	d.snapshots = append(d.snapshots, d.own.siteState)
}

func (d *drawing) rollBack() {
	if len(d.snapshots) > 0 {
		i := d.rand.IntN(len(d.snapshots))
		d.tell("roll back to snapshot %d", i)
		d.own.siteState, d.unsure = d.snapshots[i], true
		d.own.tenure++
	}
}

func (d *drawing) restartControl() {
	if d.own.tenure++; d.oneIn(4) {
		d.tell("rebuild control")
		d.own.ended, d.unsure = nil, true
	}
	d.tell("restart control")
}

// damage flips a byte of a file of rows, or deletes it.
func (d *drawing) damage() {
	dir := pick(d, placeDirs[:d.placesUsed])
	files := slices.DeleteFunc(d.disk.Files(dir), func(f disk.Entry) bool { return !strings.HasSuffix(f.Name, ".rows") })
	if len(files) == 0 {
		return
	}
	if f := pick(d, files); d.oneIn(3) {
		d.tell("delete %s", f.Name)
		d.disk.Delete(dir, f.Name)
	} else {
		d.tell("damage %s", f.Name)
		d.disk.Flip(dir, f.Name, d.rand.Int64N(f.Size))
	}
}

func (d *drawing) verify() {
	for _, p := range d.places[:d.placesUsed] {
		_, err := p.Verify(context.Background(), "")
		d.tell("verify: %v", err)
	}
}

func (d *drawing) expire() {
	at, policy := d.rand.IntN(d.placesUsed), place.Policy{Keep: 1, Superseded: d.oneIn(2)}
	expired, err := d.places[at].Expire(context.Background(), policy)
	d.tell("expire in place %d: %v, %v", at, expired.Backups, err)
	d.backups = slices.DeleteFunc(d.backups, func(b madeBackup) bool { return slices.Contains(expired.Backups, b.id) })
}

func (d *drawing) abandon() {
	c, tenant := d.anySite(), pick(d, []string{"", "", "acme"})
	d.tell("abandon %q in cluster %d", tenant, c.id)
	before := d.own.owed
	_, err := backup.Abandon(context.Background(), c, tenant, false)
	d.NoError(err)
	d.waive(before)
}

// waive notes that the site's operator has given up the rows which it no longer owes.
func (d *drawing) waive(before rowSet) {
	d.waived = d.waived.plus(before.where(func(r row) bool { return !d.own.owed[r] }))
	d.another.owed = d.another.owed.where(func(r row) bool { return !d.waived[r] })
	d.wanted = d.wanted.where(func(r row) bool { return d.another.owed[r] })
}

// command runs one that may be killed at any step, or find control away.
func (d *drawing) command(c *site, calm bool, onStep func(string), run func(context.Context) error) error {
	ctx, kill := context.WithCancel(context.Background())
	defer kill()
	left := math.MaxInt
	if !calm && d.oneIn(3) {
		left = d.rand.IntN(20)
	}
	if c.controlAway = !calm && d.oneIn(8); c.controlAway {
		d.tell("control is away")
		d.unsure = true
	}
	stop := pick(d, []string{"give", "announce", "", "", "", "", "", ""})
	c.before = func(step string) error {
		onStep(step)
		if left--; step == stop && !calm {
			left = min(left, d.rand.IntN(2)-1)
		}
		if left < 0 {
			kill()
			return errNoAnswer
		}
		return nil
	}
	err := run(ctx)
	c.before, c.controlAway, c.unvouched = func(string) error { return nil }, false, false
	d.unsure = d.unsure || left < 0 && c == d.own && err == nil // control did not hear of its gaps
	return err
}

// lastOf returns the newest backup of each history of a place.
func (d *drawing) lastOf(at int) map[place.History]madeBackup {
	last := map[place.History]madeBackup{}
	for _, b := range d.backups {
		if b.place == at {
			last[b.id.History()] = b
		}
	}
	return last
}

func (d *drawing) backUp() {
	c, at := d.own, d.rand.IntN(d.placesUsed)
	c.unvouched = d.oneIn(4)
	d.tell("back up to place %d, unvouched: %v", at, c.unvouched)
	var made place.Summary
	err := d.command(c, false, func(string) {}, func(ctx context.Context) (err error) {
		made, err = backup.Create(ctx, c, d.places[at], func(int64) {})
		return err
	})
	d.tell("  made %s, %s: %v", made.ID, made.State, err)
	if err == nil {
		d.backups = append(d.backups, d.describe(made, at))
		d.purgeLines[at] = max(d.purgeLines[at], c.purgeLine)
		d.behindGaps[made.ID.Gaps()] = c.owed.where(func(r row) bool { return r.tenant != "acme" && r.at >= made.Horizon.Start() })
		d.checkEndings(d.backups[len(d.backups)-1])
	}
}

// describe returns what is known of a backup that has just been made. It also owes what the last one of its history did.
func (d *drawing) describe(made place.Summary, at int) madeBackup {
	c := d.own
	owed := c.owed.where(func(r row) bool { return r.at >= made.Horizon.Start() }).plus(d.lastOf(at)[made.ID.History()].owed)
	return madeBackup{made.ID, at, made.Horizon, c.purges(), owed.where(c.keeps)}
}

// checkEndings requires that a backup owes whatever the gaps that it has ended may hide.
func (d *drawing) checkEndings(b madeBackup) {
	_, m, err := d.places[b.place].Choose(context.Background(), string(b.id))
	d.NoError(err)
	for _, e := range m.Ended {
		unpurged := d.behindGaps[e.Gaps].where(func(r row) bool { return !isCut(d.purgedSeries, r) })
		for r := range unpurged.where(func(r row) bool { return r.at >= e.From.Start() && !b.owed[r] && !d.waived[r] }) {
			d.fail("backup %s ends %s, and does not answer for the row at %v", b.id, e.Gaps, time.UnixMilli(r.at).UTC())
		}
	}
}

func (d *drawing) restore() {
	if len(d.backups) == 0 {
		return
	}
	c, b := d.anySite(), pick(d, d.backups)
	req := backup.Request{Backup: string(b.id), MinTime: math.MinInt64, MaxTime: math.MaxInt64, IncludeDeleted: c != d.own && d.oneIn(5)}
	if d.oneIn(3) {
		last := d.lastOf(b.place)
		b, req.Backup = last[slices.Max(slices.Collect(maps.Keys(last)))], ""
	}
	if d.oneIn(5) {
		req.Tenant = pick(d, siteTenants)
	}
	if d.oneIn(6) {
		req.MinTime = d.time()
	}
	if d.oneIn(6) {
		req.MaxTime = max(req.MinTime, d.time()-1)
	}
	_, _ = d.restoreAs(c, b, req, false)
}

func (d *drawing) restoreAs(c *site, b madeBackup, req backup.Request, calm bool) (report backup.Restored, err error) {
	if d.inBulk && !d.oneIn(4) {
		req = req.WithExactBytes(1)
	}
	d.tell("restore %s into cluster %d: %+v", b.id, c.id, req)
	var cuts []place.Cut
	if c != d.own && !req.IncludeDeleted {
		latest, err := d.places[b.place].LatestCuts(context.Background())
		d.NoError(err)
		cuts = latest.Cuts
	}
	// A restore of the same backup replaces the earlier one, and so does not owe what has been deleted since.
	c.owed = c.owed.where(func(r row) bool {
		return !isCut(cuts, r) || d.wanted[r] || !d.owedIn[b.place][r]
	})
	owed, begun := d.owedBy(b, c, req).where(func(r row) bool { return !isCut(cuts, r) }), false
	begin := func() {
		if !begun {
			if c.owed, begun = c.owed.plus(owed), true; req.IncludeDeleted {
				d.wanted = d.wanted.plus(owed)
			}
			if c != d.own {
				d.owedIn[b.place] = d.owedIn[b.place].plus(owed)
			}
			d.check()
		}
	}
	err = d.command(c, calm, func(step string) {
		if step == "give" || step == "end gaps" {
			begin()
		}
	}, func(ctx context.Context) (err error) {
		report, err = backup.Restore(ctx, d.places[b.place], c, req, func(int64) {})
		return err
	})
	d.tell("  %v, %q, with %d marks", err, report.Incomplete, len(c.marks()))
	if err == nil {
		begin()
	}
	return report, err
}

// owedBy returns the rows that a restore must give or mark.
func (d *drawing) owedBy(b madeBackup, c *site, req backup.Request) rowSet {
	owed := b.owed
	if req.Backup == "" { // the other histories add what none of them has purged
		var purges []place.Cut
		for _, last := range d.lastOf(b.place) {
			purges = append(purges, last.purges...)
		}
		for _, last := range d.lastOf(b.place) {
			owed = owed.plus(last.owed.where(func(r row) bool { return r.at >= max(last.horizon, d.purgeLines[b.place]).Start() && !isCut(purges, r) }))
		}
	}
	return owed.where(func(r row) bool {
		selected := (req.Tenant == "" || r.tenant == req.Tenant) && req.MinTime <= r.at && r.at <= req.MaxTime
		return selected && !d.waived[r] && c.keeps(r) && (c == d.own || r.at >= b.horizon.Start())
	})
}

// finish restores a backup in full, and requires that the marks which are left are not of anything that it has or has ended.
func (d *drawing) finish() {
	if len(d.backups) == 0 {
		return
	}
	b := pick(d, d.backups)
	_, m, err := d.places[b.place].Choose(context.Background(), string(b.id))
	d.NoError(err)
	for _, c := range []*site{d.own, d.another} {
		c.horizon, c.hidden = c.purgeLine, false
		report, err := d.restoreAs(c, b, backup.Request{Backup: string(b.id), MinTime: math.MinInt64, MaxTime: math.MaxInt64}, true)
		if err != nil && !strings.Contains(err.Error(), "has purged them again") {
			d.fail("the last restore fails: %v", err)
		}
		for _, mark := range c.marks() {
			u, day := mark.Unrestored, extent.DayOf(mark.MinTime)
			unchecked := func(f place.File) bool {
				return f.Unchecked() && f.Day >= m.Horizon && u.Keys.Overlaps(f.Extent.Hull())
			}
			from, ended := m.Ended.Of(u.Restore.Backup)
			deleted := c != d.own && slices.ContainsFunc(report.Cuts, func(cut place.Cut) bool { return u.Keys.Overlaps(rows.TenantRange(cut.Tenant)) })
			switch purged := len(m.Purges) > 0 && u.Keys.Overlaps(rows.TenantRange("acme")); {
			case u.Restore.Deleted || purged || deleted || slices.ContainsFunc(m.Files, unchecked) || day < c.purgeLine || c != d.own && day < m.Horizon:
			case u.Pending && strings.TrimSuffix(u.Restore.Backup, " in bulk") == string(m.ID), ended && day >= from:
				d.fail("cluster %d keeps a mark that was ended: %+v", c.id, u)
			case len(report.Backup.Damage) == 0 && place.Held(place.Checked(m.Files)).On(day).Overlaps(u.Writes):
				d.fail("cluster %d keeps a mark of writes that it was given: %+v", c.id, u)
			}
		}
	}
}
