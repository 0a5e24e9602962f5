package groups

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/ruler/rulefile"
)

// A change takes its versions when a node handles it, so one that was held up outranks those that were made meanwhile. A client avoids
// that with two calls. The first saves the texts and the intents, which changes no group. The second, which the client sends
// only if it is still waiting, makes those very versions. Any change that began after the first has gone above them.

// Ticket names the versions that a first call has announced. With no Groups the change is complete.
type Ticket struct {
	// Groups is how many have one.
	Groups int
	// times has the versions' distinct times. There is one, unless a clock has been wrong.
	times []int64
}

func (t Ticket) String() string {
	text := strconv.AppendInt(nil, int64(t.Groups), 36)
	for _, ms := range t.times {
		text = strconv.AppendInt(append(text, '.'), ms, 36)
	}
	return string(text)
}

// ParseTicket reads what Ticket.String returns.
func ParseTicket(text string) (Ticket, error) {
	var numbers []int64
	for field := range strings.SplitSeq(text, ".") {
		n, err := strconv.ParseUint(field, 36, 63-hashBits)
		if err != nil || n == 0 {
			return Ticket{}, fmt.Errorf("%.40q is not a ticket", text)
		}
		numbers = append(numbers, int64(n))
	}
	slices.Sort(numbers[1:])
	return Ticket{int(numbers[0]), numbers[1:]}, nil
}

func (l *Library) announce(ctx context.Context, c *change) (Ticket, error) {
	times := make([]int64, c.updates.Len())
	for i, v := range c.updates.Values {
		times[i] = Version(v).Time()
	}
	slices.Sort(times)
	return Ticket{len(times), slices.Compact(times)}, l.save(ctx, c, c.first)
}

// PreparePut is the first of two calls that do what Put does.
func (l *Library) PreparePut(ctx context.Context, tenant, namespace string, groups []rulefile.Group, maxGroups int) (Ticket, error) {
	c, err := l.planPut(ctx, tenant, namespace, groups, maxGroups)
	if err != nil {
		return Ticket{}, err
	}
	return l.announce(ctx, c)
}

// FinishPut is the second. Other groups may have taken the room since the first.
func (l *Library) FinishPut(ctx context.Context, tenant, namespace string, groups []rulefile.Group, maxGroups int, t Ticket) error {
	heads, err := l.HeadsOf(ctx, ID{Tenant: tenant}, new(Doubts))
	if err = cmp.Or(err, checkRoom(heads, namespace, groups, maxGroups)); err != nil {
		return err
	}
	hashes := map[string]uint64{}
	for _, g := range groups {
		text, err := textOf(g)
		if err != nil {
			return err
		}
		hashes[string(g.Name)] = hashOf(text)
	}
	return l.finish(ctx, ID{Tenant: tenant, Namespace: namespace}, t, func(name string, v Version) bool { return !v.Deleted() && v.hash() == hashes[name] })
}

// PrepareDelete is the first of two calls that do what Delete does.
func (l *Library) PrepareDelete(ctx context.Context, id ID) (Ticket, error) {
	c, err := l.planDelete(ctx, id)
	if err != nil {
		return Ticket{}, err
	}
	t, err := l.announce(ctx, c)
	if err == nil && t.Groups == 0 {
		err = ErrNotFound
	}
	return t, err
}

// FinishDelete is the second.
func (l *Library) FinishDelete(ctx context.Context, id ID, t Ticket) error {
	c, err := l.beginDelete(ctx, id)
	if err != nil {
		return err
	}
	err = l.finish(ctx, id, t, func(name string, v Version) bool { return v.Deleted() && (id.Name == "" || id.Name == name) })
	return cmp.Or(err, c.checkFound())
}

// finish makes versions of the intents in a namespace that have one of the ticket's times, and are of the change.
func (l *Library) finish(ctx context.Context, id ID, t Ticket, ofChange func(group string, v Version) bool) error {
	found, err := l.reader.Select(ctx, headsRequest(id))
	if err = cmp.Or(l.view.Unready(), err); err != nil {
		return err
	}
	rule := l.view.Tenant(rows.AnnexOf(id.Tenant))
	if rule.Deletion != nil {
		return ErrTenantDeleted
	}
	c := &change{annex: rule.Name, dated: extent.LastingDay.End(), updates: rows.NewBatch(0)}
	for _, s := range found.Series {
		h := Head{ID: idOf(s)}
		for i, dated := range s.Times {
			v := Version(s.Values[i]) &^ intent
			if _, ours := slices.BinarySearch(t.times, v.Time()); ours && v > h.Version && dated >= rule.From() && ofChange(h.Name, v) {
				h.Version, h.Dated = v, dated
			}
		}
		if h.Version != 0 && h.Namespace == id.Namespace {
			c.updates.Add(h.Series(), h.Dated, uint64(h.Version), "")
			c.dated = min(c.dated, h.Dated)
		}
	}
	if c.updates.Len() < t.Groups {
		return errors.New("what the ticket names cannot be read, so nothing was changed; begin the change again")
	}
	return l.save(ctx, c, c.updates)
}
