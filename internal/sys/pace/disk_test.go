package pace_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/sim/simsched"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const mib = 1 << 20

// disk is a model of one: a queue that takes bytes at a speed, and answers after a latency.
type disk struct {
	speed   float64
	latency time.Duration
	// limit, if set, is a cap in bytes a second that is enforced for each tenth of a second, as Linux does.
	limit float64
	// noise is the most that others who share the machine add to each operation.
	noise time.Duration

	free, slice time.Duration
	spent       float64
}

// finish returns when an operation that arrives now will end.
func (d *disk) finish(now time.Duration, bytes int64) time.Duration {
	const slice = 100 * time.Millisecond
	begin := max(now, d.free)
	if allowed := d.limit * slice.Seconds(); allowed > 0 {
		if begin >= d.slice+slice {
			d.slice, d.spent = begin.Truncate(slice), 0
		}
		for d.spent += float64(bytes); d.spent > allowed; d.spent -= allowed {
			d.slice += slice
			begin = d.slice
		}
	}
	d.free = begin + time.Duration(float64(bytes)/d.speed*float64(time.Second))
	return d.free + d.latency
}

// node is a budget over a model disk, in virtual time.
type node struct {
	*pace.Budget
	disk
	rt    sched.Runtime
	ctx   context.Context
	tasks *sched.Group

	written [pace.Balance + 1]float64
	commits []time.Duration
}

func simulate(t *testing.T, d disk, test func(n *node)) {
	t.Helper()
	require.NoError(t, simsched.New(1).Run(func(p *simsched.Process) {
		ctx, stop := context.WithCancel(t.Context())
		n := &node{Budget: pace.New(pace.Config{Runtime: p, Processors: 8}), disk: d, rt: p, ctx: ctx, tasks: sched.NewGroup(p)}
		test(n)
		stop()
		n.tasks.Wait()
	}))
}

func (n *node) sleep(d time.Duration) bool { return sched.Sleep(n.ctx, n.rt, d) }

func (n *node) use(bytes int64) {
	luck := float64(n.rt.Uint64()%1000) / 1000
	n.sleep(n.finish(n.rt.Uptime(), bytes) - n.rt.Uptime() + time.Duration(luck*luck*float64(n.noise)))
}

// commit has requests arrive a hundred times a second, however slow the last was.
func (n *node) commit() { n.commitEvery(10 * time.Millisecond) }

func (n *node) commitEvery(gap time.Duration) {
	n.tasks.Go(func() {
		for n.sleep(sched.Jitter(n.rt, gap)) {
			n.tasks.Go(func() {
				began := n.rt.Uptime()
				n.use(4 << 10)
				n.commits = append(n.commits, n.rt.Uptime()-began)
				n.Committed(n.rt.Uptime() - began)
			})
		}
	})
}

// write has a class write as fast as it may.
func (n *node) write(class pace.Class) {
	ctx := n.For(n.ctx, class)
	n.tasks.Go(func() {
		for ctx.Err() == nil {
			bytes := pace.WriteBytes(ctx)
			done, err := pace.Write(ctx, bytes)
			if err != nil {
				return
			}
			n.tasks.Go(func() {
				n.use(bytes)
				n.written[class] += float64(bytes)
				done()
			})
		}
	})
}

// watch returns each class's bytes a second over some time, and the p99 of commits.
func (n *node) watch(d time.Duration) (speeds [pace.Balance + 1]float64, p99 time.Duration) {
	before := n.written
	n.commits = nil
	n.sleep(d)
	for class := range speeds {
		speeds[class] = (n.written[class] - before[class]) / d.Seconds()
	}
	if slices.Sort(n.commits); len(n.commits) > 0 {
		p99 = n.commits[len(n.commits)*99/100]
	}
	return speeds, p99
}

var cappedDisk = disk{speed: 2000 * mib, latency: time.Millisecond, limit: 150 * mib}

func TestAHealTakesMostOfAnyDiskAndCommitsStayFast(t *testing.T) {
	for name, d := range map[string]struct {
		disk
		// p99 is the most that commits may take. Below a cap they wait for nothing, but in a queue for the pieces ahead.
		p99 time.Duration
	}{
		"capped at 150 MiB/s": {cappedDisk, 1200 * time.Microsecond},
		"capped at 20 MiB/s":  {disk{speed: 2000 * mib, latency: time.Millisecond, limit: 20 * mib}, 1200 * time.Microsecond},
		"capped at 3 MiB/s":   {disk{speed: 2000 * mib, latency: time.Millisecond, limit: 3 * mib}, 1200 * time.Microsecond},
		"a slow queue":        {disk{speed: 150 * mib, latency: time.Millisecond}, 10 * time.Millisecond},
		"a distant one":       {disk{speed: 50 * mib, latency: 10 * time.Millisecond}, 50 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, d.disk, func(n *node) {
				n.commit()
				_, calm := n.watch(time.Second)
				n.write(pace.TwoCopies)
				n.sleep(time.Second)
				speeds, p99 := n.watch(time.Minute)
				share := speeds[pace.TwoCopies] / d.speed
				if d.limit > 0 {
					share = speeds[pace.TwoCopies] / d.limit
				}
				t.Logf("%.0f%% of the disk, and a p99 of %v where the calm has %v", 100*share, p99, calm)
				require.InDelta(t, 0.72, share, 0.15)
				require.Less(t, p99, d.p99)
			})
		})
	}
}

func TestANodeThatRequestsGoRoundHealsWithNearlyAllOfItsDisk(t *testing.T) {
	for _, limit := range []float64{150 * mib, 10 * mib, 3 * mib} {
		simulate(t, disk{speed: 2000 * mib, latency: time.Millisecond, limit: limit}, func(n *node) {
			n.commit()
			n.Spared(time.Hour)
			n.write(pace.TwoCopies)
			n.write(pace.Merge)
			speeds, p99 := n.watch(20 * time.Second)
			t.Logf("%.0f%% of the disk, and a p99 of %v", 100*speeds[pace.TwoCopies]/limit, p99)
			require.Greater(t, speeds[pace.TwoCopies], 0.75*limit)
			require.Less(t, p99, time.Second)
		})
	}
}

func TestNothingIsHeldBackThatNoRequestWouldFeel(t *testing.T) {
	t.Run("no requests", func(t *testing.T) {
		simulate(t, cappedDisk, func(n *node) {
			n.write(pace.Balance)
			speeds, _ := n.watch(10 * time.Second)
			require.InEpsilon(t, 150*mib, speeds[pace.Balance], 0.03)
		})
	})
	t.Run("a fast disk", func(t *testing.T) {
		simulate(t, disk{speed: 2000 * mib, latency: 100 * time.Microsecond}, func(n *node) {
			n.commit()
			n.write(pace.TwoCopies)
			speeds, _ := n.watch(time.Second)
			require.InEpsilon(t, 2000*mib, speeds[pace.TwoCopies], 0.03)
		})
	})
}

func TestBlockingWorkIsNotHeldToTheLimit(t *testing.T) {
	simulate(t, cappedDisk, func(n *node) {
		n.commit()
		n.write(pace.Merge)
		n.sleep(time.Second)
		n.write(pace.Blocking)
		speeds, _ := n.watch(5 * time.Second)
		require.Greater(t, speeds[pace.Blocking], 0.9*150*mib)
	})
}

func TestTheMoreUrgentGetMoreAndNoneStarves(t *testing.T) {
	simulate(t, cappedDisk, func(n *node) {
		n.commit()
		for class := pace.OneCopy; class <= pace.Balance; class++ {
			n.write(class)
		}
		speeds, _ := n.watch(20 * time.Second)
		for class := pace.OneCopy; class < pace.Balance; class++ {
			require.Greater(t, speeds[class], 1.5*speeds[class+1], class)
		}
		require.Greater(t, speeds[pace.Balance], 0.5*mib)
	})
}

func TestTheLimitFollowsADiskThatChanges(t *testing.T) {
	simulate(t, cappedDisk, func(n *node) {
		n.commit()
		n.write(pace.TwoCopies)
		for _, limit := range []float64{150 * mib, 10 * mib, 300 * mib} {
			n.limit = limit
			n.sleep(20 * time.Second)
			speeds, p99 := n.watch(20 * time.Second)
			require.InDelta(t, 0.72, speeds[pace.TwoCopies]/limit, 0.15)
			require.Less(t, p99, 5*time.Millisecond)
		}
	})
}

func TestADiskThatHiccupsIsNotTakenForASlowOne(t *testing.T) {
	for _, hiccup := range []time.Duration{20 * time.Millisecond, 150 * time.Millisecond, 500 * time.Millisecond} {
		simulate(t, cappedDisk, func(n *node) {
			n.commit()
			n.write(pace.TwoCopies)
			n.tasks.Go(func() {
				for n.sleep(sched.Jitter(n.rt, 15*hiccup)) {
					n.free = max(n.free, n.rt.Uptime()) + hiccup
				}
			})
			speeds, _ := n.watch(time.Minute)
			require.Greater(t, speeds[pace.TwoCopies], 0.55*150*mib, hiccup)
		})
	}
}

func TestDelaysThatTheWorkDoesNotCauseDoNotStarveIt(t *testing.T) {
	for _, noise := range []time.Duration{10 * time.Millisecond, 40 * time.Millisecond, 200 * time.Millisecond} {
		d := disk{speed: 2000 * mib, latency: time.Millisecond, limit: 150 * mib, noise: noise}
		var alone float64
		simulate(t, d, func(n *node) {
			n.write(pace.TwoCopies)
			speeds, _ := n.watch(30 * time.Second)
			alone = speeds[pace.TwoCopies]
		})
		simulate(t, d, func(n *node) {
			n.commit()
			n.write(pace.TwoCopies)
			speeds, _ := n.watch(30 * time.Second)
			t.Logf("noise of %v: %.0f%% of the speed without requests", noise, 100*speeds[pace.TwoCopies]/alone)
			require.Greater(t, speeds[pace.TwoCopies], alone/2)
		})
	}
}

type diskFile struct{ *node }

func (f diskFile) ReadAt(p []byte, _ int64) (int, error) {
	f.use(int64(len(p)))
	return len(p), nil
}

func TestOneReaderLeavesRoomForQueries(t *testing.T) {
	for _, noise := range []time.Duration{0, 15 * time.Millisecond} {
		simulate(t, disk{speed: 2000 * mib, latency: time.Millisecond, limit: 20 * mib, noise: noise}, func(n *node) {
			file, buf := pace.ReaderAt(n.For(n.ctx, pace.Merge), diskFile{n}), make([]byte, 4*mib)
			for range 100 {
				for piece := range slices.Chunk(buf, mib) {
					n.Queried()
					read, err := file.ReadAt(piece, 0)
					require.NoError(t, err)
					require.Len(t, piece, read)
				}
			}
			require.InDelta(t, 0.87, 400/n.rt.Uptime().Seconds()/20, 0.07, noise)
		})
	}
}

// With no commits to feel it, work once queued ten seconds of such a disk, and the node's trial of it counted as hung.
func TestWorkQueuesLittleAtAVerySlowDiskWithNoRequests(t *testing.T) {
	const limit = 280e3
	simulate(t, disk{speed: 2000 * mib, latency: time.Millisecond, limit: limit}, func(n *node) {
		n.write(pace.Flush)
		for range 20 {
			n.sleep(5 * time.Second)
			began := n.rt.Uptime()
			n.use(4 << 10)
			require.Less(t, n.rt.Uptime()-began, time.Second)
		}
		speeds, _ := n.watch(time.Minute)
		require.Greater(t, speeds[pace.Flush], 0.9*limit)
	})
}
