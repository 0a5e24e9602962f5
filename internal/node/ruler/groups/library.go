// Package groups stores tenants' rule groups, so that a change which was confirmed is never undone by a late or an old one.
//
// A group is stored as rows of its tenant's annex, which docs/formats/rule-groups.md describes. Each change adds a version to the
// group's head, and the highest counts. A version's text and its intent are saved before its head names it, so every later change
// knows of it, and goes above it. No row is ever replaced or expires, so neither an old disk nor a clock can bring back what a change has removed.
package groups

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
	"github.com/corvane-telemetry/stemma/internal/node/member"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/ruler/rulefile"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// hashBits are the low bits of a version. They tell apart changes that were made at once, and are 0 in a deletion.
	hashBits = 19
	// intent is the bit above those. It marks a row that only announces a version, and is saved before that version is sent.
	intent Version = 1 << hashBits

	headPrefix, textPrefix = "group1:", "text1:"
	// LostChanges begins the warnings of a reading of groups.
	LostChanges = "changes of rule groups"
)

// Errors that a client can do something about. Any other may pass.
var (
	ErrNotFound       = errors.New("not found")
	ErrTenantDeleted  = errors.New("the tenant is deleted")
	ErrTooManyGroups  = errors.New("too many rule groups")
	ErrTooManyChanges = errors.New("too many changes of rule groups")
)

// Writer saves rows.
type Writer interface {
	Write(context.Context, *rows.Batch) error
}

// Library reads and changes groups, on any node.
type Library struct {
	rt       sched.Runtime
	endpoint *rpc.Endpoint
	view     *member.View
	reader   *query.Reader
	writer   Writer
	// began is the uptime at which the node started.
	began time.Duration
}

// NewLibrary returns that of a node which has just started.
func NewLibrary(rt sched.Runtime, endpoint *rpc.Endpoint, view *member.View, reader *query.Reader, writer Writer) *Library {
	return &Library{rt, endpoint, view, reader, writer, rt.Uptime()}
}

// ID names a group.
type ID struct{ Tenant, Namespace, Name string }

// Compare orders groups by tenant, namespace and name.
func (id ID) Compare(o ID) int {
	return cmp.Or(strings.Compare(id.Tenant, o.Tenant), strings.Compare(id.Namespace, o.Namespace), strings.Compare(id.Name, o.Name))
}

func (id ID) String() string { return fmt.Sprintf("group %q of namespace %q", id.Name, id.Namespace) }

func (id ID) hash() xxh3.Uint128 {
	return xxh3.HashString128(id.Tenant + "\x00" + id.Namespace + "\x00" + id.Name)
}

// Metric is that of the group's head.
func (id ID) Metric() string { return fmt.Sprintf("%s%x", headPrefix, id.hash().Bytes()) }

// Series is the group's head, whose key places the group in a shard.
func (id ID) Series() *rows.Series {
	set := labels.FromStrings(rows.MetricName, id.Metric(), "tenant", id.Tenant, "namespace", id.Namespace, "group", id.Name)
	return rows.NewSeries(rows.AnnexOf(id.Tenant), rows.EncodeLabels(set.WithoutEmpty()))
}

// namespace names the head of the group's namespace. That has only deletions, which apply to all its groups, even to lost ones that turn up.
func (id ID) namespace() ID { return ID{Tenant: id.Tenant, Namespace: id.Namespace} }

// Version is the Unix milliseconds of a change, or more if an earlier change has those, above its intent bit and its hashBits.
type Version uint64

// Time is that of the change.
func (v Version) Time() int64 { return int64(v >> (hashBits + 1)) }

func (v Version) hash() uint64 { return uint64(v) % (1 << hashBits) }

// Deleted reports whether the change is a deletion.
func (v Version) Deleted() bool { return v.hash() == 0 }

func (v Version) isRecent(now time.Time) bool {
	return now.Sub(time.UnixMilli(v.Time())).Abs() < 24*time.Hour
}

func versionAt(ms int64, hash uint64) Version { return Version(uint64(ms)<<(hashBits+1) | hash) }

func (v Version) next(now time.Time, hash uint64) Version {
	return versionAt(max(v.Time()+1, now.UnixMilli()), hash)
}

func hashOf(text string) uint64 { return xxh3.HashString(text)%(1<<hashBits-1) + 1 }

// Head is a group's latest change.
type Head struct {
	ID
	Key     extent.Key
	Version Version
	// last is the version's latest renewal, or else the version, and Dated is the time of that row.
	last  Version
	Dated int64
	// native says that this cluster made last.
	native bool
	// top is the highest version that has been announced. If that is not last, a change that failed may yet turn up.
	top Version
	// recent counts the texts that the group was given in the last day, with those of changes that did not end.
	recent int
	Former formerVersions
	// LastDeletion is the latest of all its versions that is one, or 0.
	LastDeletion Version
}

// formerVersions are the last ones that a group had before its present one, the latest first.
type formerVersions [4]Version

func idOf(s query.Series) ID {
	label := func(name string) string { return strings.Clone(rows.LabelValue(s.Labels, name)) }
	return ID{label("tenant"), label("namespace"), label("group")}
}

// headOf reads a head's series, less its rows from before a time. With only intents it has version 0, which is a deletion.
func (l *Library) headOf(s query.Series, from int64, now time.Time) Head {
	h, dates := Head{ID: idOf(s), Key: s.Key}, map[Version]int64{}
	for i, dated := range slices.Backward(s.Times) {
		if dated >= from {
			dates[Version(s.Values[i])] = dated
		}
	}
	has := func(row Version) bool { return dates[row] != 0 }
	var announced []Version
	for row := range dates {
		if !row.isNote() {
			announced = append(announced, row&^intent)
		}
	}
	slices.Sort(announced)
	for _, v := range slices.Compact(announced) {
		if h.top = v; !v.Deleted() && v.isRecent(now) && !has(v.note(uncounted)) {
			h.recent++
		}
		if !has(v) {
			continue
		}
		if v.Deleted() {
			h.LastDeletion = v
		}
		if h.last, h.Dated = v, dates[v]; v.hash() != h.Version.hash() || !has(v.note(renewal)) {
			copy(h.Former[1:], h.Former[:])
			h.Former[0], h.Version = h.Version, v
		}
	}
	h.native = has(h.last.note(l.madeHere()))
	return h
}

func (h Head) textMetric() string {
	return fmt.Sprintf("%s%x:%x", textPrefix, h.hash().Bytes(), uint64(h.Version))
}

// Doubts says why a reading may lack changes.
type Doubts struct {
	// Refusal is set unless the reading can be relied on. Warnings name the losses that an operator has accepted.
	Refusal  error
	Warnings []string
}

// Add notes the gaps in a reading of something.
func (d *Doubts) Add(what string, gaps query.Gaps) {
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

func named(metrics ...string) *labels.Matcher { return query.OneOf(rows.MetricName, metrics) }

func annexRequest(annex string, m *labels.Matcher) query.Request {
	day := extent.LastingDay
	return query.Request{Tenant: annex, Matchers: []*labels.Matcher{m}, MinTime: day.Start(), MaxTime: day.End(), Partial: true}
}

// readHeads returns the heads that a request selects, in order. Those of deleted groups are among them, and those of deleted tenants are not.
func (l *Library) readHeads(ctx context.Context, req query.Request, doubts *Doubts) ([]Head, error) {
	found, err := l.reader.Select(ctx, req)
	if err != nil {
		return nil, err
	}
	doubts.Add(LostChanges, found.Gaps)
	now, _ := l.view.Clock.Now()
	var heads []Head
	for _, s := range found.Series {
		annex := rows.AnnexOf(rows.LabelValue(s.Labels, "tenant"))
		if h := l.headOf(s, l.view.Tenant(annex).From(), now); h.top != 0 {
			heads = append(heads, h)
		}
	}
	return underNamespaces(LatestOf(heads, nil)), nil
}

// HeadsOn returns the heads of all tenants on some keys, as readHeads does.
func (l *Library) HeadsOn(ctx context.Context, keys extent.Range, doubts *Doubts) ([]Head, error) {
	req := annexRequest(rows.EveryAnnex, anyHead).Within(keys)
	if keys.Overlaps(rows.TenantRange(rows.ClusterTenant)) {
		req.MaxTime = extent.LastingRecords - 1
	}
	return l.readHeads(ctx, req, doubts)
}

// underNamespaces applies the deletions of namespaces to the heads of their groups, which follow them in order.
func underNamespaces(heads []Head) []Head {
	var all Head
	for i := range heads {
		switch h := &heads[i]; {
		case h.Name == "":
			all = *h
		case h.namespace() == all.ID:
			if h.top = max(h.top, all.top); h.last < all.Version {
				h.Version, h.last, h.Dated = all.Version, all.Version, all.Dated
			}
		}
	}
	return heads
}

// readTexts returns the texts of one tenant's heads. Those that are not whole are empty.
func (l *Library) readTexts(ctx context.Context, heads []Head, doubts *Doubts) ([]string, error) {
	if len(heads) == 0 {
		return nil, nil
	}
	metrics := make([]string, len(heads))
	for i, h := range heads {
		metrics[i] = h.textMetric()
	}
	found, err := l.reader.Select(ctx, annexRequest(rows.AnnexOf(heads[0].Tenant), named(metrics...)))
	if err != nil {
		return nil, err
	}
	doubts.Add(LostChanges, found.Gaps)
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
		if hashOf(text.String()) == h.Version.hash() {
			texts[i] = text.String()
		}
	}
	return texts, nil
}

// Stored is a group as it was last loaded.
type Stored struct {
	ID
	*rulefile.Group
	Version, LastDeletion Version
	Former                formerVersions
}

// ReadGroups returns the groups of one tenant's heads, less the deleted ones and those that are lost.
func (l *Library) ReadGroups(ctx context.Context, heads []Head, doubts *Doubts) (groups []Stored, _ error) {
	heads = slices.DeleteFunc(slices.Clone(heads), func(h Head) bool { return h.Version.Deleted() })
	texts, err := l.readTexts(ctx, heads, doubts)
	for i, text := range texts {
		g := new(rulefile.Group)
		if json.Unmarshal([]byte(text), g) != nil {
			doubts.Warnings = append(doubts.Warnings, fmt.Sprintf("the rules of %v are lost; load it again, or delete it", heads[i].ID))
			continue
		}
		groups = append(groups, Stored{heads[i].ID, g, heads[i].Version, heads[i].LastDeletion, heads[i].Former})
	}
	return groups, err
}

// headsRequest selects the heads of a tenant, or those that decide on one group if the ID names it.
func headsRequest(id ID) query.Request {
	matcher := anyHead
	if id.Name != "" {
		matcher = named(id.Metric(), id.namespace().Metric())
	}
	return annexRequest(rows.AnnexOf(id.Tenant), matcher)
}

// HeadsOf returns the heads of a tenant, or just those of a namespace or a group if the ID names one.
func (l *Library) HeadsOf(ctx context.Context, id ID, doubts *Doubts) ([]Head, error) {
	if err := l.view.Unready(); err != nil {
		return nil, err
	}
	heads, err := l.readHeads(ctx, headsRequest(id), doubts)
	return slices.DeleteFunc(heads, func(h Head) bool { return id.Namespace != "" && h.Namespace != id.Namespace }), err
}

// Groups returns a tenant's groups in order, or just those of a namespace or one group if the ID names it.
func (l *Library) Groups(ctx context.Context, id ID) (_ []Stored, warnings []string, _ error) {
	var doubts Doubts
	heads, err := l.HeadsOf(ctx, id, &doubts)
	if err = cmp.Or(err, doubts.Refusal); err != nil {
		return nil, nil, err
	}
	groups, err := l.ReadGroups(ctx, heads, &doubts)
	return groups, doubts.Warnings, cmp.Or(err, doubts.Refusal)
}

// LatestOf returns the highest version of each group, in order.
func LatestOf(a, b []Head) []Head {
	heads := slices.Concat(a, b)
	slices.SortFunc(heads, func(a, b Head) int { return cmp.Or(a.Compare(b.ID), cmp.Compare(b.last, a.last)) })
	return slices.CompactFunc(heads, func(a, b Head) bool { return a.ID == b.ID })
}
