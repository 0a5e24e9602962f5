package pace_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// spindle is a node whose disk may have to seek whenever it turns to another file, and for every commit.
type spindle struct {
	*node
	seek  time.Duration
	file  int
	moved float64
}

const logFile = 0

func (s *spindle) access(file int, bytes int64) {
	if file != s.file || file == logFile {
		s.free = max(s.free, s.rt.Uptime()) + s.seek
	}
	s.file = file
	if s.use(bytes); file != logFile {
		s.moved += float64(bytes)
	}
}

// commitInGroups has the requests that arrive during one commit share the next.
func (s *spindle) commitInGroups(gap time.Duration) {
	var waiting []time.Duration
	arrived := sched.NewSignal()
	s.tasks.Go(func() {
		for s.sleep(sched.Jitter(s.rt, gap)) {
			waiting = append(waiting, s.rt.Uptime())
			arrived.Notify()
		}
	})
	s.tasks.Go(func() {
		for s.rt.Wait(s.ctx, arrived, sched.Forever) && s.ctx.Err() == nil {
			group, began := waiting, s.rt.Uptime()
			waiting = nil
			s.access(logFile, 4<<10)
			s.Committed(s.rt.Uptime() - began)
			for _, at := range group {
				s.commits = append(s.commits, s.rt.Uptime()-at)
			}
		}
	})
}

type spindleFile struct {
	*spindle
	id int
}

func (f spindleFile) ReadAt(p []byte, _ int64) (int, error) {
	f.access(f.id, int64(len(p)))
	return len(p), nil
}

// supply reads two files as a source does.
func (s *spindle) supply() {
	for id := 1; id <= 2; id++ {
		s.tasks.Go(func() {
			for buf := make([]byte, mib); s.ctx.Err() == nil; {
				_, _ = pace.ReaderAt(s.For(s.ctx, pace.TwoCopies), spindleFile{s, id}).ReadAt(buf, 0) // it fails only as the test ends
			}
		})
	}
}

// receive writes four files as a receiver does.
func (s *spindle) receive() {
	for id := 1; id <= 4; id++ {
		s.tasks.Go(func() {
			for ctx := s.For(s.ctx, pace.TwoCopies); ; {
				bytes := pace.WriteBytes(ctx)
				done, err := pace.Write(ctx, bytes)
				if err != nil {
					return
				}
				s.access(id, bytes)
				done()
			}
		})
	}
}

// look returns the share of the disk's speed that the work gets over some time, and the p99 of requests.
func (s *spindle) look(d time.Duration) (share float64, p99 time.Duration) {
	s.moved = 0
	_, p99 = s.watch(d)
	speed := s.speed
	if s.limit > 0 {
		speed = s.limit
	}
	return s.moved / d.Seconds() / speed, p99
}

// beside runs some work on a disk that has had ten seconds of commits alone.
func beside(t *testing.T, d disk, seek time.Duration, test func(s *spindle, calm time.Duration)) {
	t.Helper()
	simulate(t, d, func(n *node) {
		s := &spindle{node: n, seek: seek}
		s.commitInGroups(10*time.Millisecond + 5*seek)
		_, calm := s.look(10 * time.Second)
		test(s, calm)
	})
}

func TestPiecesShrinkOnADiskThatIsOneQueue(t *testing.T) {
	for name, work := range map[string]func(*spindle){"a source": (*spindle).supply, "a receiver": (*spindle).receive} {
		beside(t, disk{speed: 150 * mib, latency: time.Millisecond}, 0, func(s *spindle, calm time.Duration) {
			work(s)
			s.sleep(10 * time.Second)
			share, p99 := s.look(time.Minute)
			t.Logf("%s: %.0f%% of the disk, and a p99 of %v where the calm has %v", name, 100*share, p99, calm)
			require.Greater(t, share, 0.7, name)
			require.Less(t, p99, 5*calm, name)
		})
	}
}

func TestTheLimitDoesNotCollapseOnADiskThatSeeks(t *testing.T) {
	for name, work := range map[string]func(*spindle){"a source": (*spindle).supply, "a receiver": (*spindle).receive} {
		beside(t, disk{speed: 150 * mib, latency: 200 * time.Microsecond}, 8*time.Millisecond, func(s *spindle, calm time.Duration) {
			work(s)
			s.sleep(10 * time.Second)
			share, p99 := s.look(time.Minute)
			t.Logf("%s: %.0f%% of the disk, and a p99 of %v where the calm has %v", name, 100*share, p99, calm)
			require.Greater(t, share, 0.25, name)
			require.Less(t, p99, 5*calm, name)
		})
	}
}

func TestARecalledCapacitySparesTheFirstSeconds(t *testing.T) {
	var learnt pace.Capacity
	var first time.Duration
	beside(t, cappedDisk, 0, func(s *spindle, _ time.Duration) {
		s.receive()
		_, first = s.look(10 * time.Second)
		s.sleep(20 * time.Second)
		learnt = s.Capacity()
	})
	require.InEpsilon(t, cappedDisk.limit, learnt.Writes, 0.15)
	beside(t, cappedDisk, 0, func(s *spindle, calm time.Duration) {
		s.Recall(learnt)
		s.receive()
		share, p99 := s.look(10 * time.Second)
		t.Logf("%.0f%% of the disk, and a p99 of %v, not %v", 100*share, p99, first)
		require.Less(t, p99, 2*calm)
	})
	faster := cappedDisk
	faster.limit *= 5
	beside(t, faster, 0, func(s *spindle, _ time.Duration) {
		s.Recall(learnt)
		s.receive()
		s.sleep(15 * time.Second)
		share, _ := s.look(10 * time.Second)
		require.Greater(t, share, 0.6)
	})
}

// cachedFile has some of its pages in memory.
type cachedFile struct{ *node }

func (f cachedFile) ReadAt(p []byte, _ int64) (int, error) {
	if f.rt.Uint64()%5 > 0 {
		f.use(int64(len(p)))
	}
	return len(p), nil
}

// supplyBesideQueries returns the share of a capped disk that a source gets over some time, and that of queries' reads which would wait for it.
func (n *node) supplyBesideQueries(span time.Duration) (share, late float64) {
	var read, looks float64
	for range 16 {
		n.tasks.Go(func() {
			for buf := make([]byte, 100<<10); n.ctx.Err() == nil; read += float64(len(buf)) {
				_, _ = pace.ReaderAt(n.For(n.ctx, pace.TwoCopies), cachedFile{n}).ReadAt(buf, 0) // it fails only as the test ends
			}
		})
	}
	for ; n.rt.Uptime() < span; looks++ {
		n.Queried()
		if probe, now := n.disk, n.rt.Uptime(); probe.finish(now, 16<<10) > now+10*time.Millisecond {
			late++
		}
		n.sleep(7 * time.Millisecond)
	}
	return read * 4 / 5 / span.Seconds() / n.limit, late / looks
}

func TestASourceSoonLearnsToLeaveItsDiskToQueries(t *testing.T) {
	var shares, lates, runs float64
	for limit := 3e6; limit < 20e6; limit *= 1.1 {
		for _, earlier := range []int64{0, 200e6} {
			simulate(t, disk{speed: 2000 * mib, latency: 300 * time.Microsecond, limit: limit}, func(n *node) {
				n.Recall(pace.Capacity{Reads: earlier})
				share, late := n.supplyBesideQueries(10 * time.Second)
				shares, lates, runs = shares+share, lates+late, runs+1
			})
		}
	}
	t.Logf("%.0f%% of the disk, and %.1f%% of queries' reads would wait", 100*shares/runs, 100*lates/runs)
	require.Greater(t, shares/runs, 0.75)
	require.Less(t, lates/runs, 0.06)
}

func TestASourceKeepsItsSpeedThroughANeighboursHiccups(t *testing.T) {
	simulate(t, disk{speed: 2000 * mib, latency: 300 * time.Microsecond, limit: 20e6}, func(n *node) {
		n.tasks.Go(func() {
			for n.sleep(2 * time.Second) {
				n.free = n.rt.Uptime() + 60*time.Millisecond
				n.sleep(100 * time.Millisecond)
				n.free = n.rt.Uptime() + 60*time.Millisecond
			}
		})
		share, _ := n.supplyBesideQueries(time.Minute)
		t.Logf("%.0f%% of the disk", 100*share)
		require.Greater(t, share, 0.65)
	})
}

// A source first reads names and inodes, which the budget does not see.
func TestASourceRecoversFromABusyStart(t *testing.T) {
	var shares, runs float64
	for limit := 200e3; limit < 3e6; limit *= 1.2 {
		simulate(t, disk{speed: 2000 * mib, latency: 300 * time.Microsecond, limit: limit}, func(n *node) {
			n.tasks.Go(func() {
				for n.rt.Uptime() < time.Second {
					n.use(int64(limit / 5))
				}
			})
			share, _ := n.supplyBesideQueries(6 * time.Second)
			shares, runs = shares+share, runs+1
		})
	}
	t.Logf("%.0f%% of the disk", 100*shares/runs)
	require.Greater(t, shares/runs, 0.5)
}

func TestALimitFromAFasterDiskDoesNotHangASlowOne(t *testing.T) {
	simulate(t, disk{speed: 2000 * mib, latency: time.Millisecond, limit: 200e3}, func(n *node) {
		n.Recall(pace.Capacity{Writes: 500e6})
		n.commitEvery(500 * time.Millisecond)
		n.sleep(time.Second)
		n.write(pace.Flush)
		n.sleep(30 * time.Second)
		t.Log("the slowest commit took", slices.Max(n.commits))
		require.Less(t, slices.Max(n.commits), 2*time.Second)
	})
}
