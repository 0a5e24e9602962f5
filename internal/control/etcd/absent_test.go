package etcd

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"github.com/corvane-telemetry/stemma/internal/control"
	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func TestAMemberWhoseDiskHangsIsNeitherLeadingNorReady(t *testing.T) {
	m, _ := alone(t)
	defer m.stop()
	s := &Store{cfg: Config{Peers: []string{"control"}, Log: slog.New(slog.DiscardHandler)}}
	s.member.Store(m)

	ctx, cancel := context.WithCancel(t.Context())
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	tasks.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(busyPoll) {
			m.advance(ctx, 1)
		}
	})
	disk := m.server.Backend().BatchTx()
	disk.Lock() // as a write that never returns would
	thaw := sync.OnceFunc(disk.Unlock)
	defer thaw()
	tasks.Go(func() {
		_ = m.commit(ctx, control.Entry{Key: "head"}, []control.Entry{{Key: "head", Value: []byte{1}}})
	})

	require.Eventually(t, func() bool { return s.Ready() != nil && s.progress().Phase == stalled }, time.Minute, busyPoll)
	thaw()
	require.Eventually(t, func() bool { return s.Ready() == nil && s.progress().Phase == leading }, time.Minute, busyPoll)
}

// five is the members of five processes. That of a process which is down is nil.
type five struct {
	t       *testing.T
	peers   []string
	configs []Config
	members [5]*member
}

func startFive(t *testing.T) *five {
	f := &five{t: t}
	port, release, err := harness.ReservePorts(len(f.members))
	require.NoError(t, err)
	t.Cleanup(release)
	for i := range f.members {
		addr := fmt.Sprint("127.0.0.1:", port+i)
		f.peers, f.configs = append(f.peers, addr), append(f.configs, Config{Dir: t.TempDir(), Addr: addr, Listen: addr, Advertise: addr})
		t.Cleanup(func() { f.stop(i) })
	}
	f.members[1], err = found(f.configs[1], &copyOnDisk{})
	require.NoError(t, err)
	for _, i := range []int{0, 2, 3, 4} {
		f.join(i)
	}
	return f
}

func (f *five) stop(i int) {
	if f.members[i] != nil {
		f.members[i].stop()
		f.members[i] = nil
	}
}

// await has each running member do its duties until try succeeds with the one that leads.
func (f *five) await(what string, try func(context.Context, *member) error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), 2*time.Minute)
	defer cancel()
	require.NoError(f.t, harness.Await(ctx, what, busyPoll, func(ctx context.Context) error {
		err := wire.ErrNoLeader
		for _, m := range f.members {
			if m == nil {
				continue
			}
			if m.advance(ctx, 1); err != nil && m.leads() && m.whole() {
				err = try(ctx, m)
			}
		}
		return err
	}))
}

func (f *five) apply(ctx context.Context, leader *member, i int, lapsed ...string) (*admission, error) {
	leader.admitted = time.Time{} // the learner before has had its time
	return leader.admit(ctx, &applicant{Addr: f.peers[i], URL: f.configs[i].raftURL(f.peers[i]).String(), Lapsed: lapsed}, f.peers)
}

func (f *five) join(i int, lapsed ...string) {
	f.await("an admission", func(ctx context.Context, leader *member) error {
		admitted, err := f.apply(ctx, leader, i, lapsed...)
		if err == nil {
			f.members[i], err = startLearner(f.configs[i], admitted)
		}
		return err
	})
	f.await("a promotion", func(context.Context, *member) error {
		if !f.members[i].whole() {
			return errJoining
		}
		return nil
	})
}

func (f *five) commit() {
	f.await("a commit", func(ctx context.Context, leader *member) error {
		require.GreaterOrEqual(f.t, leader.voters(), enoughVoters(len(f.peers)))
		return leader.commit(ctx, control.Entry{Key: "head"}, []control.Entry{{Key: "shard/", Value: []byte{1}}})
	})
}

func TestFiveProcessesWorkOnWhenTwoFailWhileTheyRejoin(t *testing.T) {
	t.Parallel()
	f := startFive(t)
	for _, i := range []int{3, 4, 3, 4} { // each is admitted, and never starts
		f.stop(i)
		f.await("an admission", func(ctx context.Context, leader *member) error {
			_, err := f.apply(ctx, leader, i)
			return err
		})
		f.commit()
	}
	f.join(3)
	f.join(4)
	require.Equal(t, len(f.peers), f.members[4].voters())
}

// A learner asks the member with the lowest address who the others are.
func TestAProcessRejoinsBesideAMemberWhoseDiskHangs(t *testing.T) {
	t.Parallel()
	f := startFive(t)
	hung := f.members[0]
	// The next test has it hang within a change of members.
	require.Eventually(t, func() bool {
		unnamed := func(o *membership.Member) bool { return o.Name == "" }
		return hung.voters() == len(f.peers) && !slices.ContainsFunc(hung.server.Cluster().Members(), unnamed)
	}, time.Minute, busyPoll)
	f.members[0] = nil
	defer hung.stop()
	disk := hung.server.Backend().BatchTx()
	disk.Lock()
	defer disk.Unlock()
	f.commit()

	s := &Store{cfg: Config{Peers: f.peers, Endpoint: rpc.NewEndpoint(sched.Real, nil, "c", wire.Name)}, spare: 1}
	s.member.Store(hung)
	require.Eventually(t, func() bool { return s.standing().Lapsed }, time.Minute, busyPoll)
	f.stop(4)
	f.join(4, s.lapsed([]standing{s.standing()})...)
	f.commit()
}

func TestAMemberWhoseDiskHangsWithinAChangeOfMembersSaysThatItHasLapsed(t *testing.T) {
	t.Parallel()
	f := startFive(t)
	hung := f.members[0]
	f.members[0] = nil
	defer hung.stop()
	disk := hung.server.Backend().BatchTx()
	disk.Lock()
	defer disk.Unlock()
	f.stop(4)
	f.await("an admission", func(ctx context.Context, leader *member) error {
		_, err := f.apply(ctx, leader, 4)
		return err
	})
	time.Sleep(confirmedFor)

	s := &Store{cfg: Config{Peers: f.peers, Endpoint: rpc.NewEndpoint(sched.Real, nil, "c", wire.Name)}, spare: 1}
	s.member.Store(hung)
	require.Eventually(t, func() bool { return s.standing().Lapsed }, time.Minute, busyPoll)
	f.join(4, s.lapsed([]standing{s.standing()})...)
	f.commit()
}

func TestAProcessThatKeepsFailingToJoinGetsAnotherMembersDatabase(t *testing.T) {
	t.Parallel()
	f := startFive(t)
	f.stop(4)
	suppliers := map[*member]bool{}
	for range 2 * failedJoinsToStepAside {
		f.await("an admission", func(ctx context.Context, leader *member) error {
			_, err := f.apply(ctx, leader, 4)
			if err == nil {
				suppliers[leader] = true
			}
			return err
		})
	}
	require.Greater(t, len(suppliers), 1)
}
