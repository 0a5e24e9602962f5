package sim_test

import (
	"context"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/node/salvage"
	"github.com/corvane-telemetry/stemma/internal/storage/owner"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// In these stories all three disks are lost, and the one that turns up has had faults of its own.

// failReads has every read of the files whose names end in suffix give an I/O error.
func failReads(suffix string) func(simdisk.Op) error {
	return func(op simdisk.Op) error {
		if op.Kind == simdisk.Read && strings.HasSuffix(op.Name, suffix) {
			return syscall.EIO
		}
		return nil
	}
}

func logsOn(image *simdisk.Disk) (names []string) {
	for _, file := range image.Files(sim.DataDir) {
		if strings.HasSuffix(file.Name, ".log") {
			names = append(names, file.Name)
		}
	}
	return names
}

// removeLogs leaves the parts with the only copies.
func removeLogs(image *simdisk.Disk) {
	for _, name := range logsOn(image) {
		image.Delete(sim.DataDir, name)
	}
}

func TestSalvageGoesOnPastAPartThatCannotBeRead(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(3, s.a, s.b, s.c)
		bad := s.a.Parts()[0].Name
		lost := s.loseDisks(s.a, s.b, s.c)
		lost[s.a].SetHook(failReads(bad))
		removeLogs(lost[s.a])
		first := s.salvage(lost[s.a])
		rest := s.salvage(lost[s.b])
		s.Positive(rest.Bytes)
		s.Greater(first.Bytes, rest.Bytes, "the other parts were given")
		s.unaided()
	}, partsOnly, idleCompactor)
}

func TestSalvageGoesOnPastAFileThatCannotBeOpened(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(2, s.a, s.b, s.c)
		lost := s.loseDisks(s.a, s.b, s.c)
		for _, name := range logsOn(lost[s.a]) {
			lost[s.a].SpoilInode(sim.DataDir, name, syscall.EIO)
		}
		s.True(s.salvage(lost[s.a]).Damaged)
		s.Zero(s.salvage(lost[s.b]).Bytes, "the cluster lacks nothing more")
		s.unaided()
	}, partsOnly, idleCompactor)
}

func TestSalvageReadsPartsThatTheNodeHadQuarantined(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(2, s.a, s.b, s.c)
		s.a.Kill() // the next start deletes the flushed log, durably
		s.a.AwaitServing()
		s.Sleep(time.Second)
		s.b.Kill()
		s.c.Kill()
		name := s.a.Parts()[0].Name
		good := s.a.Disk.Bytes(sim.BucketDir, name)
		s.a.Disk.Flip(sim.BucketDir, name, 20) // as a bad controller would, on the way
		s.NoError(s.a.Scrub())
		s.a.Kill()
		s.a.Disk.Put(sim.BucketDir, name, good)
		lost := s.loseDisks(s.a, s.b, s.c)
		s.False(s.salvage(lost[s.a]).Damaged)
		s.Zero(s.salvage(lost[s.b]).Bytes, "the cluster lacks nothing more")
		s.unaided()
	}, partsOnly, idleCompactor)
}

func TestSalvageTakesABadPartsRowsFromTheKeptLog(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(2, s.a, s.b, s.c)
		s.a.Kill() // the next start retires the flushed segment
		s.a.AwaitServing()
		s.Sleep(time.Second)
		lost := s.loseDisks(s.a, s.b, s.c)
		flipFirst(lost[s.a], sim.BucketDir, ".part", 20)
		s.False(s.salvage(lost[s.a]).Damaged)
		s.Zero(s.salvage(lost[s.b]).Bytes, "the cluster lacks nothing more")
		s.unaided()
	}, idleCompactor, func(s *sim.Settings) { s.Tuning.KeepLog = time.Hour })
}

func TestSalvageRefusesABucketThatIsNotTheDirectorys(t *testing.T) {
	for name, labelled := range map[string]bool{"labelled": true, "unlabelled": false} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				s.saveParts(2, s.a, s.b, s.c)
				lost := s.loseDisks(s.a, s.b, s.c)
				mixed := lost[s.a]
				for _, file := range mixed.Files(sim.BucketDir) {
					mixed.Delete(sim.BucketDir, file.Name)
				}
				for _, file := range lost[s.b].Files(sim.BucketDir) {
					if labelled || file.Name != owner.BucketFile {
						mixed.Put(sim.BucketDir, file.Name, lost[s.b].Bytes(sim.BucketDir, file.Name))
					}
				}
				_, err := s.Salvage(s.c, mixed)
				s.ErrorIs(err, salvage.ErrStranger)
				s.salvage(lost[s.b])
				s.unaided()
			}, partsOnly, idleCompactor)
		})
	}
}

func TestSalvageNamesALogThatItCannotRead(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.save(s.a)
		lost := s.loseDisks(s.a, s.b, s.c)
		name := logsOn(lost[s.a])[0]
		lost[s.a].Tell(sim.DataDir, name, simdisk.Lie{From: 300, To: 310})
		s.Equal([]string{name}, s.salvage(lost[s.a]).Unread)
		lost[s.a].Recant()
		s.Empty(s.salvage(lost[s.a]).Unread)
		s.Zero(s.salvage(lost[s.b]).Bytes, "the cluster lacks nothing more")
		s.unaided()
	})
}

func TestSalvageTakesABadPartsRowsFromALogThatIsSlowToReplay(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(1, s.a, s.b, s.c)
		bad := s.a.Parts()[0].Name
		lost := s.loseDisks(s.a, s.b, s.c)
		lost[s.a].Flip(sim.BucketDir, bad, 20)
		_, err := s.SalvageWith(s.c, lost[s.a], slowScratch(s.c))
		s.NoError(err)
		s.Zero(s.salvage(lost[s.b]).Bytes, "the cluster lacks nothing more")
		s.unaided()
	}, idleCompactor)
}

// slowScratch returns space for a salvage through a host, whose log is slow to read once the store has been opened.
func slowScratch(via *sim.Host) *simdisk.Disk {
	scratch, begun := simdisk.New(1), false
	scratch.SetHook(func(op simdisk.Op) error {
		begun = begun || op.Kind == simdisk.Sync
		if begun && op.Kind == simdisk.Read && strings.HasSuffix(op.Name, ".log") {
			sched.Sleep(context.Background(), via.Process, time.Second)
		}
		return nil
	})
	return scratch
}
