package sim_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	bug "github.com/corvane-telemetry/stemma/internal/lab/known"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

// refuseReads has a host's S3 fail the reads of which refuses says so.
func (s *story) refuseReads(h *sim.Host, refuses func(name string) bool) {
	h.Disk.SetHook(func(op simdisk.Op) error {
		if op.Kind == simdisk.Read && strings.HasSuffix(op.Name, part.Suffix) && refuses(op.Name) {
			return errors.New("503 Service Unavailable")
		}
		return nil
	})
	s.lifts = append(s.lifts, func() { h.Disk.SetHook(nil) })
}

func (s *story) scrubbed(h *sim.Host) (report store.ScrubReport, err error) {
	err = h.Do(func(ctx context.Context, n *node.Node) (err error) {
		report, err = n.Store.Scrub(ctx)
		return err
	})
	return report, err
}

func TestAnObjectThatS3AlwaysFailsToGiveIsRepaired(t *testing.T) {
	for _, finder := range []string{"scrub", "query"} {
		t.Run(finder, func(t *testing.T) {
			play(t, func(s *story) {
				s.saveParts(3, s.Hosts...)
				bad := s.a.Parts()[0].Name
				s.refuseReads(s.a, func(name string) bool { return name == bad })
				lift := s.drop(fetches(s.a))
				if finder == "scrub" {
					_, err := s.scrubbed(s.a)
					s.NoError(err)
				} else {
					s.whole(s.Hosts...)
				}
				s.soon(time.Minute, "the part does not count", func() bool { return !s.Status(s.a).ThreeCopies })
				s.False(s.okToStop(s.a, s.b).OK)
				lift()
				s.soon(time.Minute, "its rows are back", func() bool { return s.Status(s.a).ThreeCopies })
				s.heal()
			}, onS3, partsOnly, idleCompactor)
		})
	}
}

func TestAServerThatFailsManyReadsDamagesNoPart(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(3, s.Hosts...)
		var reads int
		s.refuseReads(s.a, func(string) bool { reads++; return reads%3 == 0 })
		for range 20 {
			report, _ := s.scrubbed(s.a)
			s.Zero(report.Damaged)
		}
		s.Greater(reads, 100)
		s.heal()
	}, onS3, partsOnly, idleCompactor)
}

// refuseSome has S3 fail every third of a host's parts, and keeps the host from fetching their rows.
func (s *story) refuseSome(h *sim.Host) {
	bad := map[string]bool{}
	for i, p := range h.Parts() {
		bad[p.Name] = i%3 == 1
	}
	s.refuseReads(h, func(name string) bool { return bad[name] })
	s.drop(fetches(h))
}

func TestASiteThatRestartsWhileS3FailsSomePartsIsReady(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(6, s.Hosts...)
		for _, h := range s.Hosts {
			h.PowerCut()
			s.refuseSome(h)
		}
		for _, h := range s.Hosts {
			h.Start()
		}
		for _, h := range s.Hosts {
			s.soon(time.Minute, h.Addr+" is ready", func() bool { return ready(h) })
		}
		s.Sleep(time.Minute)
		s.True(ready(s.a))
		s.False(s.okToStop(s.a, s.a).OK)
		s.heal()
	}, onS3, partsOnly, idleCompactor)
}

func TestOneNodeThatRestartsWhileS3FailsSomePartsIsNotReady(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(6, s.Hosts...)
		s.a.Stop()
		s.refuseSome(s.a)
		for range 3 {
			s.staysUnready(s.a)
		}
		s.heal()
		s.readyWithThreeCopies(s.a)
	}, onS3, partsOnly, idleCompactor)
}

func TestKnownASiteThatRestartsTwiceWhileS3FailsSomePartsIsReady(t *testing.T) {
	bug.Fails(t, "second-restart-unready-in-partial-s3", `is not ready after restart 2`, func(t *testing.T) {
		play(t, func(s *story) {
			s.saveParts(6, s.Hosts...)
			for _, h := range s.Hosts {
				s.refuseSome(h)
			}
			for restart := 1; restart <= 2; restart++ {
				for _, h := range s.Hosts {
					h.PowerCut()
				}
				for _, h := range s.Hosts {
					h.Start()
				}
				s.Sleep(time.Minute)
				s.True(ready(s.a), "the site is not ready after restart %d", restart)
			}
			s.heal()
		}, onS3, partsOnly, idleCompactor)
	})
}
