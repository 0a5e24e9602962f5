package etcd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control"
	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// The calls between control processes.
var (
	askStanding  = rpc.NewMethod[wire.Empty, standing]("etcd.standing")
	askAdmission = rpc.NewMethod[applicant, admission]("etcd.admit")
)

// phase is how far a control process is from being a member.
type phase uint8

const (
	unreachable phase = iota
	// waiting: it runs no member, and its disk stays as it is.
	waiting
	// stalled: its member is starting, learning, or without a quorum.
	stalled
	// founding: it is starting a new etcd cluster.
	founding
	// following: its member is part of a quorum.
	following
	// leading: its member leads a quorum, and admits others.
	leading
)

type standing struct {
	// Addr is the address of the process that gives it.
	Addr  string `cbor:",omitempty"`
	Phase phase
	// Serial is how advanced a waiting process's disk is.
	Serial uint64
	// Cluster is the id of the etcd cluster that it leads.
	Cluster uint64
	// Identity is that of the records that it has, if it knows it.
	Identity quorum.ClusterID
	// Lapsed says that its member has dropped out of a quorum, or is stopping, and may still answer etcd's questions.
	Lapsed bool
	// upgraded says that it has answered in a later version than this build supports.
	upgraded bool
}

type applicant struct {
	Addr, URL string
	// Serial and Moves are those of its disk.
	Serial, Moves uint64
	// Lapsed names members to remove. A learner asks any member who the others are, and one that is stuck would say wrongly.
	Lapsed []string
}

type admission struct {
	// Members lists etcd's members, the applicant included, as address=URL.
	Members []string
	// Index is how much of etcd's log the leader had applied once it had added the applicant.
	Index uint64
}

func count(all []standing, phases ...phase) int {
	return len(slices.DeleteFunc(slices.Clone(all), func(s standing) bool { return !slices.Contains(phases, s.Phase) }))
}

// founder returns which process should found a new etcd cluster, or -1 if none should yet.
func founder(all []standing, enough int) int {
	if count(all, founding, following, leading) > 0 || count(all, waiting) < enough {
		return -1
	}
	best := -1
	for i, s := range all {
		if s.Phase == waiting && (best < 0 || s.Serial > all[best].Serial) {
			best = i
		}
	}
	return best
}

// shouldYield reports whether a stalled member of the given cluster should stop and wait, because that leads to a quorum.
func shouldYield(all []standing, cluster uint64, enough int, stalledLong bool) bool {
	if slices.ContainsFunc(all, func(s standing) bool { return s.Phase == leading && s.Cluster != cluster }) {
		return true // the others have started afresh without it
	}
	if count(all, following, leading) > 0 {
		return stalledLong // it may have been removed without hearing of it
	}
	return count(all, waiting, stalled) >= enough && (stalledLong || count(all, waiting) > 0)
}

func (s *Store) standing() standing {
	own := s.progress()
	own.Addr = s.cfg.Addr
	m := s.member.Load()
	own.Lapsed = s.stopping.Load() || m != nil && m.confirmed.Load() != nil && !m.confirmedWithin(confirmedFor)
	own.Identity = cmp.Or(s.cfg.Endpoint.Cluster(), quorum.ClusterID(s.identity.Load()))
	return own
}

func (s *Store) progress() standing {
	if held := s.waiting.Load(); held != nil {
		return standing{Phase: waiting, Serial: held.serial}
	}
	m, founded := s.member.Load(), s.founded.Load()
	switch {
	case m != nil && m.leads() && (m.whole() || m.seed.Load() != nil && m.confirmedWithin(confirmedFor)):
		return standing{Phase: leading, Cluster: m.cluster()}
	case m != nil && m.whole():
		return standing{Phase: following}
	case founded != nil && time.Since(*founded).Abs() < joinTimeout && (m == nil || m.voters() <= 1):
		return standing{Phase: founding}
	}
	return standing{Phase: stalled}
}

// canvass returns where each of the peers stands.
func (s *Store) canvass(ctx context.Context) []standing {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	all := make([]standing, len(s.cfg.Peers))
	err := sched.Each(sched.Real, len(all), len(all), func(i int) error {
		if s.cfg.Peers[i] == s.cfg.Addr {
			all[i] = s.standing()
			return nil
		}
		reply, err := askStanding.Call(ctx, s.cfg.Endpoint, s.cfg.Peers[i], &wire.Empty{})
		if err == nil && reply.Addr != s.cfg.Peers[i] {
			return s.cfg.Endpoint.Misled(s.cfg.Peers[i], reply.Addr)
		} else if err == nil {
			all[i] = *reply
		}
		all[i].upgraded = errors.Is(err, rpc.ErrOutgrown)
		return err
	})
	s.unreached.Store(&err)
	return all
}

// enter waits until this process can join a cluster or found one, and starts its
// member. It returns nil if it should be called again.
func (s *Store) enter(ctx context.Context, held *copyOnDisk) (*member, error) {
	s.identity.Store(uint64(held.identity))
	s.waiting.Store(held)
	s.founded.Store(nil)
	defer s.waiting.Store(nil)
	began, reminded := time.Now(), time.Now()
	for ctx.Err() == nil {
		all := s.canvass(ctx)
		if err := excludeStrangers(all, held.identity); err != nil {
			return nil, err
		}
		if others := len(all) - 1; others > 0 && len(slices.DeleteFunc(slices.Clone(all), func(o standing) bool { return !o.upgraded })) == others {
			return nil, fmt.Errorf("this release cannot join the other control processes; start the release that they run: %w", *s.unreached.Load())
		}
		leader, first := slices.IndexFunc(all, func(s standing) bool { return s.Phase == leading }), founder(all, s.enoughDisks())
		founds := first >= 0 && s.cfg.Peers[first] == s.cfg.Addr
		var cramped error
		if leader >= 0 || founds {
			cramped = s.room.clear()
		}
		if cramped == nil && leader >= 0 {
			s.markNameless(ctx, all)
			if admitted := s.apply(ctx, s.cfg.Peers[leader], held, s.lapsed(all)); admitted != nil {
				s.waiting.Store(nil)
				return s.join(ctx, admitted)
			}
		} else if cramped == nil && founds {
			s.founded.Store(new(time.Now()))
			s.waiting.Store(nil)
			s.cfg.Log.Info("starting etcd from this disk, the most advanced", "serial", held.serial)
			return found(s.cfg, held)
		}
		if due := time.Since(reminded).Abs() >= remindEvery; due && cramped != nil {
			reminded = time.Now()
			s.cfg.Log.Error("waiting for room on the disk to start etcd", "bytes", s.room.startBytes(), "err", cramped)
		} else if due {
			reminded = time.Now()
			s.cfg.Log.Warn("waiting for a quorum to join, or for enough control processes to compare disks",
				"waiting", count(all, waiting), "needed", s.enoughDisks(), "unreachable", *s.unreached.Load())
		}
		sched.Sleep(ctx, sched.Real, min(busyPoll+time.Since(began).Abs()/20, askTimeout))
	}
	return nil, nil
}

// markNameless has the processes that are gone, and whose names no longer resolve, count as lapsed. etcd would wait 30 s for such a name.
func (s *Store) markNameless(ctx context.Context, all []standing) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	_ = sched.Each(sched.Real, len(all), len(all), func(i int) error {
		if host, _, err := net.SplitHostPort(s.cfg.Peers[i]); err == nil && all[i].Phase == unreachable {
			_, err = s.lookupHost(ctx, host)
			all[i].Lapsed = err != nil
		}
		return nil
	})
}

// lapsed returns the addresses of the lapsed members, if a quorum can spare them beside this process.
func (s *Store) lapsed(all []standing) (addrs []string) {
	for i, o := range all {
		if o.Lapsed {
			addrs = append(addrs, s.cfg.Peers[i])
		}
	}
	if len(addrs) > s.spare {
		return nil
	}
	return addrs
}

func (s *Store) apply(ctx context.Context, leader string, held *copyOnDisk, lapsed []string) *admission {
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	self := &applicant{s.cfg.Addr, s.cfg.raftURL(s.cfg.Advertise).String(), held.serial, held.moves, lapsed}
	admitted, err := askAdmission.Call(ctx, s.cfg.Endpoint, leader, self)
	if err != nil {
		s.cfg.Log.Debug("not admitted yet", "err", err)
	}
	return admitted
}

// join starts an empty learner. etcd checks the member list with a peer, which may not have heard of it yet.
func (s *Store) join(ctx context.Context, admitted *admission) (*member, error) {
	const tries = 5
	var err error
	for range tries {
		var m *member
		if m, err = startLearner(s.cfg, admitted); err == nil || errors.Is(err, errCannotListen) {
			return m, err
		}
		sched.Sleep(ctx, sched.Real, busyPoll)
	}
	s.cfg.Log.Warn("could not join etcd", "err", err)
	return nil, nil
}

// admit replaces the applicant's old member with a new learner.
func (s *Store) admit(ctx context.Context, a *applicant) (*admission, error) {
	m := s.member.Load()
	switch {
	case !slices.Contains(s.cfg.Peers, a.Addr):
		return nil, fmt.Errorf("%s is not among the control addresses %v", a.Addr, s.cfg.Peers)
	case m == nil || s.standing().Phase != leading:
		return nil, wire.ErrNoLeader
	case !s.admitting.TryLock():
		return nil, errJoining
	}
	defer s.admitting.Unlock()
	entries, err := s.Load(ctx)
	if err != nil { // the applicant would copy any damage
		return nil, err
	}
	if serial, _ := control.Serial(entries); m.seeded.Load() && a.Serial > serial && a.Moves > control.Moves(entries) {
		m.outdone.Store(true) // joining would overwrite that disk
		return nil, errors.New("the applicant's disk is from the control that replaced this one")
	}
	if err := m.checkCopy(); err != nil {
		s.cfg.Log.Error("not sending a damaged copy of control's data", "err", err)
		return nil, err
	}
	if seed := m.seed.Load(); seed != nil && a.Serial > seed.serial {
		m.outdone.Store(true)
		return nil, errors.New("the applicant's disk is ahead of the founder's")
	}
	return m.admit(ctx, a, s.cfg.Peers)
}

// Disks are compared by their serials, which mean nothing between two clusters. Another cluster's
// disk would replace these records if it were ahead, and would be overwritten if it were not.

// excludeStrangers makes the processes whose records are another cluster's count as unreachable. It fails if
// the stranger is this process, whose disk has the identity own: a quorum, or more of the disks, have another.
func excludeStrangers(all []standing, own quorum.ClusterID) error {
	disks := map[quorum.ClusterID]int{}
	for _, s := range all {
		disks[s.Identity]++
	}
	for i, s := range all {
		if s.Identity.Differs(own) && (s.Phase == leading || disks[s.Identity] > disks[own]) {
			return fmt.Errorf("--dir has the records of the cluster with the identity %v, and the other control processes those of %v; "+
				"correct --dir, or start on an empty one", own, s.Identity)
		}
		if s.Identity.Differs(own) {
			all[i] = standing{Phase: unreachable}
		}
	}
	return nil
}
