package control

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// An id has one holder. A start that would take it from another disk is refused while control or a peer
// hears that holder. Silence may also be a partition, so a start that gets in is fenced still (rule 8).

// searchTimeout is how long control waits for its own answer, and for the peers'.
const searchTimeout = wire.HelloTimeout + wire.HelloTimeout/2

// errMayBeHeld refuses a start for now. It tries again, until the holder answers or has been quiet for long enough.
var errMayBeHeld = errors.New("the id may still be in use")

// challenges reports whether a start comes with another disk than the node's current one.
func (n *nodeEntry) challenges(reg *wire.Registration) bool {
	return n != nil && !n.Node.Forgotten && reg.NewDisk != n.Disk && !slices.Contains(n.Nonces, reg.Nonce)
}

// mayBeClone reports whether a start with the node's disk id may have left the one before it running: that did not stop
// cleanly and had another address, or it had the same and control still hears it.
func (t *term) mayBeClone(entry *nodeEntry, reg *wire.Registration) bool {
	if entry == nil || slices.Contains(entry.Nonces, reg.Nonce) {
		return false
	}
	if entry.Node.Addr != reg.Node.Addr {
		return entry.Stop == nil && !entry.Node.Forgotten && entry.Node.Addr != ""
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.presence(reg.Node.ID).live(t.Runtime.Uptime())
}

// seekHolder fails if the node's current disk is in use by a process that control or a peer can reach.
// It returns at the first answer, so a replacement at the same address, which answers itself, does not wait.
func (t *term) seekHolder(ctx context.Context, s *state, reg *wire.Registration) error {
	entry := s.nodes[reg.Node.ID]
	if !entry.challenges(reg) && !t.mayBeClone(entry, reg) {
		return nil
	}
	ctx, cancel := t.Runtime.WithTimeout(ctx, searchTimeout)
	defer cancel()
	peers := s.peersOf(entry.Node)
	var first atomic.Pointer[wire.Occupant]
	_ = sched.Each(t.Runtime, len(peers)+1, len(peers)+1, func(i int) (err error) { // silence is an answer
		var occupant *wire.Occupant
		if i == len(peers) {
			occupant, err = wire.Hello.Call(ctx, t.Endpoint, rpc.Address(entry.Node), &wire.Empty{})
		} else {
			occupant, err = wire.Inquire.Call(ctx, t.Endpoint, rpc.Address(peers[i]), &entry.Node)
		}
		if err == nil && first.CompareAndSwap(nil, occupant) {
			cancel()
		}
		return err
	})
	switch o := first.Load(); {
	case o == nil:
	case o.Disk == reg.NewDisk && o.Active && !entry.challenges(reg): // a start that registers is not active
		return fmt.Errorf("%w: node %s is running at %s, on the disk of which this one is a copy; stop that one first",
			wire.ErrRefused, reg.Node.ID, entry.Node.Addr)
	case o.Disk != reg.NewDisk && (o.Active || o.Disk == entry.Disk):
		return fmt.Errorf("%w: node %s is running at %s, on another disk; give this node an id of its own, or stop that one first",
			wire.ErrRefused, reg.Node.ID, entry.Node.Addr)
	}
	return nil
}

// peersOf returns a node's witnesses, and the others that share a shard with it.
func (s *state) peersOf(n quorum.Node) []quorum.Node {
	peers := quorum.Witnesses(n, s.roster())
	for _, r := range s.involving[n.ID] {
		for _, id := range r.Holders() {
			if peer := s.nodes[id].Node; id != n.ID && !slices.Contains(peers, peer) {
				peers = append(peers, peer)
			}
		}
	}
	return peers
}

// checkQuiet fails while a holder at another address may be running, or restarting.
// sought is the state in which seekHolder did not find it. The caller holds t.mu.
func (t *term) checkQuiet(d *draft, sought *state, reg *wire.Registration) error {
	id := reg.Node.ID
	entry, now := d.nodes[id], t.Runtime.Uptime()
	if entry == nil || entry.Node.Forgotten || slices.Contains(entry.Nonces, reg.Nonce) {
		return nil
	}
	p, challenges := t.presence(id), entry.challenges(reg)
	switch before := sought.nodes[id]; {
	case challenges && (before == nil || before.Start != entry.Start):
		return fmt.Errorf("%w: another start of %s has just registered", errMayBeHeld, id)
	case reg.Node.Addr == entry.Node.Addr:
		return nil // an address has one user at a time
	case p.live(now):
		return fmt.Errorf("%w: control hears %s at %s", errMayBeHeld, id, entry.Node.Addr)
	case challenges && reg.Disk != 0 && entry.Disk != 0 && now-p.called < t.Policy.StandInAfter:
		// Or a displaced disk that keeps trying would get in whenever its successor restarts.
		return fmt.Errorf("%w: this disk was replaced by the one at %s, which has been quiet for less than %v",
			errMayBeHeld, entry.Node.Addr, t.Policy.StandInAfter)
	}
	return nil
}

// asEmpty returns reg as that of an empty disk, if the disk has nothing but an id that a control without records gave it.
func (n *nodeEntry) asEmpty(reg *wire.Registration) *wire.Registration {
	if !reg.Blank || reg.Disk == n.Disk {
		return reg
	}
	empty := *reg
	empty.Disk = 0
	return &empty
}

// checkReuse lets a forgotten id be used again, but only by an empty disk: what the old one knows has been written off.
func (n *nodeEntry) checkReuse(reg *wire.Registration) error {
	switch {
	case reg.Disk != 0 || reg.Formed || slices.Contains(n.Nonces, reg.Nonce):
		return fmt.Errorf("%w: node %s has been forgotten; its id can be used again only on an empty disk", wire.ErrRefused, reg.Node.ID)
	case !reg.Insists:
		return wire.ErrOvertaken // it may be a dead start's, delayed
	}
	return nil
}

// revive makes a forgotten node one that has lost its disk and its seal. The operator has said that its machine is off.
func (d *draft) revive(id quorum.NodeID) {
	entry := d.editNode(id)
	entry.Node.Forgotten, entry.Node.Epoch = false, d.nextEpoch()
	entry.Node.Reuses++
	d.publishOrders()
	entry.Draining, entry.Drained, entry.Stop = false, d.Ordered, &cleanStop{}
	entry.Clock = 0 // the new machine's need not be later
	entry.Start++   // so that no seal is from the start just before
	for _, r := range d.involving[id] {
		if r.Member(id) != nil {
			d.editForStart(r, func(r *quorum.Record) { r.Member(id).Forgotten = false })
		}
	}
}

// An empty control gives any start the id that it asks for. The rebuild takes it back if the holder is heard.

// account returns the latest that the witnesses know of a node.
func (ts testimonies) account(id quorum.NodeID) (latest quorum.Node) {
	for _, t := range ts.witnesses() {
		for _, n := range t.Nodes {
			if n.ID == id && (latest.ID == "" || outdates(n, latest)) {
				latest = n
			}
		}
	}
	return latest
}

// keepHolders changes the verdict on each node that is running where the witnesses know it,
// and whose id another start has registered with the empty control.
func (ts testimonies) keepHolders(s *state, v *verdict) {
	if len(s.table) > 0 {
		return
	}
	for _, id := range s.ids {
		if t := ts[id]; t == nil || !t.RunsAsMember() || s.nodes[id].Node.Forgotten {
			continue
		}
		if n := ts.account(id); ts.of(n) != nil {
			v.nodes[id], v.held = n, append(v.held, id)
		}
	}
}

// awaitsHolder reports whether an empty disk has testified for a node that the witnesses know at another address.
func (ts testimonies) awaitsHolder() bool {
	return slices.ContainsFunc(ts.witnesses(), func(t *wire.Testimony) bool {
		return !t.Formed && t.Start > 0 && ts.placesElsewhere(quorum.Node{ID: t.Node, Addr: t.Addr})
	})
}
