package sim_test

import (
	"strings"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/storage/owner"
)

// onS3 also keeps no block in memory, so that every query needs the bucket.
func onS3(s *sim.Settings) { s.RemoteBucket, s.Tuning.CacheBytes = true, 1 }

// noticeTime is the longest that a node may take to find its bucket away, or back.
const noticeTime = 8 * time.Second

func (s *story) loseBuckets(how sim.Outage, hosts ...*sim.Host) {
	for _, h := range hosts {
		s.lifts = append(s.lifts, h.LoseBucket(how))
	}
}

// within requires f to take no longer than limit.
func (s *story) within(limit time.Duration, f func()) {
	began := s.World.Elapsed()
	f()
	s.LessOrEqual(s.World.Elapsed()-began, limit)
}

func eachOutage(t *testing.T, tell func(*story, sim.Outage)) {
	t.Helper()
	for name, how := range map[string]sim.Outage{"refusing": sim.Refusing, "silent": sim.Silent} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				s.saveParts(2, s.Hosts...)
				tell(s, how)
			}, onS3, partsOnly, idleCompactor)
		})
	}
}

func TestNodesRestartAndTakeWritesWhileS3IsAway(t *testing.T) {
	eachOutage(t, func(s *story, how sim.Outage) {
		s.loseBuckets(how, s.Hosts...)
		s.within(noticeTime, func() { s.Error(s.QueryAll(s.a, false)) })
		s.a.Stop()
		s.b.Kill()
		s.c.PowerCut()
		for _, h := range s.Hosts {
			s.within(noticeTime, h.AwaitServing)
		}
		s.Sleep(time.Second)
		for _, h := range s.Hosts {
			s.save(h)
			s.Error(h.Flush())
			s.within(time.Second, func() { s.Error(s.QueryAll(h, false)) })
		}

		status := s.Status(s.a)
		s.False(status.Converged)
		s.Contains(strings.Join(status.Reasons, "\n"), "cannot reach S3")
		s.Zero(status.Holes)
		for _, n := range status.Nodes {
			s.Contains(n.BucketError, "the bucket is away")
			s.Empty(n.DiskError)
		}
		s.False(s.okToStop(s.a, s.a).OK)

		s.heal()
		s.Sleep(noticeTime)
		s.whole(s.Hosts...)
		s.True(s.okToStop(s.a, s.a).OK)
		s.saveParts(1, s.Hosts...)
	})
}

func TestOtherReplicasAnswerForOneWithoutItsBucket(t *testing.T) {
	eachOutage(t, func(s *story, how sim.Outage) {
		s.loseBuckets(how, s.a)
		s.within(noticeTime, func() { s.whole(s.Hosts...) })
		s.Sleep(noticeTime)
		s.within(time.Second, func() { s.whole(s.Hosts...) })
		s.True(s.okToStop(s.a, s.a).OK)
		s.Contains(strings.Join(s.okToStop(s.b, s.b).Reasons, "\n"), string(s.a.ID)+" cannot reach S3")
	})
}

func TestAKeeperMayNotStopWhileAnotherLacksItsBucket(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.handOver()
		s.True(s.okToStop(s.y, s.y).OK)
		s.loseBuckets(sim.Refusing, s.x)
		s.Sleep(noticeTime)
		s.Contains(strings.Join(s.okToStop(s.y, s.y).Reasons, "\n"), "rows of past days would have fewer than two copies")
		s.whole(s.Hosts...)
	}, onS3)
}

func TestAPartLostDuringAnOutageIsNoticedAfterIt(t *testing.T) {
	eachOutage(t, func(s *story, how sim.Outage) {
		s.a.Stop()
		s.loseBuckets(how, s.a)
		s.a.Parts()[0].Delete()
		s.a.AwaitServing()
		s.heal()
		s.Sleep(2 * noticeTime)
		s.Positive(s.a.Node.Fetcher.BytesIn())
	})
}

func TestAStartWithoutItsBucketChangesNothingInAnothers(t *testing.T) {
	eachOutage(t, func(s *story, how sim.Outage) {
		s.a.Stop()
		s.loseBuckets(how, s.a)
		own := s.a.Disk.Bytes(sim.BucketDir, owner.BucketFile)
		s.a.Disk.Put(sim.BucketDir, owner.BucketFile, s.b.Disk.Bytes(sim.BucketDir, owner.BucketFile))
		files := s.a.Disk.Files(sim.BucketDir)
		s.a.AwaitServing()
		s.save(s.a)
		s.Error(s.a.Flush())

		s.heal()
		s.within(noticeTime, func() { s.Await("the node has stopped", func() bool { return !s.a.Serving() }) })
		s.Sleep(noticeTime)
		s.ErrorIs(s.a.Exit, owner.ErrStranger)
		s.Equal(files, s.a.Disk.Files(sim.BucketDir))
		s.a.Disk.Put(sim.BucketDir, owner.BucketFile, own)
	})
}

func TestADamagedIndexWaitsForItsBucket(t *testing.T) {
	eachOutage(t, func(s *story, how sim.Outage) {
		s.a.Stop()
		s.loseBuckets(how, s.a)
		s.a.RotData("index", 100)
		s.a.Start()
		s.Sleep(time.Minute)
		s.False(s.a.Serving())
		s.heal()
		s.within(noticeTime, s.a.AwaitServing)
	})
}

// TestSeeds has local buckets. Here every storm also takes remote ones away.
func TestSeedsOnS3(t *testing.T) {
	explore(t, max(*seedCount/8, 1), func(s *sim.Settings) { s.RemoteBucket = true })
}
