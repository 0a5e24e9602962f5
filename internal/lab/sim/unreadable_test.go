package sim_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

// The rechecker's pauses have grown to minutes by the time that the disks work again.
func TestPartsThatCanBeReadAgainAreNoHole(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(1, s.Hosts...)
		for _, h := range s.Hosts {
			h.FailReads(simdisk.Read, []string{".part"})
		}
		for _, h := range s.Hosts {
			s.NoError(h.Scrub())
		}
		s.Sleep(5 * time.Minute)
		s.NotEmpty(s.Holes(s.a).Holes)

		s.c.Disk.SetHook(nil)
		s.Empty(s.Holes(s.a).Holes)
		s.a.Disk.SetHook(nil)
		s.b.Disk.SetHook(nil)
		s.unaided()
	}, partsOnly)
}

// Wrong bytes from a server that all replicas share condemn all three copies at once.
func TestALossIsNotAcceptedOverPartsThatWereMisread(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(1, s.Hosts...)
		var mends []func()
		for _, h := range s.Hosts {
			for _, f := range h.Disk.Files(sim.BucketDir) {
				if strings.HasSuffix(f.Name, ".part") {
					right := h.Disk.Bytes(sim.BucketDir, f.Name)
					mends = append(mends, func() { h.Disk.Put(sim.BucketDir, f.Name, right) })
					h.Disk.Put(sim.BucketDir, f.Name, make([]byte, len(right)))
				}
			}
		}
		for _, h := range s.Hosts {
			s.NoError(h.Scrub())
		}
		s.Sleep(5 * time.Minute)
		holes := s.Holes(s.a).Holes
		s.NotEmpty(holes)

		for _, mend := range mends {
			mend()
		}
		s.ErrorContains(s.Accept(s.a, adminapi.AcceptRequest{IDs: []string{holes[0].ID}, Reason: "no copy was found"}), "is not open")
		s.unaided()
	}, partsOnly)
}

func TestALastCopyOutlivesAMisreadTail(t *testing.T) {
	play(t, func(s *story) {
		s.c.Kill()
		for range 20 {
			s.save(s.a)
		}
		s.a.Kill()
		s.b.Wipe()
		files := slices.DeleteFunc(s.a.Disk.Files(sim.DataDir), func(f disk.Entry) bool { return !strings.HasSuffix(f.Name, ".log") })
		name := files[len(files)-1].Name
		right := s.a.Disk.Bytes(sim.DataDir, name)
		misread := slices.Clone(right)
		clear(misread[len(bytes.TrimRight(right, "\x00"))/2:])
		s.a.Disk.Put(sim.DataDir, name, misread)
		for _, h := range s.Hosts {
			h.Start()
		}
		s.Sleep(5 * time.Minute)
		s.NotEmpty(s.Holes(s.a).Holes)
		s.True(bytes.Equal(misread, s.a.Disk.Bytes(sim.DataDir, name)), "the file was cut or deleted")

		s.a.Disk.Put(sim.DataDir, name, right)
		s.Sleep(time.Minute)
		s.unaided()
	})
}

func TestALossKeepsOnlyTheUnreadPartsOfItsDay(t *testing.T) {
	play(t, func(s *story) {
		s.NoError(s.Write(s.a, s.NewRows(s.World.Now().AddDate(0, 0, -3), s.Series...)))
		s.Sleep(time.Second)
		for _, h := range s.Hosts {
			s.NoError(h.Flush())
		}
		s.Sleep(time.Second)
		lost := earliest(s.a)
		rotAll(s.Hosts...)
		s.Converge()
		s.NotEmpty(s.Holes(s.c).Accepted)

		s.saveParts(1, s.Hosts...)
		today := slices.MaxFunc(s.a.Parts(), func(x, y sim.PartFile) int { return int(x.MinTime - y.MinTime) })
		s.obliterate(s.a, today)
		s.a.AwaitServing()
		s.Contains(s.a.Node.Store.Unread(), today.Name)
		s.Converge()
		s.Sleep(sim.Deadline)
		s.NotContains(s.a.Node.Store.Unread(), today.Name, "the unread part stays")
		s.Contains(s.a.Node.Store.Unread(), lost.Name)
	}, partsOnly)
}
