// Package etcd is control's KV, kept by an etcd member embedded in each control process.
//
// Raft assumes that a disk never goes back in time, so a member is never
// restarted on its own disk. A process that starts, or whose member has lost its
// quorum while others wait, does one of two things:
//   - If the others have a quorum without it, it joins them as an empty learner.
//   - Otherwise it waits until enough processes are waiting to outvote one old disk.
//     The one with the most advanced disk then founds a new etcd cluster, the rest
//     join that, and it copies its entries in once enough of them have.
//
// A process keeps its previous disk until the new member holds the entries.
// The embedded etcd has no client port.
//
// Intervals are taken with Abs: one that began past the year 2157 follows the wall clock, which may be set back.
package etcd

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control"
	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/peer/creds"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// busyPoll is how often a process looks again while it is not a full member, and idlePoll while it is.
	busyPoll = 20 * time.Millisecond
	idlePoll = 100 * time.Millisecond
	// askTimeout bounds asking the other processes where they stand.
	askTimeout = 500 * time.Millisecond
	// changeTimeout bounds a change of etcd's members, and a learner's time to catch up.
	changeTimeout = 5 * time.Second
	// A member without a quorum gives up after shortStall if another process is
	// waiting for it to, and otherwise after longStall. That is long, because
	// a starved machine recovers by itself, and starting afresh is more work for it.
	shortStall = 3 * time.Second
	longStall  = 3 * time.Minute
	// reconnectedStall takes the place of longStall from the moment that a cut ends.
	reconnectedStall = 5 * time.Second
	// joinTimeout is how long a new member has to become whole.
	joinTimeout = 20 * time.Second
	// remindEvery is how often a process logs what it is waiting for.
	remindEvery = 5 * time.Second
)

// Config configures a Store.
type Config struct {
	// Dir holds the member's files.
	Dir string
	// Peers has the rpc address of each control process: one, three or five. Addr is this one's.
	Peers []string
	Addr  string
	// Listen and Advertise are the host:port of this member's Raft traffic.
	Listen, Advertise string
	Credentials       *creds.Credentials
	Endpoint          *rpc.Endpoint
	Log               *slog.Logger
	// Restart replaces the process with a new one, and returns only if it cannot.
	Restart func()
}

// Store is a control.KV. It has no leader until Run has made it part of a quorum.
type Store struct {
	cfg Config
	// spare is how many processes may be missing when disks are compared: one of five, none of three.
	spare int
	// member is nil while the process waits. Only then is waiting set, to what its disk holds.
	member  atomic.Pointer[member]
	waiting atomic.Pointer[copyOnDisk]
	// identity is that of the cluster whose records the disk had when the process last waited.
	identity atomic.Uint64
	// founded is when the member, running or about to, began its cluster. It is nil if that joined one.
	founded atomic.Pointer[time.Time]
	// stopping is set while a member stops, which it cannot do on a hung disk.
	stopping atomic.Bool
	// unreached says why some processes did not answer the last canvass.
	unreached atomic.Pointer[error]
	// admitting lets one process join at a time.
	admitting  sync.Mutex
	room       *room
	lookupHost func(context.Context, string) ([]string, error)
}

// New returns a Store that answers the other control processes on cfg.Endpoint.
func New(cfg Config) (*Store, error) {
	cfg.Peers = slices.Compact(slices.Sorted(slices.Values(cfg.Peers)))
	if n := len(cfg.Peers); n != 1 && n != 3 && n != 5 {
		return nil, fmt.Errorf("a cluster has 1, 3 or 5 control processes, not %d", n)
	}
	if !slices.Contains(cfg.Peers, cfg.Addr) {
		return nil, fmt.Errorf("this process's address, %s, is not among the control addresses %v", cfg.Addr, cfg.Peers)
	}
	listen, err := cfg.Credentials.CheckListen(cfg.Listen)
	if err != nil {
		return nil, err
	}
	cfg.Listen = listen.String()
	s := &Store{cfg: cfg, room: &room{path: cfg.Dir}, spare: len(cfg.Peers) / 5, lookupHost: net.DefaultResolver.LookupHost}
	askStanding.Handle(cfg.Endpoint, func(context.Context, *wire.Empty) (*standing, error) { return new(s.standing()), nil })
	askAdmission.Handle(cfg.Endpoint, s.admit)
	return s, nil
}

// enoughDisks is how many disks must be compared, and enoughVoters how many voters a
// commit needs to be made among. Any commit is then on two of the disks compared.
func (s *Store) enoughDisks() int  { return len(s.cfg.Peers) - s.spare }
func (s *Store) enoughVoters() int { return enoughVoters(len(s.cfg.Peers)) }

func enoughVoters(processes int) int { return max(processes-1, 1) }

// Run keeps this process a member until ctx ends. It waits out a full disk, and fails only if etcd cannot run here.
func (s *Store) Run(ctx context.Context) error {
	if err := s.checkStart(ctx); err != nil {
		return err
	}
	for {
		err := s.run(ctx)
		if err == nil || !tellsOfFullDisk(err.Error()) {
			return err
		}
		s.founded.Store(nil)
		s.cfg.Log.Error("waiting for room on the disk to start etcd", "err", err)
		if !sched.Sleep(ctx, sched.Real, remindEvery) {
			return nil
		}
	}
}

func (s *Store) run(ctx context.Context) error {
	if err := barEarlierReleases(s.cfg.Dir); err != nil {
		return err
	}
	tending, endTending := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer endTending()
	tasks.Go(func() { s.room.tend(tending, func() bool { m := s.member.Load(); return m != nil && m.seeded.Load() }) })
	for ctx.Err() == nil {
		held, err := keepBest(s.cfg.Dir, s.cfg.Log)
		if err != nil {
			return err
		}
		m, err := s.enter(ctx, held)
		if err != nil {
			return err
		}
		if m == nil {
			continue
		}
		s.member.Store(m)
		why := s.attend(ctx, m)
		s.founded.Store(nil)
		s.member.Store(nil)
		s.stopping.Store(true)
		m.stop()
		s.stopping.Store(false)
		if ctx.Err() == nil {
			s.cfg.Log.Warn("leaving etcd, to join again", "why", why)
		}
	}
	return nil
}

// attend does a member's duties, and returns the reason why it should stop.
func (s *Store) attend(ctx context.Context, m *member) string {
	unwell, kept := stall{began: time.Now()}, true
	for poll := busyPoll; sched.Sleep(ctx, sched.Real, poll); {
		if m.stopped() {
			return "the member was removed"
		}
		learning := m.advance(ctx, s.enoughVoters())
		if poll = idlePoll; learning || !m.whole() {
			poll = busyPoll
		}
		switch stalled := time.Since(unwell.began).Abs(); {
		case m.outdone.Load():
			return "a more advanced disk has turned up"
		case m.damaged.Load():
			return "its copy of the records is damaged"
		case m.whole():
			unwell = stall{began: time.Now()}
			// A copy came from the leader's database, which has no checksums of its own.
			if kept && s.intact(ctx) {
				kept = false
				s.cfg.Log.Info("this process is a voting member of etcd")
				dropKept(s.cfg.Dir, s.cfg.Log)
			}
		case kept && stalled > joinTimeout:
			return "joining took too long"
		case stalled > shortStall:
			// A member that is only cut off stays, so that it can carry on without a comparison of disks.
			if all := s.canvass(ctx); shouldYield(all, m.cluster(), s.enoughDisks(), unwell.isLong(time.Now(), all)) {
				return "there is no quorum"
			}
			poll = askTimeout
		}
	}
	return "stopping"
}

func (s *Store) intact(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	_, err := s.Load(ctx)
	return err == nil
}

// Leader implements control.KV.
func (s *Store) Leader() string {
	if m := s.member.Load(); m != nil && m.seeded.Load() && m.voters() >= s.enoughVoters() {
		return m.leader()
	}
	return ""
}

// Leading reports whether this process leads a quorum. Unlike Leader, it takes none of etcd's locks.
func (s *Store) Leading() bool {
	m := s.member.Load()
	return m != nil && m.leads() && m.confirmedWithin(confirmedFor)
}

// Founding implements control.KV.
func (s *Store) Founding() uint64 {
	if m := s.member.Load(); m != nil {
		return m.cluster()
	}
	return 0
}

// Ready returns why this process is not a voting member of a quorum, or nil.
func (s *Store) Ready() error {
	switch m := s.member.Load(); {
	case m == nil:
		return errors.New("it is waiting for the other control processes")
	case !m.whole():
		return errors.New("it is joining the other control processes, cannot reach most of them, or waits for its disk")
	case m.voters() < s.enoughVoters():
		return errors.New("too few control processes have joined")
	}
	return nil
}

// Load implements control.KV.
func (s *Store) Load(ctx context.Context) ([]control.Entry, error) {
	m := s.member.Load()
	if m == nil {
		return nil, wire.ErrNoLeader
	}
	entries, err := m.load(ctx)
	if err != nil {
		return nil, err
	}
	return entries, m.check(entries)
}

// Commit implements control.KV.
func (s *Store) Commit(ctx context.Context, guard control.Entry, entries []control.Entry) error {
	m := s.member.Load()
	if m == nil || !m.seeded.Load() {
		return wire.ErrNoLeader
	}
	if err := m.commit(ctx, guard, entries); err != nil {
		return err
	}
	if m.voters() < s.enoughVoters() {
		return fmt.Errorf("committed among only %d voters", m.voters())
	}
	return nil
}
