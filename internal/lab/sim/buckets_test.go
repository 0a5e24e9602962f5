package sim_test

import (
	"context"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func bucketApart(s *sim.Settings) { s.BucketApart = true }

// hangBucket has every change of a host's bucket wait.
func hangBucket(h *sim.Host) (cure func()) {
	hung := true
	h.Disk.SetHook(func(op simdisk.Op) error {
		for hung && op.Dir == sim.BucketDir && op.Kind.Changes() {
			sched.Sleep(context.Background(), h.Process, time.Second)
		}
		return nil
	})
	return func() { hung = false }
}

func TestAHungDiskUnderTheBucketIsNoticed(t *testing.T) {
	play(t, func(s *story) {
		cure := hangBucket(s.a)
		for range 60 {
			s.save(s.b)
			s.Sleep(time.Second)
		}
		s.Equal("failed", s.statusOf(s.a, s.b).Health, "a node whose bucket hangs is called healthy")
		s.Zero(s.seats(s.a))
		s.Error(s.a.Node.Unready())
		cure()
		s.awaitReturn(s.a)
	}, nodes(4), settled, bucketApart, func(s *sim.Settings) { s.Tuning.FlushInterval = 2 * time.Second })
}

func TestAnIdleNodeFindsThatTheDiskOfItsBucketHangs(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.keepsSeats()
		defer hangBucket(s.a)()
		s.awaitEviction(s.a)
		s.Contains(s.statusOf(s.a, s.b).HealthReason, "the disk of its bucket has hung")
	}, nodes(6), settled, bucketApart)
}

func TestAServerThatAnswersOnlyForTheLabelIsNoticed(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(2, s.Hosts...)
		s.loseBuckets(sim.SilentOnParts, s.Hosts...)
		s.within(2*noticeTime, func() { s.Error(s.QueryAll(s.a, false)) })
		for range 60 {
			s.Sleep(time.Second)
			s.within(time.Second, func() { s.Error(s.QueryAll(s.a, false)) })
		}
		status := s.Status(s.a)
		s.Contains(strings.Join(status.Reasons, "\n"), "cannot reach S3")
		s.Zero(status.Holes)
		for _, n := range status.Nodes {
			s.Contains(n.BucketError, "for no part")
		}
		s.False(s.okToStop(s.a, s.a).OK)
		s.saveParts(1, s.Hosts...)

		s.heal()
		s.Sleep(noticeTime)
		s.whole(s.Hosts...)
		s.True(s.okToStop(s.a, s.a).OK)
	}, onS3, partsOnly, idleCompactor)
}

func TestAStopDoesNotWaitForAPartThatS3HangsOn(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(3, s.Hosts...)
		s.a.Stop()
		s.lifts = append(s.lifts, s.a.HangObject(s.a.Parts()[0].Name))
		s.a.AwaitServing()
		s.Sleep(time.Second)
		s.False(ready(s.a), "its spot check has not met the part")
		s.within(time.Second, s.a.Stop)

		s.heal()
		s.a.Start()
		s.soon(time.Minute, "it is ready", func() bool { return ready(s.a) })
		s.Zero(s.a.Node.Fetcher.BytesIn(), "the read that was ended passed for damage")
	}, onS3, partsOnly, idleCompactor)
}

func TestANodeWhosePartsAreAllDamagedIsNotReady(t *testing.T) {
	t.Parallel()
	damages := map[string]func(*story, sim.PartFile){
		"cut short":  func(_ *story, p sim.PartFile) { p.Truncate() },
		"bad footer": func(_ *story, p sim.PartFile) { p.RotFooter() },
		"bad blocks": func(_ *story, p sim.PartFile) {
			for i := range p.Blocks {
				p.RotBlock(i)
			}
		},
		"bad inode":  func(s *story, p sim.PartFile) { s.lifts = append(s.lifts, p.SpoilInode(syscall.EUCLEAN)) },
		"unreadable": func(s *story, p sim.PartFile) { s.lifts = append(s.lifts, p.SpoilInode(syscall.EIO)) },
	}
	for name, damage := range damages {
		for place, setting := range map[string]func(*sim.Settings){"local": func(*sim.Settings) {}, "S3": onS3} {
			t.Run(name+"/"+place, func(t *testing.T) {
				play(t, func(s *story) {
					s.saveParts(3, s.Hosts...)
					s.a.Stop()
					for _, p := range s.a.Parts() {
						damage(s, p)
					}
					lift := s.drop(fetches(s.a))
					s.staysUnready(s.a)
					s.a.Kill()
					s.staysUnready(s.a)
					lift()
					s.readyWithThreeCopies(s.a)
					s.NoError(s.a.Do(func(ctx context.Context, n *node.Node) error {
						report, err := n.Store.Scrub(ctx)
						s.Zero(report.Damaged, "it is ready with damage that it has not found")
						return err
					}))
					s.heal()
				}, partsOnly, idleCompactor, setting)
			})
		}
	}
}

// A poll asks only two members. If neither can read what it holds, the query must still find the third.
func TestAQueryFindsTheOneMemberThatCanReadItsParts(t *testing.T) {
	for sound, name := range []string{"a", "b", "c"} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				s.saveParts(2, s.Hosts...)
				failing := slices.Delete(slices.Clone(s.Hosts), sound, sound+1)
				s.loseBuckets(sim.SilentOnParts, failing...)
				for range 5 {
					for _, via := range failing {
						s.NoError(s.QueryAll(via, false))
					}
					s.Sleep(noticeTime / 2)
				}
				s.heal()
				s.Sleep(noticeTime)
			}, onS3, partsOnly, idleCompactor)
		})
	}
}
