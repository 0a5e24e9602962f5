package ruler

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/ruler/rulefile"
)

// A group is stored as rows of its tenant's annex, which docs/formats/rule-groups.md describes. Each change adds a version to the
// group's head, and the highest counts. A version's text and its intent are saved before its head names it, so every later change
// knows of it, and goes above it. No row is ever replaced or expires, so neither an old disk nor a clock can bring back what a change has removed.

const (
	// hashBits are the low bits of a version. They tell apart changes that were made at once, and are 0 in a deletion.
	hashBits = 19
	// intent is the bit above those. It marks a row that only announces a version, and is saved before that version is sent.
	intent version = 1 << hashBits
	// pieceBytes is the most text in one series.
	pieceBytes = 32 << 10
	// changesPerGroup, times the limit on groups, bounds a tenant's changes in a day, since their texts are kept for good.
	changesPerGroup = 10

	headPrefix, textPrefix = "group1:", "text1:"
)

// Errors that a client can do something about. Any other may pass.
var (
	ErrNotFound       = errors.New("not found")
	ErrTenantDeleted  = errors.New("the tenant is deleted")
	ErrTooManyGroups  = errors.New("too many rule groups")
	ErrTooManyChanges = errors.New("too many changes of rule groups")
)

// ID names a group.
type ID struct{ Tenant, Namespace, Name string }

func (id ID) compare(o ID) int {
	return cmp.Or(strings.Compare(id.Tenant, o.Tenant), strings.Compare(id.Namespace, o.Namespace), strings.Compare(id.Name, o.Name))
}

func (id ID) String() string { return fmt.Sprintf("group %q of namespace %q", id.Name, id.Namespace) }

func (id ID) hash() xxh3.Uint128 {
	return xxh3.HashString128(id.Tenant + "\x00" + id.Namespace + "\x00" + id.Name)
}

func (id ID) metric() string { return fmt.Sprintf("%s%x", headPrefix, id.hash().Bytes()) }

func (id ID) series() *rows.Series {
	set := labels.FromStrings(rows.MetricName, id.metric(), "tenant", id.Tenant, "namespace", id.Namespace, "group", id.Name)
	return rows.NewSeries(rows.AnnexOf(id.Tenant), rows.EncodeLabels(set))
}

// version is the Unix milliseconds of a change, or more if an earlier change has those, above its intent bit and its hashBits.
type version uint64

func (v version) time() int64   { return int64(v >> (hashBits + 1)) }
func (v version) hash() uint64  { return uint64(v) % (1 << hashBits) }
func (v version) deleted() bool { return v.hash() == 0 }

func (v version) next(now time.Time, hash uint64) version {
	return version(uint64(max(v.time()+1, now.UnixMilli()))<<(hashBits+1) | hash)
}

func hashOf(text string) uint64 { return xxh3.HashString(text)%(1<<hashBits-1) + 1 }

// head is a group's latest change.
type head struct {
	ID
	key     extent.Key
	version version
	// dated is the time of its row.
	dated int64
	// top is the highest version that has been announced. If that is not its version, a change that failed may yet turn up.
	top version
	// recent counts the group's changes in the last day.
	recent int
	former formerVersions
}

// formerVersions are the last ones that a group had before its present one, the latest first.
type formerVersions [4]version

// headOf reads a head's series, less its rows from before a time. With only intents it has version 0, which is a deletion.
func headOf(s query.Series, from int64, now time.Time) head {
	label := func(name string) string { return strings.Clone(rows.LabelValue(s.Labels, name)) }
	h := head{ID: ID{label("tenant"), label("namespace"), label("group")}, key: s.Key}
	var versions []version
	for i, dated := range s.Times {
		if dated < from {
			continue
		}
		v := version(s.Values[i])
		if h.top = max(h.top, v&^intent); v&intent != 0 {
			continue
		}
		if versions = append(versions, v); v > h.version {
			h.version, h.dated = v, dated
		}
		if now.Sub(time.UnixMilli(v.time())).Abs() < 24*time.Hour {
			h.recent++
		}
	}
	slices.Sort(versions)
	slices.Reverse(versions)
	copy(h.former[:], slices.Compact(versions)[min(1, len(versions)):])
	return h
}

func (h head) textMetric() string {
	return fmt.Sprintf("%s%x:%x", textPrefix, h.hash().Bytes(), uint64(h.version))
}

// Doubts says why a reading may lack changes.
type Doubts struct {
	// Refusal is set unless the reading can be relied on. Warnings name the losses that an operator has accepted.
	Refusal  error
	Warnings []string
}

func (d *Doubts) add(what string, gaps query.Gaps) {
	for _, gap := range gaps.List {
		text := fmt.Sprintf("%s may be missing in shard %v: %s", what, gap.Shard, gap.Cause)
		if !gap.Final() {
			d.Refusal = cmp.Or(d.Refusal, errors.New(text))
		} else if !slices.Contains(d.Warnings, text) {
			d.Warnings = append(d.Warnings, text)
		}
	}
}

var anyHead = labels.MustNewMatcher(labels.MatchNotEqual, "group", "")

func named(metrics ...string) *labels.Matcher { return oneOf(rows.MetricName, metrics) }

func annexRequest(annex string, m *labels.Matcher) query.Request {
	day := extent.LastingDay
	return query.Request{Tenant: annex, Matchers: []*labels.Matcher{m}, MinTime: day.Start(), MaxTime: day.End(), Partial: true}
}

// readHeads returns the heads that a request selects, in order. Those of deleted groups are among them, and those of deleted tenants are not.
func (r *Ruler) readHeads(ctx context.Context, req query.Request, doubts *Doubts) ([]head, error) {
	found, err := r.Reader.Select(ctx, req)
	if err != nil {
		return nil, err
	}
	doubts.add("changes of rule groups", found.Gaps)
	now, _ := r.View.Clock.Now()
	var heads []head
	for _, s := range found.Series {
		annex := rows.AnnexOf(rows.LabelValue(s.Labels, "tenant"))
		if h := headOf(s, r.View.Tenant(annex).From(), now); h.top != 0 {
			heads = append(heads, h)
		}
	}
	return latestOf(heads, nil), nil
}

// readTexts returns the texts of one tenant's heads. Those that are not whole are empty.
func (r *Ruler) readTexts(ctx context.Context, heads []head, doubts *Doubts) ([]string, error) {
	if len(heads) == 0 {
		return nil, nil
	}
	metrics := make([]string, len(heads))
	for i, h := range heads {
		metrics[i] = h.textMetric()
	}
	found, err := r.Reader.Select(ctx, annexRequest(rows.AnnexOf(heads[0].Tenant), named(metrics...)))
	if err != nil {
		return nil, err
	}
	doubts.add("changes of rule groups", found.Gaps)
	pieces := map[string]map[string]string{}
	for _, s := range found.Series {
		metric := rows.LabelValue(s.Labels, rows.MetricName)
		if pieces[metric] == nil {
			pieces[metric] = map[string]string{}
		}
		pieces[metric][rows.LabelValue(s.Labels, "piece")] = rows.LabelValue(s.Labels, "text")
	}
	texts := make([]string, len(heads))
	for i, h := range heads {
		var text strings.Builder
		for _, number := range slices.Sorted(maps.Keys(pieces[metrics[i]])) {
			text.WriteString(pieces[metrics[i]][number])
		}
		if hashOf(text.String()) == h.version.hash() {
			texts[i] = text.String()
		}
	}
	return texts, nil
}

// Stored is a group as it was last loaded.
type Stored struct {
	ID
	*rulefile.Group
	version version
	former  formerVersions
}

// readGroups returns the groups of one tenant's heads, less the deleted ones and those that are lost.
func (r *Ruler) readGroups(ctx context.Context, heads []head, doubts *Doubts) (groups []Stored, _ error) {
	heads = slices.DeleteFunc(slices.Clone(heads), func(h head) bool { return h.version.deleted() })
	texts, err := r.readTexts(ctx, heads, doubts)
	for i, text := range texts {
		g := new(rulefile.Group)
		if json.Unmarshal([]byte(text), g) != nil {
			doubts.Warnings = append(doubts.Warnings, fmt.Sprintf("the rules of %v are lost; load it again, or delete it", heads[i].ID))
			continue
		}
		groups = append(groups, Stored{heads[i].ID, g, heads[i].version, heads[i].former})
	}
	return groups, err
}

// headsOf returns the heads of a tenant, or just those of a namespace or a group if the ID names one.
func (r *Ruler) headsOf(ctx context.Context, id ID, doubts *Doubts) ([]head, error) {
	if err := r.Enabled(); err != nil {
		return nil, err
	}
	matcher := anyHead
	if id.Name != "" {
		matcher = named(id.metric())
	}
	heads, err := r.readHeads(ctx, annexRequest(rows.AnnexOf(id.Tenant), matcher), doubts)
	return slices.DeleteFunc(heads, func(h head) bool { return id.Namespace != "" && h.Namespace != id.Namespace }), err
}

// Groups returns a tenant's groups in order, or just those of a namespace or one group if the ID names it.
func (r *Ruler) Groups(ctx context.Context, id ID) (_ []Stored, warnings []string, _ error) {
	var doubts Doubts
	heads, err := r.headsOf(ctx, id, &doubts)
	if err = cmp.Or(err, doubts.Refusal); err != nil {
		return nil, nil, err
	}
	groups, err := r.readGroups(ctx, heads, &doubts)
	return groups, doubts.Warnings, cmp.Or(err, doubts.Refusal)
}

// change is rows that are about to be added to one annex.
type change struct {
	annex string
	now   time.Time
	dated int64
	// heads are those that it follows.
	heads []head
	// first has the texts and intents, which are saved before the updates of the heads are sent.
	first, updates *rows.Batch
}

func (r *Ruler) beginChange(ctx context.Context, id ID) (*change, error) {
	var doubts Doubts
	heads, err := r.headsOf(ctx, id, &doubts)
	if err = cmp.Or(err, doubts.Refusal); err != nil {
		return nil, err
	}
	rule := r.View.Tenant(rows.AnnexOf(id.Tenant)) // the members have just told of any deletion
	if rule.Deletion != nil {
		return nil, ErrTenantDeleted
	}
	now, _ := r.View.Clock.Now() // one that is in doubt has passed, and so will do
	dated := max(extent.LastingTime(now.UnixMilli()), rule.Floor)
	return &change{annex: rule.Name, now: now, dated: dated, heads: heads, first: rows.NewBatch(0), updates: rows.NewBatch(0)}, nil
}

func (c *change) add(h head, text string) {
	for piece := 0; text != ""; piece++ {
		n := min(len(text), pieceBytes)
		for n < len(text) && !utf8.RuneStart(text[n]) {
			n--
		}
		set := labels.FromStrings(rows.MetricName, h.textMetric(), "piece", fmt.Sprintf("%04d", piece), "text", text[:n])
		c.first.Add(rows.NewSeries(rows.AnnexOf(h.Tenant), rows.EncodeLabels(set)), h.dated, 0, "")
		text = text[n:]
	}
	c.updates.Add(h.series(), h.dated, uint64(h.version), "")
}

// replace makes a text the group's, or with none deletes the group. The new version is above all that have been announced.
func (c *change) replace(h head, text string) {
	var hash uint64
	if text != "" {
		hash = hashOf(text)
	}
	h.version, h.dated = h.top.next(c.now, hash), c.dated
	c.first.Add(h.series(), h.dated, uint64(h.version|intent), "")
	c.add(h, text)
}

// repeat confirms a group as it was read. Its rows are saved again, since they may be from a change that failed.
// It takes a new version only to outrank a later change that was announced, and that the reading has not met.
func (c *change) repeat(h head, text string) {
	if h.top > h.version {
		c.replace(h, text)
	} else {
		c.add(h, text)
	}
}

func (r *Ruler) commit(ctx context.Context, c *change) error {
	for _, batch := range []*rows.Batch{c.first, c.updates} {
		if err := r.Writer.Write(ctx, batch); err != nil {
			return fmt.Errorf("the change may not be saved, and can safely be sent again: %w", err)
		}
	}
	switch rule := r.View.Tenant(c.annex); { // the members that saved it may have brought a later one
	case rule.Deletion != nil:
		return ErrTenantDeleted
	case c.dated < rule.SureFrom():
		return errors.New("the tenant was deleted during the change, or its deletion is unconfirmed; send the change again")
	}
	return nil
}

// Put creates or replaces groups of a namespace. A nil error means that all are saved, as rows are. With an
// error that may pass, some may be. With any other, nothing has changed.
func (r *Ruler) Put(ctx context.Context, tenant, namespace string, groups []rulefile.Group, maxGroups int) error {
	c, err := r.beginChange(ctx, ID{Tenant: tenant})
	if err != nil {
		return err
	}
	var live, recent, added, changed int
	latest := map[ID]head{}
	for _, h := range c.heads {
		if latest[h.ID], recent = h, recent+h.recent; !h.version.deleted() {
			live++
		}
	}
	texts, olds := make([]string, len(groups)), make([]head, len(groups))
	for i, g := range groups {
		encoded, err := json.Marshal(g)
		if err != nil {
			return err
		}
		id := ID{tenant, namespace, string(g.Name)}
		texts[i], olds[i] = string(encoded), cmp.Or(latest[id], head{ID: id})
	}
	oldTexts, err := r.readTexts(ctx, olds, new(Doubts))
	if err != nil {
		return err
	}
	for i, h := range olds {
		if h.version.deleted() {
			added++
		}
		if texts[i] == oldTexts[i] {
			c.repeat(h, texts[i])
		} else {
			c.replace(h, texts[i])
			changed++
		}
	}
	switch {
	case added > 0 && live+added > maxGroups:
		return fmt.Errorf("%w: the tenant would have %d, over the limit rule_groups=%d", ErrTooManyGroups, live+added, maxGroups)
	case changed > 0 && recent+changed > changesPerGroup*maxGroups:
		return fmt.Errorf("%w: the limit is %d in a day, which is %d times rule_groups", ErrTooManyChanges, changesPerGroup*maxGroups, changesPerGroup)
	}
	return r.commit(ctx, c)
}

// Delete removes a group, or all those of a namespace if the ID names none.
func (r *Ruler) Delete(ctx context.Context, id ID) error {
	c, err := r.beginChange(ctx, id)
	if err != nil {
		return err
	}
	outcome := ErrNotFound
	for _, h := range c.heads {
		if h.version.deleted() {
			c.repeat(h, "")
		} else {
			c.replace(h, "")
			outcome = nil
		}
	}
	return cmp.Or(r.commit(ctx, c), outcome)
}
