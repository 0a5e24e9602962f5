package sim_test

import (
	"strings"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/storage/owner"
)

// In these stories a machine, a disk or a bucket turns up where it does not belong.

// undisturbed runs f, and requires that no node restarts and that no record changes.
func (s *story) undisturbed(f func()) {
	table, a, b, c := s.Table(), s.a.Process, s.b.Process, s.c.Process
	f()
	s.False(a.Dead() || b.Dead() || c.Dead())
	s.Equal(table, s.Table())
}

func (s *story) foreigner(h *sim.Host) *sim.Host {
	stranger := s.Stranger(h.ID)
	stranger.Disk = sim.ForeignDisk(h.ID)
	return stranger
}

func TestAnotherClustersDiskIsRefused(t *testing.T) {
	play(t, func(s *story) {
		s.NoError(s.Write(s.a, s.NewRows(s.World.Now().Add(-30*24*time.Hour), s.Series...))) // the other cluster keeps one day
		s.b.Kill()
		stranger := s.foreigner(s.b)
		stranger.Addr = s.b.Addr
		err := stranger.Intrude(5 * time.Second)
		s.ErrorIs(err, rpc.ErrOtherCluster)
		s.ErrorContains(err, "the data directory belongs to node "+string(s.b.ID)+" of the cluster with the identity")

		// Its index knows the cluster too.
		stranger.Disk.Flip(sim.DataDir, owner.DiskFile, 10)
		stranger.Disk.Delete(sim.BucketDir, owner.BucketFile)
		s.Error(stranger.Intrude(5 * time.Second))
		s.unaided()
	})
}

func TestAnotherNodesDiskIsRefused(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.b.Kill()
		stranger := s.Stranger(s.b.ID)
		stranger.Addr, stranger.Disk = s.b.Addr, s.a.Disk.Durable()
		s.ErrorContains(stranger.Intrude(5*time.Second), "the data directory belongs to node "+string(s.a.ID))
		s.unaided()
	})
}

func TestAnEmptyControlIsNotRebuiltFromAnotherClustersDisk(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		identity := s.a.Node.Endpoint.Cluster()
		s.b.Kill()
		lifts := []func(){s.keepFromControl(s.a), s.keepFromControl(s.c)}
		s.loseControl()
		wait := s.Go(func() { s.ErrorIs(s.foreigner(s.b).Intrude(time.Minute), rpc.ErrOtherCluster) })
		s.Sleep(15 * time.Second)
		for _, lift := range lifts {
			lift()
		}
		wait()
		s.unaided()
		s.Equal(identity, s.b.Node.Endpoint.Cluster())
	})
}

func TestABucketHasOneOwner(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(2, s.a, s.b, s.c)
		s.a.Disk.Put(sim.BucketDir, "under-way.upload", []byte{1})
		files := s.a.Disk.Files(sim.BucketDir)
		s.undisturbed(func() {
			for _, stranger := range []*sim.Host{s.Stranger("new"), s.foreigner(s.a)} {
				stranger.SharedBucket = s.a.Disk
				err := stranger.Intrude(3 * time.Second)
				s.ErrorIs(err, owner.ErrStranger)
				s.ErrorContains(err, "the bucket bucket belongs to node "+string(s.a.ID))
			}
		})
		s.Equal(files, s.a.Disk.Files(sim.BucketDir))
		s.a.Disk.Delete(sim.BucketDir, "under-way.upload")
	})
}

// To the empty control of a new cluster, this is an empty node with the bucket of an old one.
func TestAnEmptyControlGivesNoClustersBucketAway(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(1, s.a, s.b, s.c)
		for _, h := range s.Hosts {
			s.keepFromControl(h)
		}
		s.loseControl()
		for range 2 {
			stranger := s.Stranger(s.a.ID)
			stranger.SharedBucket = s.a.Disk
			s.NoError(stranger.Intrude(5*time.Second), "it waits, since control may yet be rebuilt")
			s.a.Disk.Delete(sim.BucketDir, owner.BucketFile) // as the release left its buckets
		}
		s.unaided()
	})
}

func TestAnIDIsRefusedWhileItsHolderIsHeard(t *testing.T) {
	hellos := func(from string, to *sim.Host) func(simnet.Packet) bool {
		return func(p simnet.Packet) bool { return p.Method == "member.hello" && p.To == to.Addr && p.From[:1] == from }
	}
	for name, arrange := range map[string]func(*story){
		"by everyone": func(*story) {},
		"by a peer": func(s *story) {
			s.keepFromControl(s.b)
			s.drop(hellos("c", s.b))
			s.Sleep(6 * time.Second)
		},
		"by control's call": func(s *story) {
			s.keepFromControl(s.b)
			s.drop(hellos("n", s.b))
			s.Sleep(6 * time.Second)
		},
		"by its heartbeats": func(s *story) {
			s.drop(hellos("c", s.b))
			s.drop(hellos("n", s.b))
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				s.save(s.a)
				arrange(s)
				s.undisturbed(func() {
					wait := s.Go(func() { s.ErrorIs(s.Stranger(s.a.ID).Intrude(20*time.Second), wire.ErrRefused) })
					_ = s.Stranger(s.b.ID).Intrude(20 * time.Second) // heartbeats alone only keep it waiting
					wait()
				})
				s.save(s.b)
			})
		})
	}
}

func TestACloneIsRefusedWhileOnlyPeersReachTheNode(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.keepFromControl(s.b)
		s.drop(func(p simnet.Packet) bool { return p.Method == "member.hello" && p.From[0] == 'c' })
		s.Sleep(6 * time.Second)
		clone := s.Stranger(s.b.ID)
		clone.Disk = s.b.Disk.Durable()
		s.ErrorIs(clone.Intrude(20*time.Second), wire.ErrRefused)
		s.save(s.b)
	})
}

func TestARebuildLeavesIDsWithTheirHolders(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		a, b, c := s.a.Process, s.b.Process, s.c.Process
		a.Pause()
		b.Pause()
		c.Pause()
		s.loseControl()
		strangers := []*sim.Host{s.Stranger(s.a.ID), s.Stranger(s.b.ID)}
		for _, stranger := range strangers {
			stranger.AwaitServing() // the empty control knows no better
		}
		// Each stranger testifies before its holder does, and that of a after it too.
		for _, step := range []func(){c.Resume, a.Resume, a.Pause, b.Resume} {
			step()
			s.Sleep(2 * time.Second)
		}
		s.awaitRebuilt(s.b)
		a.Resume()
		s.Await("the strangers have stopped", func() bool { return !strangers[0].Running() && !strangers[1].Running() })
		s.False(a.Dead() || b.Dead())
		s.unaided()
	})
}

func TestAReplacementAtTheSameAddressDoesNotWait(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.c.Isolate()
		s.b.Wipe()
		began := s.World.Elapsed()
		s.b.AwaitServing()
		s.Less(s.World.Elapsed()-began, 150*time.Millisecond)
		s.unaided()
	})
}

func TestADisplacedDiskWaitsUntilItsSuccessorIsGone(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(1, s.a, s.b, s.c)
		old := s.b.Replace()
		old.PowerCut()
		s.b.AwaitServing()
		s.saveParts(1, s.a, s.b, s.c)
		s.Converge()
		s.undisturbed(func() { s.ErrorContains(old.Intrude(10*time.Second), "is running at "+s.b.Addr) })

		wait := s.Go(func() { _ = old.Intrude(10 * time.Second) })
		s.b.Stop()
		s.Sleep(5 * time.Second)
		s.b.AwaitServing()
		wait()

		// The successor is lost, and the old machine takes its place. It has to catch up first.
		s.b.Wipe()
		s.b.Addr, s.b.Disk, s.b.Memory = old.Addr, old.Disk, old.Memory
		s.drop(calls(s.b, "repair."))
		s.b.AwaitServing()
		s.False(s.proven(s.b))
		s.unaided()
	})
}

func TestOriginalDisksComeBackAlthoughMostNodesAreDown(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		originals := map[*sim.Host]*sim.Host{}
		for _, h := range []*sim.Host{s.a, s.b} {
			h.Stop()
			originals[h] = h.Replace()
			h.AwaitServing()
		}
		for _, h := range []*sim.Host{s.a, s.b} {
			h.Stop()
			h.Addr, h.Disk, h.Memory = originals[h].Addr, originals[h].Disk, originals[h].Memory
		}
		s.a.Start()
		s.b.Start()
		s.Sleep(30 * time.Second)
		s.True(s.a.Serving() && s.b.Serving())
	})
}

// Whatever machine it is on, a lone disk looks like the true one. So that has to wait for an operator too.
func TestALoneDiskNamesTheClusterOnlyOnAnOperatorsWord(t *testing.T) {
	for name, place := range map[string]func(s *story, stranger *sim.Host){
		"from elsewhere":   func(*story, *sim.Host) {},
		"in its old place": func(s *story, stranger *sim.Host) { stranger.Addr = s.a.Addr },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				s.save(s.a)
				identity, stranger := s.a.Node.Endpoint.Cluster(), s.foreigner(s.a)
				place(s, stranger)
				s.b.Wipe()
				s.c.Wipe()
				s.cutPower()
				s.loseControl()
				s.startInTurn(s.b, s.c, stranger)
				s.Sleep(30 * time.Second)
				s.ErrorContains(s.Control.Identify(), "no disk of cluster")
				stranger.Kill()
				s.a.Start()
				s.Sleep(30 * time.Second)
				s.Zero(s.b.Node.Endpoint.Cluster(), "the empty nodes have an identity")
				s.Contains(strings.Join(s.Status(s.b).Reasons, "\n"), "stemma init --identity "+identity.String())

				s.NoError(s.Control.Identify())
				s.awaitAllProven()
				s.Equal(identity, s.b.Node.Endpoint.Cluster())
			})
		})
	}
}

func TestAnOperatorChoosesBetweenTwoLoneDisks(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		identity, stranger := s.a.Node.Endpoint.Cluster(), s.foreigner(s.a)
		s.b.Wipe()
		s.c.Wipe()
		s.cutPower()
		s.loseControl()
		s.startInTurn(s.b, s.c, stranger, s.a)
		s.NoError(s.Control.Identify())
		s.awaitAllProven()
		s.Equal(identity, s.b.Node.Endpoint.Cluster())
		stranger.Kill()
	})
}

// The ledger fails a run in which two writes have one id.
func TestAForgottenIDIsUsedAgainOnAnEmptyDisk(t *testing.T) {
	for name, size := range map[string]int{"in its seats": 3, "after others have taken them": 5} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				s.save(s.b)
				image := s.b.Disk.Durable()
				s.b.Destroy()
				s.Forget(s.b.ID)
				s.save(s.a)
				s.Sleep(time.Minute)
				old := s.Stranger(s.b.ID)
				old.Disk = image
				s.ErrorContains(old.Intrude(3*time.Second), "only on an empty disk")

				lift := s.drop(calls(s.b, "repair."))
				s.b.Reuse()
				s.b.AwaitServing()
				s.False(s.proven(s.b), "its seal is from before it was written off")
				lift()
				s.unaided()
				s.save(s.b)

				// A witness that remembers only the forget does not undo the reuse.
				process := s.b.Process
				s.loseControl()
				s.awaitRebuilt(s.b)
				s.unaided()
				s.Same(process, s.b.Process)
			}, nodes(size))
		})
	}
}
