package groups

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/audit"
	"github.com/corvane-telemetry/stemma/internal/node/ruler/rulefile"
	"github.com/corvane-telemetry/stemma/internal/sys/hangup"
)

const (
	// pieceBytes is the most text in one series.
	pieceBytes = 32 << 10
	// changesPerGroup, times the limit on groups, bounds a tenant's changes in a day, since their texts are kept for good.
	changesPerGroup = 10
	// maxBlindDeletions bounds the names that a tenant deletes in a day only because a loss may hide them. Each is kept for good too.
	maxBlindDeletions = 10_000
)

// change is rows that are about to be added to one annex.
type change struct {
	annex string
	now   time.Time
	dated int64
	// lostUntil is the latest time that the version of a lost change can have.
	lostUntil int64
	// unsettled says that no operator has checked the groups since.
	unsettled bool
	// started is when this node started, and madeHere what the cluster notes of its versions.
	started  int64
	madeHere string
	// heads are those that it follows.
	heads []Head
	// first has the texts, the intents and what is only saved again. updates has the new versions, which are sent once that is saved.
	first, updates *rows.Batch
	// free is how many of those versions are uncounted.
	free int
}

func (l *Library) beginChange(ctx context.Context, id ID) (*change, error) {
	var doubts Doubts
	heads, err := l.HeadsOf(ctx, id, &doubts)
	if err = cmp.Or(err, doubts.Refusal); err != nil {
		return nil, err
	}
	rule := l.view.Tenant(rows.AnnexOf(id.Tenant)) // the members have just told of any deletion, and of any loss
	if rule.Deletion != nil {
		return nil, ErrTenantDeleted
	}
	c := &change{annex: rule.Name, heads: heads, first: rows.NewBatch(0), updates: rows.NewBatch(0)}
	c.lostUntil, c.unsettled = l.lastLoss(id.Tenant)
	c.now, _ = l.view.Clock.Now() // one that is in doubt has passed, and so will do
	c.started, c.madeHere = c.now.Add(l.began-l.rt.Uptime()).UnixMilli(), l.madeHere()
	c.dated = max(extent.LastingTime(c.now.UnixMilli()), rule.Floor)
	if c.lostUntil >= extent.LastingDay.Start() {
		return nil, errors.New("changes of rule groups may have been lost, and control has yet to learn the time of that")
	}
	c.now = time.UnixMilli(max(c.now.UnixMilli(), c.lostUntil+1))
	return c, nil
}

// lastLoss returns when the last loss that may have taken changes of a tenant's groups was recorded, and whether any is unsettled.
func (l *Library) lastLoss(tenant string) (until int64, unsettled bool) {
	until, keys := int64(math.MinInt64), rows.TenantRange(tenant)
	for _, rec := range l.view.Shards(keys) {
		for _, loss := range rec.Losses {
			if loss.CoversLasting() && (!loss.IsMark() || loss.Unrestored.Touches(tenant, extent.Ranges{keys})) {
				until, unsettled = max(until, loss.At), unsettled || loss.Unsettled()
			}
		}
	}
	return until, unsettled
}

// mayHaveLost reports whether a later change of a head may have been lost with its intent. A restore or a salvage can bring it back.
func (c *change) mayHaveLost(h Head) bool { return h.last.Time() <= c.lostUntil }

// mayBeOutranked reports whether a later change than the head's may yet turn up.
func (c *change) mayBeOutranked(h Head) bool { return h.top > h.last || c.mayHaveLost(h) }

func (c *change) addText(h Head, text string) {
	for piece := 0; text != ""; piece++ {
		n := min(len(text), pieceBytes)
		for n < len(text) && !utf8.RuneStart(text[n]) {
			n--
		}
		set := labels.FromStrings(rows.MetricName, h.textMetric(), "piece", fmt.Sprintf("%04d", piece), "text", text[:n])
		c.first.Add(rows.NewSeries(rows.AnnexOf(h.Tenant), rows.EncodeLabels(set)), h.Dated, 0, "")
		text = text[n:]
	}
}

// replace makes a text the group's, or with none deletes the group. No announced or lost version is above the new one.
func (c *change) replace(h Head, text string, notes ...string) {
	switch {
	case text != "":
		h.Version, notes = h.top.next(c.now, hashOf(text)), append(notes, c.madeHere)
	case h.top.Deleted() && h.top.Time() > c.lostUntil: // so deletions that never end do not grow the head
		h.Version = h.top
	default:
		h.Version = h.top.next(c.now, 0)
	}
	h.Dated = c.dated
	c.first.Add(h.Series(), h.Dated, uint64(h.Version|intent), "")
	for _, note := range notes {
		c.first.Add(h.Series(), h.Dated, uint64(h.Version.note(note)), "")
	}
	c.addText(h, text)
	c.updates.Add(h.Series(), h.Dated, uint64(h.Version), "")
}

// repeat confirms a group as it was read. Its rows are saved again, since they may be from a change that failed.
// It takes a new version only to outrank a later change that the reading has not met.
func (c *change) repeat(h Head, text string) {
	switch {
	case c.mayBeOutranked(h) && text == "":
		c.replace(h, "")
	case c.mayBeOutranked(h):
		c.replace(h, text, renewal)
	case c.mayBePutBack(h) && text != "":
		c.replace(h, text, renewal, uncounted)
		c.free++
	default:
		h.Version = h.last
		c.addText(h, text)
		c.first.Add(h.Series(), h.Dated, uint64(h.Version), "")
	}
}

// save saves some of a change's batches, in order.
func (l *Library) save(ctx context.Context, c *change, batches ...*rows.Batch) error {
	for _, batch := range batches {
		if batch.Len() == 0 {
			continue
		}
		if err := hangup.Check(ctx); err != nil { // its client may have made another change since
			return err
		}
		if err := l.writer.Write(ctx, batch); err != nil {
			return fmt.Errorf("the change may not be saved, and can safely be sent again: %w", err)
		}
	}
	switch rule := l.view.Tenant(c.annex); { // the members that saved it may have brought a later one
	case rule.Deletion != nil:
		return ErrTenantDeleted
	case c.dated < rule.SureFrom():
		return errors.New("the tenant was deleted during the change, or its deletion is unconfirmed; send the change again")
	}
	return nil
}

// Put creates or replaces groups of a namespace. A nil error means that all are saved, as rows are. With an
// error that may pass, some may be. With any other, nothing has changed.
func (l *Library) Put(ctx context.Context, tenant, namespace string, groups []rulefile.Group, maxGroups int) error {
	c, err := l.planPut(ctx, tenant, namespace, groups, maxGroups)
	if err != nil {
		return err
	}
	if c.updates.Len() == c.free {
		audit.Unchanged(ctx)
	}
	return l.save(ctx, c, c.first, c.updates)
}

func textOf(g rulefile.Group) (string, error) {
	encoded, err := json.Marshal(g)
	return string(encoded), err
}

func (l *Library) planPut(ctx context.Context, tenant, namespace string, groups []rulefile.Group, maxGroups int) (*change, error) {
	c, err := l.beginChange(ctx, ID{Tenant: tenant})
	if err != nil {
		return nil, err
	}
	if err := checkRoom(c.heads, namespace, groups, maxGroups); err != nil {
		return nil, err
	}
	var recent, changed int
	latest := map[ID]Head{}
	for _, h := range c.heads {
		latest[h.ID], recent = h, recent+h.recent
	}
	texts, olds := make([]string, len(groups)), make([]Head, len(groups))
	for i, g := range groups {
		if texts[i], err = textOf(g); err != nil {
			return nil, err
		}
		id := ID{tenant, namespace, string(g.Name)}
		olds[i] = cmp.Or(latest[id], Head{ID: id, top: latest[id.namespace()].top})
	}
	oldTexts, err := l.readTexts(ctx, olds, new(Doubts))
	if err != nil {
		return nil, err
	}
	for i, h := range olds {
		if texts[i] == oldTexts[i] {
			c.repeat(h, texts[i])
		} else {
			c.replace(h, texts[i])
			changed++
		}
	}
	most, stored := changesPerGroup*maxGroups, c.updates.Len()-c.free
	if changed > 0 && recent+changed > most || stored > 0 && recent+stored > 2*most { // a text that is stored again has room beyond the limit
		return nil, fmt.Errorf("%w: the limit is %d in a day, which is %d times rule_groups", ErrTooManyChanges, most, changesPerGroup)
	}
	return c, nil
}

// checkRoom refuses a load that adds groups beyond the limit, given all the tenant's heads.
func checkRoom(heads []Head, namespace string, groups []rulefile.Group, maxGroups int) error {
	all := map[ID]bool{}
	for _, h := range heads {
		if !h.Version.Deleted() {
			all[ID{Namespace: h.Namespace, Name: h.Name}] = true
		}
	}
	live := len(all)
	for _, g := range groups {
		all[ID{Namespace: namespace, Name: string(g.Name)}] = true
	}
	if len(all) > max(live, maxGroups) {
		return fmt.Errorf("%w: the tenant would have %d, over the limit rule_groups=%d", ErrTooManyGroups, len(all), maxGroups)
	}
	return nil
}

// Delete removes a group, or all those of a namespace if the ID names none.
func (l *Library) Delete(ctx context.Context, id ID) error {
	c, err := l.planDelete(ctx, id)
	if err != nil {
		return err
	}
	return cmp.Or(l.save(ctx, c, c.first, c.updates), c.checkFound())
}

// checkFound fails a deletion unless there is, or a loss may hide, something to delete.
func (c *change) checkFound() error {
	if slices.ContainsFunc(c.heads, func(h Head) bool { return !h.Version.Deleted() || c.unsettled && c.mayHaveLost(h) }) {
		return nil
	}
	return ErrNotFound
}

// beginDelete is beginChange, with only the heads that the ID names.
func (l *Library) beginDelete(ctx context.Context, id ID) (*change, error) {
	c, err := l.beginChange(ctx, id)
	if err == nil {
		c.heads = slices.DeleteFunc(c.heads, func(h Head) bool { return id.Name != "" && h.ID != id })
	}
	return c, err
}

func (l *Library) planDelete(ctx context.Context, id ID) (*change, error) {
	c, err := l.beginDelete(ctx, id)
	if err != nil {
		return nil, err
	}
	if unseen := (Head{ID: id}); c.mayHaveLost(unseen) && !slices.ContainsFunc(c.heads, func(h Head) bool { return h.ID == id }) {
		if err := l.checkBlindDeletions(ctx, id.Tenant, c.now); err != nil {
			return nil, err
		}
		c.heads = append(c.heads, unseen)
	}
	for _, h := range c.heads {
		if h.Version.Deleted() {
			c.repeat(h, "")
		} else {
			c.replace(h, "")
		}
	}
	return c, nil
}

func (l *Library) checkBlindDeletions(ctx context.Context, tenant string, now time.Time) error {
	heads, err := l.HeadsOf(ctx, ID{Tenant: tenant}, new(Doubts))
	blind := slices.DeleteFunc(heads, func(h Head) bool { return !h.top.Deleted() || h.Former[0] != 0 || !h.top.isRecent(now) })
	if len(blind) >= maxBlindDeletions {
		return fmt.Errorf("%w: the limit is %d deletions in a day of groups that are not found", ErrTooManyChanges, maxBlindDeletions)
	}
	return err
}

// A site that was put back, or restored from an older backup, has no trace of the changes that a later restore may bring. To outrank
// those, an unchanged load gives the same text a new version, which is a renewal. Evaluators see none, since nothing has changed for them.

const (
	// renewal notes that a version has the text of the one before it.
	renewal = "renewal"
	// uncounted notes that the tenant did not cause a version, so that its limit on changes leaves it out.
	uncounted = "uncounted"
	// noteBits keeps a note's time within January 1970.
	noteBits = 50
	// clockMillis allows for nodes that differ on the time. No site is changed, put back and started again within that.
	clockMillis = 100
)

// madeHere notes that this cluster made a version.
func (l *Library) madeHere() string { return fmt.Sprintf("%016x", uint64(l.endpoint.Cluster())) }

// note returns the row of a head that says something of a version. It is an intent that lies below every version.
func (v Version) note(text string) Version {
	return Version(xxh3.HashStringSeed(text, uint64(v))%(1<<noteBits)) | intent
}

func (v Version) isNote() bool { return v&intent != 0 && v>>noteBits == 0 }

// mayBePutBack reports whether a head may be an old copy. Putting a site back restarts every node.
func (c *change) mayBePutBack(h Head) bool { return !h.native || h.last.Time() < c.started-clockMillis }
