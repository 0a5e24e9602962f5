package ruler

import (
	"context"
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/rules"
	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/node/ruler/alertnote"
	"github.com/corvane-telemetry/stemma/internal/node/ruler/groups"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// An alert's rows have no text and name no rule, and it is sent even if they cannot be saved. So after each evaluation of a rule,
// all members of the group's shard get a note with its alerts. The next evaluator goes by the latest note, and by any later rows.

var notesMethod = rpc.NewMethod[noting, []alertnote.Note]("ruler.notes").On(rpc.Rows)

// noting is a call that gives notes, or asks for those on some rules of a tenant.
type noting struct {
	Given  []alertnote.Note `cbor:"1,keyasint,omitempty"`
	Tenant string           `cbor:"2,keyasint,omitempty"`
	Wanted []uint64         `cbor:"3,keyasint,omitempty"`
}

func (r *Ruler) serveNotes(_ context.Context, req *noting) (*[]alertnote.Note, error) {
	r.notes.add(req.Given)
	var found []alertnote.Note
	for _, rule := range req.Wanted {
		if n := r.notes.get(req.Tenant, rule); n.Slot != 0 {
			found = append(found, n)
		}
	}
	return &found, nil
}

// nameNotes gives each rule its noteID, which passes to the rule that inherits its state.
func (g *group) nameNotes(all []*rule) {
	namesakes := map[string]int{}
	for _, r := range all {
		r.noteID = xxh3.HashString(fmt.Sprint(g.Metric(), r.identity, namesakes[r.identity]))
		namesakes[r.identity]++
	}
}

// leaveNotes makes those of the rules that the pass has evaluated since the last call. It does not wait for the other members.
func (p *pass) leaveNotes() {
	var notes []alertnote.Note
	for _, r := range p.unnoted {
		packed, err := alertnote.Pack(slices.DeleteFunc(r.alerting.all(), isOver))
		// That a rule has no alerts is worth keeping, since its rows may lack their markers.
		last := p.r.notes.get(p.Tenant, r.noteID)
		fading := (last.Slot != 0 || p.stored.Former[0] != 0) && (groups.Version(last.Version) != p.stored.Version || p.slot-last.Slot >= p.schedule().recalledFor()/2)
		if err == nil && (len(packed)+len(last.Alerts) > 0 || fading) {
			notes = append(notes, p.newNote(r, p.slot, packed))
		}
	}
	p.unnoted = nil
	p.giveNotes(notes)
}

// emptyNotes frees the memory of the notes on the group's rules that none of some others succeeds.
func (g *group) emptyNotes(staying []*rule) {
	var notes []alertnote.Note
	for _, r := range g.rules {
		last := g.r.notes.get(g.Tenant, r.noteID)
		if len(last.Alerts) > 0 && !slices.ContainsFunc(staying, func(next *rule) bool { return next.noteID == r.noteID }) {
			notes = append(notes, g.newNote(r, last.Slot+1, nil))
		}
	}
	g.giveNotes(notes)
}

func (g *group) newNote(r *rule, slot int64, alerts []byte) alertnote.Note {
	return alertnote.Note{Tenant: g.Tenant, Rule: r.noteID, Version: uint64(g.stored.Version), Slot: slot, Until: slot + g.schedule().recalledFor(), Alerts: alerts}
}

func (g *group) giveNotes(notes []alertnote.Note) {
	if len(notes) > 0 && g.lease.IsHeld() {
		g.r.notes.add(notes)
		g.r.tasks.Go(func() { g.exchangeNotes(g.outer, &noting{Given: notes}) })
	}
}

// deletedVersions returns those that the groups of the node's shards had before a deletion.
func (r *Ruler) deletedVersions() map[tenantVersion]bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	ended := map[tenantVersion]bool{}
	for _, s := range r.shards {
		for _, h := range s.heads {
			deleted := h.Version.Deleted()
			for _, v := range h.Former {
				if deleted {
					ended[tenantVersion{h.Tenant, v}] = true
				}
				deleted = deleted || v.Deleted()
			}
		}
	}
	return ended
}

type tenantVersion struct {
	tenant  string
	version groups.Version
}

// fetchNotes asks the other members for theirs, since this node may have been away.
func (g *group) fetchNotes(ctx context.Context) {
	req := &noting{Tenant: g.Tenant}
	for _, r := range g.rules {
		if r.alerting != nil {
			req.Wanted = append(req.Wanted, r.noteID)
		}
	}
	if len(req.Wanted) > 0 {
		g.exchangeNotes(ctx, req)
	}
}

func (g *group) exchangeNotes(ctx context.Context, req *noting) {
	partners := g.partners()
	if req.Wanted != nil {
		partners = append(partners, g.formerMembers()...)
	}
	ctx, cancel := g.r.rt.WithTimeout(ctx, tick)
	defer cancel()
	_ = sched.Each(g.r.rt, len(partners), len(partners), func(i int) error {
		if found, err := notesMethod.Call(ctx, g.r.Endpoint, g.r.View.Addr(partners[i]), req); err == nil {
			g.r.notes.add(*found)
		}
		return nil
	})
}

// noteOn returns the latest note on a rule, or the zero note. One from before the group was deleted does not count.
func (g *group) noteOn(r *rule, t *trace) alertnote.Note {
	n := g.r.notes.get(g.Tenant, r.noteID)
	noted := groups.Version(n.Version)
	for _, v := range append([]groups.Version{g.stored.Version}, g.stored.Former[:]...) {
		if v.Deleted() {
			break
		}
		// A rule that fails leaves no note, so its last may be from any number of changes ago.
		if (noted == v || (noted < v && noted > g.stored.LastDeletion)) && (t.endless || isCurrent(n, t.now)) {
			return n
		}
	}
	return alertnote.Note{}
}

// lastNoted returns the slot of the latest note on any of the group's rules, or 0.
func (g *group) lastNoted(t *trace) (slot int64) {
	for _, r := range g.rules {
		slot = max(slot, g.noteOn(r, t).Slot)
	}
	return slot
}

// notedAlerts are those of a note, by the hashes of their labels.
type notedAlerts struct {
	// changed is the time of the version that it was made under.
	slot, changed int64
	byHash        map[uint64]*rules.Alert
}

func alertsOf(n alertnote.Note) notedAlerts {
	alerts, err := alertnote.Unpack(n.Alerts)
	if err != nil {
		return notedAlerts{}
	}
	noted := notedAlerts{n.Slot, groups.Version(n.Version).Time(), make(map[uint64]*rules.Alert, len(alerts))}
	for _, a := range alerts {
		noted.byHash[a.Labels.Hash()] = a
	}
	return noted
}
