package control

import (
	"fmt"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// What a controller loads may come from an old copy of control's disks. The nodes show that by remembering something
// newer, but only while the old record keeps its old epoch. So nothing that was loaded changes until it is confirmed (rule 15).

// lacks reports whether a node remembers a record that is newer than the state's own for any of its keys.
func (s *state) lacks(ref quorum.Ref) bool {
	return slices.ContainsFunc(s.table.Overlapping(ref.Keys), func(r *quorum.Record) bool { return r.Epoch < ref.Epoch })
}

// outdatedBy reports whether a node's seal has outlived something that the state lacks.
// The node's disk has then gone back in time along with control.
func (s *state) outdatedBy(seal *quorum.Seal) bool {
	return seal.Policies > s.TenantsVersion || slices.ContainsFunc(seal.Shards, s.lacks)
}

// confirms reports whether the nodes have ruled out that a record of s is an old one,
// and that another tenure will move its seats. The caller holds t.mu.
func (t *term) confirms(s *state, r *quorum.Record) bool {
	if (r.Epoch > t.loaded && r.Era == s.Tenure.Era) || t.confirmed[r.Ref()] {
		return true
	}
	// With no move under way, one member alone can help nobody to make one.
	unbound := t.lacking(s, r, isBound)
	enough := len(unbound) == 0 || (len(unbound) == 1 && r.Move == nil && len(t.lacking(s, r, isCompared)) == 0)
	if !enough && !t.vouchedFor(s, r) {
		return false
	}
	t.confirmed[r.Ref()] = true
	return true
}

func isCompared(p *presence) bool { return p.compared }

func isBound(p *presence) bool { return p.bound }

// lacking returns the members of which this term has yet to hear something. The caller holds t.mu.
func (t *term) lacking(s *state, r *quorum.Record, heard func(*presence) bool) (ids []quorum.NodeID) {
	for _, m := range r.Members {
		if !s.nodes[m.Node].Node.Forgotten && !heard(t.presence(m.Node)) {
			ids = append(ids, m.Node)
		}
	}
	return ids
}

// vouchedFor reports whether two voters are proven in r. Whatever followed r took one of them. The caller holds t.mu.
func (t *term) vouchedFor(s *state, r *quorum.Record) bool {
	reports := func(id quorum.NodeID) (current, proven bool) {
		p := t.presence(id)
		report := p.report(r.Keys)
		current = report != nil && report.Shard == r.Ref() && s.binds(p.beat)
		return current, current && report.Proven
	}
	var witnesses int
	for _, m := range r.Members {
		_, counts := reports(m.Node)
		if counts && !r.Counts(m.Node) { // whichever way a move ended, the third voter was its leaver or its joiner
			counts, _ = reports(r.Move.Joining)
		}
		if counts {
			witnesses++
		}
	}
	return witnesses >= quorum.Replicas-1
}

// binds reports whether a heartbeat is from a node that will take no more records from control's former machines (rule 16).
func (s *state) binds(hb *wire.Heartbeat) bool { return hb.EraStored == s.Tenure.Era }

// compare notes that a node remembers nothing that s lacks, and whether it is bound to this era. The caller holds t.mu.
func (t *term) compare(s *state, id quorum.NodeID, bound bool) {
	p := t.presence(id)
	p.compared, p.bound = true, p.bound || bound
	for _, r := range s.involving[id] {
		t.confirms(s, r) // now, since the evidence goes when the node restarts
	}
}

// confirmed reports whether a record may change.
func (d *draft) confirmed(r *quorum.Record) bool { return d.term.confirms(&d.state, r) }

// changeable returns the record that ref names, or nil if it has been replaced or may not change yet.
func (d *draft) changeable(ref quorum.Ref) *quorum.Record {
	if r := d.current(ref); r != nil && d.confirmed(r) {
		return r
	}
	return nil
}

// checkConfirmed fails, for now, if any of the records may not change.
func (d *draft) checkConfirmed(records ...*quorum.Record) error {
	for _, r := range records {
		if !d.confirmed(r) {
			return errUnheard(d.term.lacking(&d.state, r, isBound))
		}
	}
	return nil
}

// uncompared returns the members that could still show a record to be an old one.
func (d *draft) uncompared(r *quorum.Record) []quorum.NodeID {
	if d.confirmed(r) {
		return nil
	}
	return d.term.lacking(&d.state, r, isCompared)
}

// checkCompared fails, for now, if any of the records may be an old one. That is enough for a start, which
// stores no era until it is let in: if it needed the records confirmed, the starts of a whole site would wait for each other.
func (d *draft) checkCompared(records ...*quorum.Record) error {
	for _, r := range records {
		if ids := d.uncompared(r); len(ids) > 0 {
			return errUnheard(ids)
		}
	}
	return nil
}

// editForStart is edit for a record that has passed checkCompared.
func (d *draft) editForStart(old *quorum.Record, change func(*quorum.Record)) {
	confirmed := d.confirmed(old)
	if d.edit(old, change); !confirmed {
		d.table.At(old.Keys.First).Era = wire.ProvisionalEra
	}
}

// checkPolicies fails, for now, unless half the shards cannot be old ones. Two members of most shards have stored
// each change of the tenants' policies that an operator was told of, so one of those is then among the heard.
func (d *draft) checkPolicies() error {
	var missing []quorum.NodeID
	var shards int
	for _, r := range d.table {
		ids := d.uncompared(r)
		if missing = append(missing, ids...); len(ids) == 0 {
			shards++
		}
	}
	if 2*shards >= len(d.table) {
		return nil
	}
	slices.Sort(missing)
	return errUnheard(slices.Compact(missing))
}

func errUnheard(ids []quorum.NodeID) error {
	return fmt.Errorf("control has not heard from %s since it started, and cannot rule out that its own disks are old copies; "+
		"start them, or `stemma forget` those that are gone for good", wire.NameNodes(ids))
}

// isBorneOut reports whether most of the nodes that have seats have beaten in this term. Until then the records
// may be from an old disk, and lack a node that has joined since: a beat from one that knows better is not admitted.
func (t *term) isBorneOut(s *state) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	var seated, heard int
	for _, id := range s.ids {
		if len(s.involving[id]) == 0 || s.nodes[id].Node.Forgotten {
			continue
		}
		if seated++; t.presence(id).beat != nil {
			heard++
		}
	}
	return 2*heard > seated
}

// noticeIsStored reports whether a rebuilt control would hear of the calendar's notice. The caller holds t.mu.
func (t *term) noticeIsStored(s *state) bool {
	return t.survivesRebuild(s, func(hb *wire.Heartbeat) bool { return hb.Time.Stored.Compare(s.Notice) >= 0 })
}

// survivesRebuild reports whether most shards have two voters whose heartbeats say that they have stored something.
// A rebuild hears two voters of every shard, so one of its witnesses will have it. The caller holds t.mu.
func (t *term) survivesRebuild(s *state, has func(*wire.Heartbeat) bool) bool {
	shards := t.shardsWithTwo(s.table, has)
	return 2*shards > len(s.table)
}

// shardsWithTwo counts the shards that have two voters whose heartbeats pass a test. The caller holds t.mu.
func (t *term) shardsWithTwo(records []*quorum.Record, has func(*wire.Heartbeat) bool) (shards int) {
	for _, r := range records {
		stored := 0
		for _, id := range r.Voters() {
			if hb := t.presence(id).beat; hb != nil && has(hb) {
				stored++
			}
		}
		if stored >= quorum.Replicas-1 {
			shards++
		}
	}
	return shards
}
