package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Control machines that were replaced while they were out of reach may still be a quorum. They share no KV
// with their successors, so the nodes decide: a node never returns to an earlier tenure, and tells it of the later.

const (
	// moveGap is what new addresses add to a tenure's rank and to the serial. The old machines do not catch up by restarting.
	moveGap = 1 << 24
	// tellPatience is how long control waits for a silent node to learn its new addresses. That one can ask its peers later.
	tellPatience = 10 * time.Second
)

var errDiskOfSuccessor = errors.New("this disk has followed control processes that took the place of these; " +
	"stop these, or if those are gone for good or were a copy of the cluster, restart all of these at once")

// beginTenure notes at a takeover that the KV was founded anew, or has other addresses. It fails if that has been replaced.
func (d *draft) beginTenure(id uint64, addrs []string) error {
	last, next := d.Tenure, wire.Tenure{ID: id, Addrs: slices.Sorted(slices.Values(addrs)), Era: id, Past: d.Tenure.Past}
	if last.Era != id && last.Era != wire.ProvisionalEra {
		next.Past = append([]wire.PastEra{{Era: last.Era, Until: d.Epoch}}, last.Past[:min(len(last.Past), wire.KeptEnded-1)]...)
	}
	if !slices.Equal(next.Addrs, last.Addrs) {
		d.Tenure, d.Serial, d.MovedBy = next.After(last, moveGap), d.Serial+moveGap, id
		d.Unfollowed = len(d.table) > 0
	} else if id != last.ID {
		d.Tenure = next.After(last, 1)
	}
	if id != last.ID {
		d.Inherited = d.Epoch
	}
	if s := d.Successor; s != nil && (d.movedTo(*s) || d.Tenure.EndedBy(*s)) {
		return d.errReplaced()
	}
	d.Successor = nil
	return nil
}

// movedTo reports whether o has taken control from the state's tenure to other addresses. It has not if an operator has just given
// this one its addresses, most of which were o's: control was then restored from a backup, and o's other machines are no quorum.
func (s *state) movedTo(o wire.Tenure) bool {
	shared := slices.DeleteFunc(slices.Clone(o.Addrs), func(addr string) bool { return !slices.Contains(s.Tenure.Addrs, addr) })
	restored := (s.MovedBy == s.Tenure.ID || s.Unfollowed) && !o.Knows(s.MovedBy) && 2*len(shared) > len(o.Addrs)
	return s.Tenure.MovedTo(o) && !restored
}

// rivalled reports whether a node would refuse this tenure's answers. A control without records has none to give.
func (s *state) rivalled(id wire.Identity) bool {
	return len(s.table) > 0 && id.Tenure.ID != s.Tenure.ID && id.Tenure.Rank >= s.Tenure.Rank && id.Tenure.Rank > 0
}

// contest settles which of two tenures goes on. This one does if it only began from old copies of control's disks.
func (t *term) contest(ctx context.Context, id wire.Identity) error {
	first := func(s *state) bool { return s.Unfollowed && id.Tenure.ID == s.Tenure.ID }
	if s := t.state.Load(); !s.rivalled(id) && !first(s) {
		return nil
	}
	s, err := t.transact(ctx, func(d *draft) error {
		switch {
		case first(&d.state):
			d.Unfollowed = false
		case !d.rivalled(id):
		case d.movedTo(id.Tenure), id.Start > 0 && d.Tenure.EndedBy(id.Tenure):
			d.Successor = &id.Tenure
		case d.Tenure.EndedBy(id.Tenure):
			// A disk may be from a copy of the cluster, so its word ends neither this tenure nor its successor.
			return errDiskOfSuccessor
		default:
			d.Tenure = d.Tenure.After(id.Tenure, 1)
		}
		return nil
	})
	if err == nil && s.Successor != nil {
		return s.errReplaced()
	}
	return err
}

func (t *term) announce(ctx context.Context, id *wire.Identity) (*wire.Empty, error) {
	return &wire.Empty{}, t.contest(ctx, *id)
}

// No node follows a tenure while it is being rebuilt, so none announces it, and those that the old machines still answer never testify.

// withReplaced adds to addrs those of the controls that running witnesses follow, and from which the state's has moved.
// A disk is not enough: it may be part of a copy of the cluster, whose original must go on.
func (ts testimonies) withReplaced(addrs []string, s *state) []string {
	for _, t := range ts {
		if own := s.tenureFor(); t.Start > 0 && t.Tenure.MovedTo(own) && t.Tenure.EndedBy(own) {
			addrs = append(addrs, t.Tenure.Addrs...)
		}
	}
	slices.Sort(addrs)
	return slices.DeleteFunc(slices.Compact(addrs), func(addr string) bool { return slices.Contains(s.Tenure.Addrs, addr) })
}

// announceTo tells the control processes at addrs of a tenure.
func (t *term) announceTo(ctx context.Context, addrs []string, tenure wire.Tenure) {
	if len(addrs) == 0 {
		return
	}
	ctx, cancel := t.Runtime.WithTimeout(ctx, wire.AskTimeout)
	defer cancel()
	_ = sched.Each(t.Runtime, len(addrs), len(addrs), func(i int) error {
		_, _ = wire.Announce.Call(ctx, t.Endpoint, addrs[i], &wire.Identity{Tenure: tenure}) // they are usually off
		return nil
	})
}

// forked reports whether another tenure has told a running node of changes that this one did not inherit.
// A start that a rival rebuild seated is superseded instead (rule 8).
func (s *state) forked(id wire.Identity) bool {
	return id.Start > 0 && id.Tenure.ID != 0 && id.Tenure.ID != s.Tenure.ID && id.Told > s.Inherited &&
		!quorum.Rivals(id.Generation, s.Generation)
}

// forkedEarlier is forked for a rival of one of the tenures that led to this one. A restart of control must not hide that fork.
func (s *state) forkedEarlier(id wire.Identity) bool {
	parting := s.Tenure.Parting(id.Tenure)
	own := slices.ContainsFunc(s.Tenure.Past, func(p wire.PastEra) bool { return p.Era == id.Tenure.Era })
	return id.Start > 0 && !own && parting > 0 && id.Told > parting && !quorum.Rivals(id.Generation, s.Generation)
}

// forkedSince reports whether all that the witnesses know better was told to them by the given tenure, or by one after it.
func (s *state) forkedSince(tenure uint64, ahead []*wire.Testimony) bool {
	// Those that follow this one have it from their peers.
	ahead = slices.DeleteFunc(slices.Clone(ahead), func(w *wire.Testimony) bool { return w.Start > 0 && w.Tenure.ID == s.Tenure.ID })
	return len(ahead) > 0 && !slices.ContainsFunc(ahead, func(w *wire.Testimony) bool {
		forked := s.forked(w.Identity) || s.forkedEarlier(w.Identity)
		return !forked || (w.Tenure.ID != tenure && !slices.Contains(w.Tenure.Ended, tenure))
	})
}

// tenureFor returns the tenure that a node is to follow. There is none until the cluster has formed.
func (s *state) tenureFor() wire.Tenure {
	if len(s.table) == 0 {
		return wire.Tenure{}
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
	return fmt.Errorf("control has yet to tell its new addresses to %s", wire.NameNodes(ids))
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
func (d *draft) succeed(witnesses []*wire.Testimony) {
	d.Inherited = d.Epoch
	if len(d.table) > 0 {
		return // their calls have been contested
	}
	// The latest comes last, so that no earlier one's list pushes it out of Ended.
	slices.SortStableFunc(witnesses, func(a, b *wire.Testimony) int { return cmp.Compare(a.Tenure.Rank, b.Tenure.Rank) })
	for _, w := range witnesses {
		d.Tenure = d.Tenure.After(w.Tenure, moveGap)
	}
}
