package sim_test

import (
	"errors"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/storage/owner"
)

func TestADamagedStartReadsAllItsPartsThoughListingsFail(t *testing.T) {
	for name, mended := range map[string]bool{"every sample finds damage": false, "only the first does": true} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				s.saveParts(60, s.Hosts...)
				s.a.Stop()
				parts, intact := s.a.Parts(), s.a.Disk.Durable()
				for i := 0; i < len(parts); i += 3 {
					s.a.Disk.Flip(sim.BucketDir, parts[i].Name, parts[i].Size-20)
				}
				var cure func()
				s.a.Disk.SetHook(func(op simdisk.Op) error {
					if cure == nil && op.Dir == sim.BucketDir && op.Kind == simdisk.List { // the start's own is the last to succeed
						cure = s.a.LoseBucket(sim.RefusingListings)
					}
					return nil
				})
				s.a.AwaitServing()
				s.Await("it owes a scrub", func() bool { return s.a.Node.Session.Disk().OwesScrub })
				for i := 3; mended && i < len(parts); i += 3 {
					s.a.Disk.Put(sim.BucketDir, parts[i].Name, intact.Bytes(sim.BucketDir, parts[i].Name))
				}
				s.soon(2*time.Minute, "it is ready", func() bool { return ready(s.a) })
				cure()
				report, err := s.scrubbed(s.a)
				s.NoError(err)
				s.Zero(report.Damaged, "it was ready before it had read all of its parts")
			}, onS3, partsOnly, idleCompactor)
		})
	}
}

func TestADamagedStartDoesNotWaitOutListingsThatHang(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(6, s.Hosts...)
		s.a.Stop()
		for _, p := range s.a.Parts()[:3] {
			s.a.Disk.Flip(sim.BucketDir, p.Name, p.Size-20)
		}
		s.a.Disk.SetHook(func(op simdisk.Op) error {
			if op.Dir == sim.BucketDir && op.Kind == simdisk.List { // the start's own is the last to succeed
				s.loseBuckets(sim.SilentOnListings, s.a)
			}
			return nil
		})
		s.a.AwaitServing()
		s.a.Disk.SetHook(nil)
		s.Await("it owes a scrub", func() bool { return s.a.Node.Session.Disk().OwesScrub })
		s.soon(3*time.Minute, "it is ready", func() bool { return ready(s.a) })
		s.Positive(s.a.Node.Fetcher.BytesIn())
	}, onS3, partsOnly, idleCompactor)
}

func TestARestartOutlastsFailingListings(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(3, s.Hosts...)
		s.a.Stop()
		s.loseBuckets(sim.RefusingListings, s.a)
		s.a.Parts()[0].Delete()
		s.a.Start()
		s.Sleep(time.Minute)
		s.True(s.a.Serving(), "it takes no writes while S3 says SlowDown")
		s.save(s.a)
		s.whole(s.Hosts...)
		s.False(ready(s.a))
		s.False(s.Status(s.b).ThreeCopies)
		s.Contains(strings.Join(s.okToStop(s.b, s.b).Reasons, "\n"), string(s.a.ID)+" cannot reach S3")

		s.heal()
		s.soon(time.Minute, "it is ready", func() bool { return ready(s.a) })
		s.Positive(s.a.Node.Fetcher.BytesIn())
		s.saveParts(1, s.Hosts...)
	}, onS3, partsOnly, idleCompactor)
}

func TestAListingThatHangsHoldsARestartUpForHalfAMinute(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(3, s.Hosts...)
		s.a.Stop()
		s.loseBuckets(sim.SilentOnListings, s.a)
		s.a.Start()
		s.Sleep(30*time.Second + noticeTime)
		s.True(s.a.Serving())
		s.save(s.a)
		s.whole(s.Hosts...)
		s.False(ready(s.a))

		s.heal()
		s.soon(6*time.Minute, "it is ready", func() bool { return ready(s.a) })
	}, onS3, partsOnly, idleCompactor)
}

func TestARestartOutlastsAnyOneFailedReadOfItsLabel(t *testing.T) {
	for failing := range 3 { // the probe, the look at the label, and the claim
		t.Run(strconv.Itoa(failing), func(t *testing.T) {
			play(t, func(s *story) {
				s.saveParts(3, s.Hosts...)
				s.a.Stop()
				reads := 0
				s.a.Disk.SetHook(func(op simdisk.Op) error {
					if op.Kind == simdisk.Open && op.Name == owner.BucketFile {
						if reads++; reads == failing+1 {
							return errors.New("the reply is malformed")
						}
					}
					return nil
				})
				s.a.Start()
				s.soon(time.Minute, "it is ready", func() bool { return ready(s.a) })
				s.NoError(s.a.Exit)
				s.saveParts(1, s.Hosts...)
			}, onS3, partsOnly, idleCompactor)
		})
	}
}

func TestADamagedIndexWaitsForAListing(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(2, s.Hosts...)
		s.a.Stop()
		s.loseBuckets(sim.RefusingListings, s.a)
		s.a.RotData("index", 100)
		s.a.Start()
		s.Sleep(time.Minute)
		s.False(s.a.Serving())
		s.heal()
		s.within(noticeTime, s.a.AwaitServing)
	}, onS3, partsOnly, idleCompactor)
}
