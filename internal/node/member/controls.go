package member

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// announceEvery is how often a node tells control's former addresses which tenure it follows.
	announceEvery = 5 * time.Second
	// rivalFor is the time within which a peer that follows another tenure shows its records again.
	rivalFor = time.Minute
	// keptFormer is how many of those it remembers, beside the ones that it was given.
	keptFormer = 10
)

var errEarlierTenure = errors.New("the answer is from control processes that have been replaced")

// controlAddrs says where control is. Control's machines may all be replaced while a node
// runs, so the node learns of new ones from its heartbeats, and keeps them for its next start.
type controlAddrs struct {
	// Given is what the operator gave this start, and Learned the other addresses that control last named.
	Given, Learned []string
	// Former has those that it had learned before, the latest first.
	Former []string `cbor:",omitempty"`
}

func (c *controlAddrs) all() []string { return slices.Concat(c.Given, c.Learned) }

// ControlAddrs returns the addresses of the control processes: those that control names itself, once the node has heard from it.
func (s *Session) ControlAddrs() []string {
	if addrs := s.tenure.Load().Addrs; len(addrs) > 0 {
		return addrs
	}
	return s.Controls
}

// without returns the addresses that are not among the others.
func without(addrs, others []string) []string {
	return slices.DeleteFunc(slices.Clone(addrs), func(addr string) bool { return slices.Contains(others, addr) })
}

// recallControls takes up the addresses and the tenure that an earlier start learned, unless the operator has since given
// one that the disk never knew. Then the disk may have been moved to another cluster, and must not find its way back to the old one.
func (s *Session) recallControls(stored *controlAddrs) {
	if s.recalled = stored != nil && len(without(s.Controls, slices.Concat(stored.all(), stored.Former))) == 0; s.recalled {
		known := *stored
		if !slices.Equal(known.Given, s.Controls) {
			known.Given, known.Learned = s.Controls, without(s.remembered.Tenure.Addrs, s.Controls)
		}
		s.controls.Store(&known)
		s.tenure.Store(new(s.remembered.Tenure))
		s.eraStored.Store(s.remembered.Tenure.Era)
	}
}

// learnControls notes the addresses that control has named as its own.
func (s *Session) learnControls(named []string) {
	learned, old := without(named, s.Controls), s.controls.Load()
	if slices.Equal(learned, old.Learned) {
		return
	}
	s.Log.Info("control's addresses differ from --control, and all will be tried", "others", learned)
	former := without(slices.Concat(old.Learned, old.Former), learned)
	s.controls.Store(&controlAddrs{Given: s.Controls, Learned: learned, Former: former[:min(len(former), keptFormer)]})
	s.View.revision.Add(1)
	s.View.changed.Notify()
}

// follow takes up the tenure of one of control's replies, or fails if the node has left that for a later one.
func (s *Session) follow(told wire.Tenure) error {
	for {
		switch own := s.tenure.Load(); {
		case told.Rank == 0, told.ID == own.ID && told.Rank <= own.Rank:
			return nil
		case !told.Outranks(*own):
			return errEarlierTenure
		case s.tenure.CompareAndSwap(own, &told):
			s.learnControls(told.Addrs)
			s.View.revision.Add(1)
			s.View.changed.Notify()
			return nil
		}
	}
}

// A node may have been away for all the time in which any address that it knows was control's. It then asks its peers.

// tellTenure asks a node which tenure it follows.
var tellTenure = rpc.NewMethod[wire.Empty, wire.Tenure]("member.tenure")

func (s *Session) serveTenure(context.Context, *wire.Empty) (*wire.Tenure, error) {
	return s.tenure.Load(), nil
}

// askWhereControlIs notes a peer's tenure, if it is the latest so far. The node follows it only once that control has answered.
func (s *Session) askWhereControlIs(ctx context.Context, addr string) {
	told, err := tellTenure.Call(ctx, s.View.endpoint, addr, &wire.Empty{})
	for old := s.rumoured.Load(); err == nil && told.Outranks(*old) && !s.rumoured.CompareAndSwap(old, told); {
		old = s.rumoured.Load()
	}
}

// controlsToTry returns every address at which control may be.
func (s *Session) controlsToTry() []string {
	addrs := s.controls.Load().all()
	if rumoured := s.rumoured.Load(); rumoured.Outranks(*s.tenure.Load()) {
		addrs = append(addrs, without(rumoured.Addrs, addrs)...)
	}
	return addrs
}

// followLocked takes up the era of a reply's tenure, and reports whether the view follows that tenure.
func (v *View) followLocked(told wire.Tenure) bool {
	if v.tenure.Outranks(told) {
		return false // its reply was overtaken
	}
	if told.Era != v.tenure.Era {
		v.revision.Add(1)
		v.changed.Notify()
	}
	v.tenure, v.admitted = told, cmp.Or(v.admitted, told.ID)
	return true
}

// overhearTenure lets a node that control cannot reach take the records of a later tenure from its peers.
func (v *View) overhearTenure(heard wire.Tenure) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.tenure.Rank > 0 && heard.Era != v.tenure.Era {
		v.followLocked(heard.SeenFrom(v.tenure))
	}
}

func (v *View) followedEra() uint64 {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return v.tenure.Era
}

// formerControls returns the addresses at which control has been, and no longer is.
func (s *Session) formerControls() []string {
	known, current := s.controls.Load(), s.tenure.Load().Addrs
	if len(current) == 0 {
		return nil
	}
	return without(slices.Concat(known.Given, known.Former), current)
}

// announce tells control's old machines that they have been replaced, since they may come back at any time.
func (s *Session) announce(ctx context.Context) {
	for s.View.changed.Until(ctx, s.rt, func() bool { return len(s.formerControls()) > 0 }) == nil && ctx.Err() == nil {
		addrs := s.formerControls()
		calling, cancel := s.rt.WithTimeout(ctx, callTimeout)
		_ = sched.Each(s.rt, len(addrs), len(addrs), func(i int) error {
			_, _ = wire.Announce.Call(calling, s.View.endpoint, addrs[i], new(s.identity())) // they are usually off
			return nil
		})
		cancel()
		sched.Sleep(ctx, s.rt, sched.Jitter(s.rt, announceEvery))
	}
}

// seekRival has the node call one address of control after another, for as long as its peers follow another tenure. Two controls
// that take themselves to have the same addresses each answer their own nodes, and only a node of one can tell the other.
func (s *Session) seekRival(ctx context.Context) {
	for s.rt.Wait(ctx, s.View.rivalled, sched.Forever) && sched.Sleep(ctx, s.rt, announceEvery) {
		s.rt.Wait(ctx, s.View.rivalled, 0) // after a restart of control, a peer may only have heard of that sooner
		for s.rt.Wait(ctx, s.View.rivalled, rivalFor) && ctx.Err() == nil {
			s.preferred.Store((s.preferred.Load() + 1) % int64(len(s.controlsToTry())))
			s.View.BeatSoon()
			sched.Sleep(ctx, s.rt, announceEvery)
		}
	}
}

// Tenure returns that of control which the node follows.
func (v *View) Tenure() wire.Tenure {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return v.tenure
}

// Any control process takes any call, but one that forwards it decodes and encodes both messages again.
// All nodes are given the same addresses, so one process would do that for the whole fleet.

// directEvery is the least time between two tries to call the active controller directly. The way to it may be a bad one.
const directEvery = time.Minute

// noteForwarded takes the Active of the answer to a heartbeat.
func (s *Session) noteForwarded(active string) {
	if active != "" {
		s.active.Store(&active)
		s.forwarded.Notify()
	}
}

// goDirect has the node prefer the active controller, once that has answered at its own address.
func (s *Session) goDirect(ctx context.Context) {
	for s.rt.Wait(ctx, s.forwarded, sched.Forever) && ctx.Err() == nil {
		addr, was := *s.active.Load(), s.preferred.Load()
		if at := slices.Index(s.controlsToTry(), addr); at >= 0 {
			calling, cancel := s.rt.WithTimeout(ctx, callTimeout)
			if p, err := wire.Describe.Call(calling, s.View.endpoint, addr, &wire.Empty{}); err == nil && p.Addr == addr {
				s.preferred.CompareAndSwap(was, int64(at))
			}
			cancel()
		}
		sched.Sleep(ctx, s.rt, sched.Jitter(s.rt, directEvery))
		s.rt.Wait(ctx, s.forwarded, 0) // that is old by now
	}
}

// overviewHedge is how long a control process may be silent before the next is asked too.
const overviewHedge = time.Second

// Overview asks control for its overview. An operator waits for it, and so not for a silent process's whole time limit.
func (s *Session) Overview(ctx context.Context) (*wire.Overview, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	first, attempts := int(s.preferred.Load()), len(s.controlsToTry())/2+1 // control works only while fewer are silent
	overviews, errs := make([]*wire.Overview, attempts), make([]error, attempts)
	_ = sched.Each(s.rt, attempts, attempts, func(i int) error {
		if i == 0 || sched.Sleep(ctx, s.rt, time.Duration(i)*overviewHedge) {
			overviews[i], errs[i] = askFrom(ctx, s, first+i, wire.GetOverview, &wire.Empty{}, callTimeout)
		}
		if i == 0 || overviews[i] != nil {
			cancel()
		}
		return nil
	})
	for _, o := range overviews {
		if o != nil {
			return o, nil
		}
	}
	return nil, errs[0]
}
