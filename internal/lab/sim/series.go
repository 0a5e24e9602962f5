package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/storage/labelfile"
	"github.com/corvane-telemetry/stemma/internal/storage/pack"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

// The ledger judges deletions of series only by when calls began and ended. It reads no exemption: a row that
// a node stores with other bytes than were sent is to it just another form of that row, which must last if it was acknowledged.
//
//	A covered row                                               In a whole answer that began after the deletion had ended
//	Last sent before the deletion began, or blocked by it       Absent, until an undo begins
//	Acknowledged in a write that began after it had ended       Present, once
//	Any other                                                   At most once

// Marker is the value of a label of the first series, if Settings.SeriesDeletions is set.
const Marker = "leaked@example.org"

// call is when a client's call began, and when it ended or never.
type call struct{ began, ended time.Duration }

// A Deletion is one call to delete series, however often it had to be repeated.
type Deletion struct {
	adminapi.SeriesRequest
	call
	// IDs begins with that of the attempt which succeeded. The others are of attempts that failed, and applied all the same.
	IDs []tenant.DeletionID
	// undos are the calls to undo it. One that was refused has ended. undone is when one succeeded.
	undos  []call
	undone time.Duration
	// purgeable says that its rows may have left the disks.
	purgeable bool
}

func (d *Deletion) covers(r *Row) bool {
	selects := func(matchers []*labels.Matcher) bool {
		return !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches(r.labels.Get(m.Name)) })
	}
	return d.MinTime <= r.time && r.time <= d.MaxTime && slices.ContainsFunc(d.Selectors, selects)
}

// mayTake reports whether, at some time, the deletion may take one form of a row.
func (d *Deletion) mayTake(r *Row, at time.Duration) bool {
	return d.undone >= at && d.covers(r) && !slices.ContainsFunc(r.acknowledged, func(write call) bool { return write.began > d.ended && write.ended < at })
}

// mustTake reports whether an answer that began at asked, and has just ended, must lack a row.
func (d *Deletion) mustTake(r *Row, asked time.Duration) bool {
	return d.ended < asked && d.undone == never && !slices.ContainsFunc(d.undos, func(undo call) bool { return undo.ended >= asked }) &&
		(d.Block || r.asSent.lastSent < d.began) && d.covers(r)
}

func (r *Row) mayBeDeleted(asked time.Duration) bool {
	return slices.ContainsFunc(r.fate.deletions, func(d *Deletion) bool { return d.mayTake(r, asked) })
}

func (r *Row) mayBeErased() bool {
	return slices.ContainsFunc(r.fate.deletions, func(d *Deletion) bool { return d.purgeable && d.mayTake(r, never) })
}

func (r *Row) isDeleted(asked time.Duration) bool {
	return slices.ContainsFunc(r.fate.deletions, func(d *Deletion) bool { return d.mustTake(r, asked) })
}

// checkDeleted fails if an answer has a row in another form than was sent, or if a whole one has a deleted row or series.
func (l *ledger) checkDeleted(req query.Request, asked time.Duration, answer query.Result, found rowSet) error {
	for _, s := range answer.Series {
		h, shown := l.byName[seriesName{s.Tenant, s.Labels}], false
		for _, r := range h.rows {
			deleted := answer.Gaps.IsEmpty() && r.isDeleted(asked)
			switch {
			case found[r] && r != r.asSent:
				return fmt.Errorf("the answer has an extra that nobody sent: %v", r)
			case found[r] && deleted:
				return fmt.Errorf("the answer has a deleted row: %v", r)
			}
			shown = shown || !deleted && req.MinTime <= r.time && r.time <= req.MaxTime
		}
		if !shown {
			return fmt.Errorf("the answer has a series whose rows are deleted: %v", s.Series)
		}
	}
	return nil
}

// admit does for some rows what a node's HTTP front does before it saves them. It returns the forms to store, and leaves out those that it rejects.
func (c *Cluster) admit(n *node.Node, sent []*Row) (stored []*Row) {
	for _, r := range sent {
		r = r.asSent
		r.lastSent = c.World.Elapsed()
		if policy := n.View.Tenant(r.series.Tenant); len(r.fate.deletions) > 0 {
			batch := r.batch()
			if policy.Exempt(batch); policy.DeletesAny(batch) {
				continue
			}
			form := c.ledger.enter(r.series, sampleAt(&batch.Samples, 0))
			form.asSent, r = r, form
		}
		stored = append(stored, r)
	}
	return stored
}

var errDeletedMeanwhile = errors.New("a deletion of series covers some of the rows")

// checkSaved is the front's second look, once the rows are saved.
func checkSaved(n *node.Node, stored []*Row) error {
	for _, r := range stored {
		if len(r.fate.deletions) > 0 && n.View.Tenant(r.series.Tenant).DeletesAny(r.batch()) {
			return errDeletedMeanwhile
		}
	}
	return nil
}

func (r *Row) batch() *rows.Batch {
	batch := rows.NewBatch(1)
	batch.Add(r.series, r.time, r.value, r.extra)
	return batch
}

// DeleteSeries repeats a deletion until it succeeds. Calls about one tenant's deletions must not overlap.
func (c *Cluster) DeleteSeries(req adminapi.SeriesRequest) *Deletion {
	d := &Deletion{SeriesRequest: req, call: call{c.World.Elapsed(), never}, undone: never, purgeable: c.PurgeAfter != 0}
	f := c.ledger.fateOf(req.Tenant)
	f.deletions = append(f.deletions, d)
	var id tenant.DeletionID
	if err := c.Operate(func(ctx context.Context, n *node.Node) (err error) {
		id, err = n.Admin.DeleteSeries(ctx, req)
		return err
	}); err != nil {
		c.Failf("delete series: %w", err)
	}
	d.ended, d.IDs = c.World.Elapsed(), []tenant.DeletionID{id}
	c.note("series deleted", id, req)
	for _, listed := range c.listDeletions(req.Tenant) {
		if f.deletionWith(listed.ID) == nil && listed.State != "unconfirmed" {
			d.IDs = append(d.IDs, listed.ID)
		}
	}
	return d
}

func (f *fate) deletionWith(id tenant.DeletionID) *Deletion {
	if i := slices.IndexFunc(f.deletions, func(d *Deletion) bool { return slices.Contains(d.IDs, id) }); i >= 0 {
		return f.deletions[i]
	}
	return nil
}

func (c *Cluster) listDeletions(name string) []adminapi.SeriesDeletion {
	var list adminapi.SeriesDeletions
	_ = c.Operate(func(ctx context.Context, n *node.Node) (err error) { // nothing refuses it
		list, err = n.Admin.SeriesDeletions(ctx, name)
		return err
	})
	return list.Deletions
}

// UndoSeries repeats the undo of a deletion until it succeeds or is refused.
func (c *Cluster) UndoSeries(d *Deletion) error {
	d.undos = append(d.undos, call{c.World.Elapsed(), never})
	for i, id := range d.IDs {
		if err := c.undoSeries(id); err != nil {
			if i == 0 {
				d.undos[len(d.undos)-1].ended = c.World.Elapsed()
			}
			return err
		}
	}
	d.undone, d.purgeable = min(d.undone, c.World.Elapsed()), false
	return nil
}

func (c *Cluster) undoSeries(id tenant.DeletionID) error {
	err := c.Operate(func(ctx context.Context, n *node.Node) error {
		_, err := n.Admin.UndoSeries(ctx, id)
		if refusal, ok := errors.AsType[*adminapi.Error](err); ok && refusal.Code == http.StatusNotFound {
			return adminapi.Refuse(http.StatusConflict, "its times have expired: %v", err)
		}
		return err
	})
	c.note("deletion of series undone", id, err)
	return err
}

// TryUndoSeries tries the undo once. If that fails, the deletion may or may not apply from then on.
func (c *Cluster) TryUndoSeries(via *Host, d *Deletion) error {
	d.undos = append(d.undos, call{c.World.Elapsed(), never})
	return c.tryCommand(via, func(ctx context.Context, n *node.Node) error {
		_, err := n.Admin.UndoSeries(ctx, d.IDs[0])
		return err
	})
}

// CleanSeries calls clean_tombstones once.
func (c *Cluster) CleanSeries(via *Host, name string) error {
	for _, d := range c.ledger.fateOf(name).deletions {
		d.purgeable = d.purgeable || d.undone == never
	}
	err := c.tryCommand(via, func(ctx context.Context, n *node.Node) error { return n.Admin.CleanSeries(ctx, name) })
	c.note("tombstones cleaned", name, err)
	return err
}

// Covered returns the rows so far that a deletion covers.
func (c *Cluster) Covered(d *Deletion) []*Row {
	return slices.DeleteFunc(slices.Clone(c.ledger.rows), func(r *Row) bool { return r != r.asSent || r.series.Tenant != d.Tenant || !d.covers(r) })
}

// Corrected returns rows at the times of some others, with new values.
func (c *Cluster) Corrected(wrong []*Row) (right []*Row) {
	for _, r := range wrong {
		right = append(right, c.NewRows(time.UnixMilli(r.time), r.series)...)
	}
	return right
}

// randomDeletion draws one that covers some row of the first tenant.
func (c *Cluster) randomDeletion() adminapi.SeriesRequest {
	now := c.World.Now().UnixMilli()
	before := func() int64 {
		return now - pick(c.rand, 0, 2*time.Second, 20*time.Second, time.Hour, 2*day).Milliseconds()
	}
	req := adminapi.SeriesRequest{Tenant: c.Series[0].Tenant, Block: c.World.Chance(0.25), Redact: c.World.Chance(0.25)}
	a, b := before(), before()
	req.MinTime, req.MaxTime = pick(c.rand, math.MinInt64, min(a, b)), pick(c.rand, max(a, b), now+5000)
	if !req.Block && c.World.Chance(0.3) {
		req.MaxTime = math.MaxInt64
	}
	for range 1 + c.rand.IntN(2) {
		of := pick(c.rand, c.Series[:c.SeriesPerTenant]...)
		equal := func(name string) *labels.Matcher {
			return labels.MustNewMatcher(labels.MatchEqual, name, rows.LabelValue(of.Labels, name))
		}
		other := labels.MustNewMatcher(labels.MatchNotEqual, idLabel, rows.LabelValue(of.Labels, idLabel))
		choices := [][]*labels.Matcher{{equal(idLabel)}, {equal(rows.MetricName)}, {equal(rows.MetricName), other}}
		if !req.Redact {
			choices = append(choices, []*labels.Matcher{labels.MustNewMatcher(labels.MatchRegexp, idLabel, ".*[1-4]")})
		}
		req.Selectors = append(req.Selectors, pick(c.rand, choices...))
	}
	return req
}

// meddleWithSeries deletes series while a storm lasts, sends some of their rows again, undoes deletions and cleans up after them.
func (s *storm) meddleWithSeries() {
	const most = 12
	name := s.Series[0].Tenant
	for f := s.ledger.fateOf(name); s.rest(s.ctx, 2*s.gap); {
		switch step := s.rand.IntN(10); {
		case len(f.deletions) == 0 || step < 3 && len(f.deletions) < most:
			s.DeleteSeries(s.randomDeletion())
		case step < 5:
			_ = s.UndoSeries(pick(s.rand, f.deletions...)) // it may come too late
			continue
		case step < 6:
			_ = s.CleanSeries(pick(s.rand, s.Hosts...), name) // some node is usually away
		}
		if covered, via := s.Covered(f.deletions[len(f.deletions)-1]), s.anyServing(); len(covered) > 0 && via != nil {
			again := []*Row{pick(s.rand, covered...), pick(s.rand, covered...), pick(s.rand, covered...)}
			_ = s.Write(via, append(s.Corrected(again[:1]), again[1:]...))
			if via := s.anyServing(); via != nil {
				_ = s.Query(via, s.randomQuery(again[1]))
			}
		}
	}
}

// backUpOnce may make a backup at some point of a storm, which deletions and purges may overtake.
func (s *storm) backUpOnce() {
	if s.stormBackups != nil || s.World.Chance(0.5) || !s.rest(s.ctx, s.length) {
		return
	}
	if via, to := s.anyServing(), s.NewPlace(); via != nil {
		if made, err := s.Backup(via, to); err == nil && made.State == place.Whole && len(made.Gaps) == 0 {
			s.stormBackups, s.stormUnchecked = &to, !s.isChecked(to, made)
		}
	}
}

// decideSeries undoes the unconfirmed deletions of a tenant that the operator has undone before, or never saw succeed.
func (c *Cluster) decideSeries(name string) {
	for _, listed := range c.listDeletions(name) {
		if d := c.ledger.fateOf(name).deletionWith(listed.ID); listed.State == "unconfirmed" && (d == nil || d.undone != never) {
			if err := c.undoSeries(listed.ID); err != nil {
				c.Failf("decide the deletion %v: %w", listed.ID, err)
			}
		}
	}
}

// DeleteMarker deletes and blocks the series with the Marker, by a selector that does not spell it out.
func (c *Cluster) DeleteMarker() *Deletion {
	req := adminapi.SeriesRequest{Tenant: c.Series[0].Tenant, MinTime: math.MinInt64, MaxTime: math.MaxInt64, Block: true, Redact: c.World.Chance(0.5)}
	matcher := labels.MustNewMatcher(labels.MatchRegexp, "email", ".+@.+")
	if req.Redact {
		matcher = labels.MustNewMatcher(labels.MatchEqual, "email", Marker)
	}
	req.Selectors = [][]*labels.Matcher{{matcher}}
	return c.DeleteSeries(req)
}

// AwaitSeriesErased calls clean_tombstones until it succeeds. No disk may then have a deleted row.
// It reports false if the call instead names a damaged part or pack that is kept for an accepted loss, as the manual allows.
func (c *Cluster) AwaitSeriesErased(name string) bool {
	var err error
	c.Await("clean_tombstones succeeds", func() bool {
		c.Sleep(time.Second)
		err = c.CleanSeries(pick(c.rand, c.Hosts...), name)
		return err == nil || c.namesKeptPart(err.Error())
	})
	if err != nil {
		return false
	}
	copies, now := c.audit(), c.World.Elapsed()
	for _, r := range c.ledger.rows {
		if hosts := c.hostsIn(copies[r]); len(hosts) > 0 && r.series.Tenant == name && r.isDeleted(now) {
			c.Failf("clean_tombstones has succeeded, and %v still have %v", hosts, r)
		}
	}
	return true
}

func (c *Cluster) namesKeptPart(text string) bool {
	if !slices.ContainsFunc(c.Table(), func(r *quorum.Record) bool { return len(r.Losses) > 0 }) {
		return false
	}
	return slices.ContainsFunc(c.Hosts, func(h *Host) bool {
		named := func(p store.PartStatus) bool { return p.Quarantined && strings.Contains(text, p.File) }
		return h.Serving() && strings.Contains(text, " "+string(h.ID)+" may") && (slices.ContainsFunc(h.Node.Store.Parts(), named) || len(h.Node.Store.Unread()) > 0)
	})
}

// eraseMarker ends a run. It restores any backup. Once the marker's deletion is cleaned up, no file may have it, and the replicas must agree.
func (c *Cluster) eraseMarker() {
	c.DeleteMarker()
	if c.stormBackups != nil {
		c.ledger.renamed = c.stormUnchecked
		if _, err := c.Restore(c.anyServing(), *c.stormBackups); err != nil {
			c.Failf("restore: %w", err)
		}
		_ = c.QueryAll(c.anyServing(), true) // the ledger judges the answers
		c.Settle()
	}
	if !c.AwaitSeriesErased(c.Series[0].Tenant) {
		return
	}
	for _, h := range c.Hosts {
		if names := h.FilesWith(Marker); len(names) > 0 {
			c.Failf("%s still has the marker in %v", h, names)
		}
	}
	c.verify()
}

// FilesWith returns the host's files that have a text, as they lie or once decoded.
func (h *Host) FilesWith(text string) (names []string) {
	for _, dir := range []string{DataDir, BucketDir} {
		for _, f := range h.Disk.Files(dir) {
			raw := h.Disk.Bytes(dir, f.Name)
			if bytes.Contains(raw, []byte(text)) || bytes.Contains(decoded(f.Name, raw), []byte(text)) {
				names = append(names, f.Name)
			}
		}
	}
	return names
}

// decoded prints as much as can be read of a pack, a label file or a part.
func decoded(name string, raw []byte) []byte {
	var out bytes.Buffer
	from, size := bytes.NewReader(raw), int64(len(raw))
	if table, err := pack.ReadTable(from, size); err == nil {
		_ = pack.Dump(&out, table, from, true)
	} else if file, err := labelfile.Open(from, size, nil); err == nil {
		_ = labelfile.Dump(&out, file, from, true)
	} else if reader, err := part.Open(name, from, size, nil); err == nil {
		_ = part.Dump(&out, reader, true)
	}
	return out.Bytes()
}
