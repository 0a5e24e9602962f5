package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Control machines that were replaced while they were out of reach may still be a quorum. They share no KV
// with their successors, so the nodes decide: a node never returns to an earlier tenure, and tells it of the later.

const (
	// moveGap is what new addresses add to a tenure's rank and to the serial. The old machines do not catch up by restarting.
	moveGap = 1 << 24
	// keptEnded is how many earlier tenures one names.
	keptEnded = 8
	// tellPatience is how long control waits for a silent node to learn its new addresses. That one can ask its peers later.
	tellPatience = 10 * time.Second
)

// ErrReplaced says that other control processes have taken the place of these.
var ErrReplaced = errors.New("these control processes have been replaced")

var errDiskOfSuccessor = errors.New("this disk has followed control processes that took the place of these; " +
	"stop these, or if those are gone for good or were a copy of the cluster, restart all of these at once")

// Announce tells a control process which tenure a node follows, or has testified to.
var Announce = rpc.NewMethod[Identity, Empty]("control.announce")

// Tenure is the time in which one founding of the KV has the records. The zero Tenure is none.
type Tenure struct {
	// ID is what KV.Founding returns, unless control has ever resumed (replaced.go).
	ID uint64 `cbor:"1,keyasint"`
	// Rank is above that of each tenure which this one is known to follow.
	Rank uint64 `cbor:"2,keyasint"`
	// Addrs has the addresses of its processes, sorted.
	Addrs []string `cbor:"3,keyasint,omitempty"`
	// Ended has the IDs of the tenures before it, the latest first.
	Ended []uint64 `cbor:"4,keyasint,omitempty"`
	// Era is what its records name: the ID, unless an earlier release began it. The machines of another tenure may still give
	// out records, whose epochs cannot be compared with its own. So a node takes from its peers only those of the era that it follows.
	Era uint64 `cbor:"5,keyasint,omitempty"`
	// Past has the eras that led to this one, the latest first.
	Past []PastEra `cbor:"6,keyasint,omitempty"`
}

// PastEra is an era, and the last of its epochs that the next one inherited.
type PastEra struct {
	_     struct{} `cbor:",toarray"`
	Era   uint64
	Until quorum.Epoch
}

// Inherits reports whether a record of an earlier era is part of this tenure's history.
func (t Tenure) Inherits(r *quorum.Record) bool {
	return slices.ContainsFunc(t.Past, func(p PastEra) bool { return p.Era == r.Era && r.Epoch <= p.Until })
}

// SeenFrom returns t for a node that has followed o, and that t has not compared with its records.
// The two may be branches, so only as much of t's past is kept as is known to lead through o.
func (t Tenure) SeenFrom(o Tenure) Tenure {
	through := slices.IndexFunc(t.Past, func(p PastEra) bool { return p.Era == o.Era })
	if through < 0 {
		t.Past = nil
		return t
	}
	past := slices.Concat(t.Past[:through+1], o.Past)
	t.Past = past[:min(len(past), keptEnded)]
	return t
}

// parting returns the last epoch that two tenures are known to have in common.
func (t Tenure) parting(o Tenure) quorum.Epoch {
	eras := func(t Tenure) []PastEra { return append([]PastEra{{Era: t.Era, Until: math.MaxInt64}}, t.Past...) }
	for _, ours := range eras(t) {
		for _, theirs := range eras(o) {
			if ours.Era == theirs.Era {
				return min(ours.Until, theirs.Until)
			}
		}
	}
	return 0
}

// Outranks reports whether a node that follows o would leave it for t.
func (t Tenure) Outranks(o Tenure) bool { return t.Rank > o.Rank || (t.Rank == o.Rank && t.ID > o.ID) }

// after returns t as the successor of o.
func (t Tenure) after(o Tenure, gap uint64) Tenure {
	t.Rank = max(t.Rank, o.Rank+gap)
	var ended []uint64
	for _, id := range slices.Concat([]uint64{o.ID}, o.Ended, t.Ended) {
		if id != 0 && id != t.ID && !slices.Contains(ended, id) && len(ended) < keptEnded {
			ended = append(ended, id)
		}
	}
	t.Ended = ended
	return t
}

// knows reports whether id names no tenure, this one, or one that it is known to follow.
func (t Tenure) knows(id uint64) bool { return id == 0 || id == t.ID || slices.Contains(t.Ended, id) }

// movedTo reports whether o has taken control to other addresses.
func (t Tenure) movedTo(o Tenure) bool { return o.Outranks(t) && !slices.Equal(o.Addrs, t.Addrs) }

// endedBy reports whether o began while t went on running.
func (t Tenure) endedBy(o Tenure) bool { return o.Outranks(t) && slices.Contains(o.Ended, t.ID) }

// beginTenure notes at a takeover that the KV was founded anew, or has other addresses. It fails if that has been replaced.
func (d *draft) beginTenure(id uint64, addrs []string) error {
	last, next := d.Tenure, Tenure{ID: id, Addrs: slices.Sorted(slices.Values(addrs)), Era: id, Past: d.Tenure.Past}
	if last.Era != id && last.Era != provisional {
		next.Past = append([]PastEra{{Era: last.Era, Until: d.Epoch}}, last.Past[:min(len(last.Past), keptEnded-1)]...)
	}
	if !slices.Equal(next.Addrs, last.Addrs) {
		d.Tenure, d.Serial, d.MovedBy = next.after(last, moveGap), d.Serial+moveGap, id
		d.Unfollowed = len(d.table) > 0
	} else if id != last.ID {
		d.Tenure = next.after(last, 1)
	}
	if id != last.ID {
		d.Inherited = d.Epoch
	}
	if s := d.Successor; s != nil && (d.movedTo(*s) || d.Tenure.endedBy(*s)) {
		return d.errReplaced()
	}
	d.Successor = nil
	return nil
}

// movedTo reports whether o has taken control from the state's tenure to other addresses. It has not if an operator has just given
// this one its addresses, most of which were o's: control was then restored from a backup, and o's other machines are no quorum.
func (s *state) movedTo(o Tenure) bool {
	shared := slices.DeleteFunc(slices.Clone(o.Addrs), func(addr string) bool { return !slices.Contains(s.Tenure.Addrs, addr) })
	restored := (s.MovedBy == s.Tenure.ID || s.Unfollowed) && !o.knows(s.MovedBy) && 2*len(shared) > len(o.Addrs)
	return s.Tenure.movedTo(o) && !restored
}

// rivalled reports whether a node would refuse this tenure's answers. A control without records has none to give.
func (s *state) rivalled(id Identity) bool {
	return len(s.table) > 0 && id.Tenure.ID != s.Tenure.ID && id.Tenure.Rank >= s.Tenure.Rank && id.Tenure.Rank > 0
}

// contest settles which of two tenures goes on. This one does if it only began from old copies of control's disks.
func (t *term) contest(ctx context.Context, id Identity) error {
	first := func(s *state) bool { return s.Unfollowed && id.Tenure.ID == s.Tenure.ID }
	if s := t.state.Load(); !s.rivalled(id) && !first(s) {
		return nil
	}
	s, err := t.transact(ctx, func(d *draft) error {
		switch {
		case first(&d.state):
			d.Unfollowed = false
		case !d.rivalled(id):
		case d.movedTo(id.Tenure), id.Start > 0 && d.Tenure.endedBy(id.Tenure):
			d.Successor = &id.Tenure
		case d.Tenure.endedBy(id.Tenure):
			// A disk may be from a copy of the cluster, so its word ends neither this tenure nor its successor.
			return errDiskOfSuccessor
		default:
			d.Tenure = d.Tenure.after(id.Tenure, 1)
		}
		return nil
	})
	if err == nil && s.Successor != nil {
		return s.errReplaced()
	}
	return err
}

func (t *term) announce(ctx context.Context, id *Identity) (*Empty, error) {
	return &Empty{}, t.contest(ctx, *id)
}

// No node follows a tenure while it is being rebuilt, so none announces it, and those that the old machines still answer never testify.

// withReplaced adds to addrs those of the controls that running witnesses follow, and from which the state's has moved.
// A disk is not enough: it may be part of a copy of the cluster, whose original must go on.
func (ts testimonies) withReplaced(addrs []string, s *state) []string {
	for _, t := range ts {
		if own := s.tenureFor(); t.Start > 0 && t.Tenure.movedTo(own) && t.Tenure.endedBy(own) {
			addrs = append(addrs, t.Tenure.Addrs...)
		}
	}
	slices.Sort(addrs)
	return slices.DeleteFunc(slices.Compact(addrs), func(addr string) bool { return slices.Contains(s.Tenure.Addrs, addr) })
}

// announceTo tells the control processes at addrs of a tenure.
func (t *term) announceTo(ctx context.Context, addrs []string, tenure Tenure) {
	if len(addrs) == 0 {
		return
	}
	ctx, cancel := t.Runtime.WithTimeout(ctx, askTimeout)
	defer cancel()
	_ = sched.Each(t.Runtime, len(addrs), len(addrs), func(i int) error {
		_, _ = Announce.Call(ctx, t.Endpoint, addrs[i], &Identity{Tenure: tenure}) // they are usually off
		return nil
	})
}

// forked reports whether another tenure has told a running node of changes that this one did not inherit.
// A start that a rival rebuild seated is superseded instead (rule 8).
func (s *state) forked(id Identity) bool {
	return id.Start > 0 && id.Tenure.ID != 0 && id.Tenure.ID != s.Tenure.ID && id.Told > s.Inherited &&
		!quorum.Rivals(id.Generation, s.Generation)
}

// forkedEarlier is forked for a rival of one of the tenures that led to this one. A restart of control must not hide that fork.
func (s *state) forkedEarlier(id Identity) bool {
	parting := s.Tenure.parting(id.Tenure)
	own := slices.ContainsFunc(s.Tenure.Past, func(p PastEra) bool { return p.Era == id.Tenure.Era })
	return id.Start > 0 && !own && parting > 0 && id.Told > parting && !quorum.Rivals(id.Generation, s.Generation)
}

// forkedSince reports whether all that the witnesses know better was told to them by the given tenure, or by one after it.
func (s *state) forkedSince(tenure uint64, ahead []*Testimony) bool {
	// Those that follow this one have it from their peers.
	ahead = slices.DeleteFunc(slices.Clone(ahead), func(w *Testimony) bool { return w.Start > 0 && w.Tenure.ID == s.Tenure.ID })
	return len(ahead) > 0 && !slices.ContainsFunc(ahead, func(w *Testimony) bool {
		forked := s.forked(w.Identity) || s.forkedEarlier(w.Identity)
		return !forked || (w.Tenure.ID != tenure && !slices.Contains(w.Tenure.Ended, tenure))
	})
}

// tenureFor returns the tenure that a node is to follow. There is none until the cluster has formed.
func (s *state) tenureFor() Tenure {
	if len(s.table) == 0 {
		return Tenure{}
	}
	return s.Tenure
}

// untold fails while nodes have yet to learn control's new addresses. If its other machines were replaced now, they would lose it.
func (t *term) untold() error {
	if t.Runtime.Uptime() >= t.tellUntil {
		return nil
	}
	s := t.state.Load()
	t.mu.Lock()
	defer t.mu.Unlock()
	ids := slices.DeleteFunc(slices.Clone(s.ids), func(id quorum.NodeID) bool {
		hb := t.presence(id).beat
		return s.nodes[id].Node.Forgotten || s.drained(id) || (hb != nil && slices.Equal(hb.Tenure.Addrs, s.Tenure.Addrs))
	})
	if len(ids) == 0 {
		return nil
	}
	return fmt.Errorf("control has yet to tell its new addresses to %s", nameNodes(ids))
}

// Moves returns a count that rises whenever the control of a copy of a KV takes other addresses, or 0 if the copy is damaged.
func Moves(entries []Entry) uint64 {
	s, err := decodeState(entries)
	if err != nil {
		return 0
	}
	return s.Tenure.Rank / moveGap
}

// succeed has a rebuilt control follow every tenure that its witnesses name.
func (d *draft) succeed(witnesses []*Testimony) {
	d.Inherited = d.Epoch
	if len(d.table) > 0 {
		return // their calls have been contested
	}
	// The latest comes last, so that no earlier one's list pushes it out of Ended.
	slices.SortStableFunc(witnesses, func(a, b *Testimony) int { return cmp.Compare(a.Tenure.Rank, b.Tenure.Rank) })
	for _, w := range witnesses {
		d.Tenure = d.Tenure.after(w.Tenure, moveGap)
	}
}
