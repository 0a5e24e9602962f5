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

	headPrefix, textPrefix = "group1:", "text1:"
	// lostChanges begins the warnings of a reading of groups.
	lostChanges = "changes of rule groups"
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
	return rows.NewSeries(rows.AnnexOf(id.Tenant), rows.EncodeLabels(set.WithoutEmpty()))
}

// namespace names the head of the group's namespace. That has only deletions, which apply to all its groups, even to lost ones that turn up.
func (id ID) namespace() ID { return ID{Tenant: id.Tenant, Namespace: id.Namespace} }

// version is the Unix milliseconds of a change, or more if an earlier change has those, above its intent bit and its hashBits.
type version uint64

func (v version) time() int64   { return int64(v >> (hashBits + 1)) }
func (v version) hash() uint64  { return uint64(v) % (1 << hashBits) }
func (v version) deleted() bool { return v.hash() == 0 }

func (v version) isRecent(now time.Time) bool {
	return now.Sub(time.UnixMilli(v.time())).Abs() < 24*time.Hour
}

func versionAt(ms int64, hash uint64) version { return version(uint64(ms)<<(hashBits+1) | hash) }

func (v version) next(now time.Time, hash uint64) version {
	return versionAt(max(v.time()+1, now.UnixMilli()), hash)
}

func hashOf(text string) uint64 { return xxh3.HashString(text)%(1<<hashBits-1) + 1 }

// head is a group's latest change.
type head struct {
	ID
	key     extent.Key
	version version
	// last is the version's latest renewal, or else the version, and dated is the time of that row.
	last  version
	dated int64
	// native says that this cluster made last.
	native bool
	// top is the highest version that has been announced. If that is not last, a change that failed may yet turn up.
	top version
	// recent counts the texts that the group was given in the last day, with those of changes that did not end.
	recent int
	former formerVersions
	// lastDeletion is the latest of all its versions that is one, or 0.
	lastDeletion version
}

// formerVersions are the last ones that a group had before its present one, the latest first.
type formerVersions [4]version

func idOf(s query.Series) ID {
	label := func(name string) string { return strings.Clone(rows.LabelValue(s.Labels, name)) }
	return ID{label("tenant"), label("namespace"), label("group")}
}

// headOf reads a head's series, less its rows from before a time. With only intents it has version 0, which is a deletion.
func (r *Ruler) headOf(s query.Series, from int64, now time.Time) head {
	h, dates := head{ID: idOf(s), key: s.Key}, map[version]int64{}
	for i, dated := range slices.Backward(s.Times) {
		if dated >= from {
			dates[version(s.Values[i])] = dated
		}
	}
	has := func(row version) bool { return dates[row] != 0 }
	var announced []version
	for row := range dates {
		if !row.isNote() {
			announced = append(announced, row&^intent)
		}
	}
	slices.Sort(announced)
	for _, v := range slices.Compact(announced) {
		if h.top = v; !v.deleted() && v.isRecent(now) && !has(v.note(uncounted)) {
			h.recent++
		}
		if !has(v) {
			continue
		}
		if v.deleted() {
			h.lastDeletion = v
		}
		if h.last, h.dated = v, dates[v]; v.hash() != h.version.hash() || !has(v.note(renewal)) {
			copy(h.former[1:], h.former[:])
			h.former[0], h.version = h.version, v
		}
	}
	h.native = has(h.last.note(r.madeHere()))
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

var anyHead = labels.MustNewMatcher(labels.MatchNotEqual, "namespace", "")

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
	doubts.add(lostChanges, found.Gaps)
	now, _ := r.View.Clock.Now()
	var heads []head
	for _, s := range found.Series {
		annex := rows.AnnexOf(rows.LabelValue(s.Labels, "tenant"))
		if h := r.headOf(s, r.View.Tenant(annex).From(), now); h.top != 0 {
			heads = append(heads, h)
		}
	}
	return underNamespaces(latestOf(heads, nil)), nil
}

// underNamespaces applies the deletions of namespaces to the heads of their groups, which follow them in order.
func underNamespaces(heads []head) []head {
	var all head
	for i := range heads {
		switch h := &heads[i]; {
		case h.Name == "":
			all = *h
		case h.namespace() == all.ID:
			if h.top = max(h.top, all.top); h.last < all.version {
				h.version, h.last, h.dated = all.version, all.version, all.dated
			}
		}
	}
	return heads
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
	doubts.add(lostChanges, found.Gaps)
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
	version, lastDeletion version
	former                formerVersions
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
		groups = append(groups, Stored{heads[i].ID, g, heads[i].version, heads[i].lastDeletion, heads[i].former})
	}
	return groups, err
}

// headsRequest selects the heads of a tenant, or those that decide on one group if the ID names it.
func headsRequest(id ID) query.Request {
	matcher := anyHead
	if id.Name != "" {
		matcher = named(id.metric(), id.namespace().metric())
	}
	return annexRequest(rows.AnnexOf(id.Tenant), matcher)
}

// headsOf returns the heads of a tenant, or just those of a namespace or a group if the ID names one.
func (r *Ruler) headsOf(ctx context.Context, id ID, doubts *Doubts) ([]head, error) {
	if err := r.View.Unready(); err != nil {
		return nil, err
	}
	heads, err := r.readHeads(ctx, headsRequest(id), doubts)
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
