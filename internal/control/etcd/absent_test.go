package etcd

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control"
	"github.com/corvane-telemetry/stemma/internal/lab/harness"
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
	tasks.Go(func() { _ = m.commit(ctx, control.Entry{Key: "head"}, []control.Entry{{Key: "head", Value: []byte{1}}}) })

	require.Eventually(t, func() bool { return s.Ready() != nil && s.progress().Phase == stalled }, time.Minute, busyPoll)
	thaw()
	require.Eventually(t, func() bool { return s.Ready() == nil && s.progress().Phase == leading }, time.Minute, busyPoll)
}

func TestFiveProcessesWorkOnWhenTwoFailWhileTheyRejoin(t *testing.T) {
	const size = 5
	port, release, err := harness.ReservePorts(size)
	require.NoError(t, err)
	defer release()
	var peers []string
	var configs []Config
	for i := range size {
		addr := fmt.Sprint("127.0.0.1:", port+i)
		peers, configs = append(peers, addr), append(configs, Config{Dir: t.TempDir(), Addr: addr, Listen: addr, Advertise: addr})
	}
	members := make([]*member, size)
	defer func() {
		for _, m := range members {
			if m != nil {
				m.stop()
			}
		}
	}()
	// await has each running member do its duties until try succeeds with the one that leads.
	await := func(what string, try func(context.Context, *member) error) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		require.NoError(t, harness.Await(ctx, what, busyPoll, func(ctx context.Context) error {
			err := control.ErrNoLeader
			for _, m := range members {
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
	apply := func(ctx context.Context, leader *member, i int) (*admission, error) {
		leader.admitted = time.Time{} // the learner before has had its time
		return leader.admit(ctx, &applicant{Addr: peers[i], URL: configs[i].raftURL(peers[i]).String()}, peers)
	}
	join := func(i int) {
		await("an admission", func(ctx context.Context, leader *member) error {
			admitted, err := apply(ctx, leader, i)
			if err == nil {
				members[i], err = startLearner(configs[i], admitted)
			}
			return err
		})
		await("a promotion", func(context.Context, *member) error {
			if !members[i].whole() {
				return errJoining
			}
			return nil
		})
	}
	members[0], err = found(configs[0], &copyOnDisk{})
	require.NoError(t, err)
	for i := 1; i < size; i++ {
		join(i)
	}

	// Each of the last two is admitted and never starts, twice over.
	for _, i := range []int{3, 4, 3, 4} {
		if members[i] != nil {
			members[i].stop()
			members[i] = nil
		}
		await("an admission", func(ctx context.Context, leader *member) error {
			_, err := apply(ctx, leader, i)
			return err
		})
		await("a commit", func(ctx context.Context, leader *member) error {
			require.GreaterOrEqual(t, leader.voters(), enoughVoters(size))
			return leader.commit(ctx, control.Entry{Key: "head"}, []control.Entry{{Key: "shard/", Value: []byte{1}}})
		})
	}
	join(3)
	join(4)
	require.Equal(t, size, members[4].voters())
}
