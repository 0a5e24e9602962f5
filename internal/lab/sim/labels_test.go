package sim_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/storage/labelfile"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

// indexWait is long enough for a node to notice parts, see that they stay, and index them.
const indexWait = 35 * time.Second

// playIndexed tells a story of three nodes, each with a label file for the closed day on which they have rows.
func playIndexed(t *testing.T, tell func(*story)) {
	t.Helper()
	play(t, func(s *story) {
		s.saveClosed(s.Series[:len(s.Series)/2])
		s.Sleep(indexWait)
		for _, h := range s.Hosts {
			s.Len(h.LabelFiles(), 1)
		}
		tell(s)
	}, partsOnly)
}

// saveClosed has every node flush a row of some series on a day that is closed.
func (s *story) saveClosed(series []*rows.Series) {
	s.NoError(s.Write(s.a, s.NewRows(s.World.Now().AddDate(0, 0, -3), series...)))
	s.Sleep(20 * time.Millisecond)
	for _, h := range s.Hosts {
		s.NoError(h.Flush())
	}
}

// lookUpEach asks a node for each series by itself, and for the labels of all.
func (s *story) lookUpEach(via *sim.Host) {
	all := query.Request{Tenant: s.Series[0].Tenant, MaxTime: s.World.Now().UnixMilli()}
	for _, series := range s.Series {
		one, listed := all, all
		one.Matchers = []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "id", rows.LabelValue(series.Labels, "id"))}
		listed.LabelsOnly = true
		s.NoError(s.Query(via, one))
		s.NoError(s.Query(via, listed))
	}
}

func TestLabelFilesOutliveARestartAndCoverNoLaterWrite(t *testing.T) {
	playIndexed(t, func(s *story) {
		files := s.a.LabelFiles()
		s.a.PowerCut()
		s.a.Start()
		s.unaided()
		s.Sleep(indexWait)
		s.Equal(files, s.a.LabelFiles())
		s.saveClosed(s.Series)
		s.lookUpEach(s.a)
		s.compact(s.a)
		s.lookUpEach(s.a)
	})
}

func TestAKillLeavesNoUnfinishedLabelFile(t *testing.T) {
	play(t, func(s *story) {
		var writing bool
		s.a.Disk.SetHook(func(op simdisk.Op) error {
			if op.Kind == simdisk.Write && strings.Contains(op.Name, labelfile.Suffix) && !writing {
				writing = true
				s.a.Kill()
			}
			return nil
		})
		s.saveClosed(s.Series)
		s.Sleep(indexWait)
		s.True(writing)
		isWhole := func(e disk.Entry) bool { return strings.HasSuffix(e.Name, labelfile.Suffix) }
		s.False(slices.ContainsFunc(s.a.LabelFiles(), isWhole))

		s.a.Start()
		s.unaided()
		s.Empty(s.a.LabelFiles())
		s.Sleep(indexWait)
		s.Len(s.a.LabelFiles(), 1)
		s.True(isWhole(s.a.LabelFiles()[0]))
	}, partsOnly)
}

func TestDamagedLabelFilesChangeNoAnswerAndAreReplaced(t *testing.T) {
	playIndexed(t, func(s *story) {
		for range 12 {
			s.a.Kill() // so that it has none of the file in memory
			s.a.HarmLabelFile(s.a.LabelFiles()[0])
			s.a.Start()
			s.unaided()
			s.Await("a reads for its own clients", func() bool { return !s.a.Node.Endpoint.Healing(s.a.ID) })
			s.lookUpEach(s.a)
			s.Sleep(indexWait)
			s.Len(s.a.LabelFiles(), 1)
			s.Equal(s.b.Disk.Bytes(sim.DataDir, s.b.LabelFiles()[0].Name), s.a.Disk.Bytes(sim.DataDir, s.a.LabelFiles()[0].Name))
		}
	})
}

func TestAHealGoesBeforeLabelFiles(t *testing.T) {
	play(t, func(s *story) {
		s.saveClosed(s.Series)
		s.a.Kill()
		s.saveClosedOn(s.b, s.c)
		lift := s.delay(3*time.Second, fetches(s.a))
		s.a.Start()
		s.Await("it is fetching", func() bool { return s.a.Serving() && s.a.Node.Fetcher.Pending(extent.All, extent.MaxDay) })
		s.Sleep(2 * time.Second)
		s.Empty(s.a.LabelFiles())
		lift()
		s.unaided()
		s.Await("it has a label file", func() bool { return len(s.a.LabelFiles()) > 0 })
	}, partsOnly, func(s *sim.Settings) { s.Tuning.CompactInterval = 500 * time.Millisecond })
}

// saveClosedOn is saveClosed of every series, while only some hosts run.
func (s *story) saveClosedOn(hosts ...*sim.Host) {
	s.NoError(s.Write(hosts[0], s.NewRows(s.World.Now().AddDate(0, 0, -4), s.Series...)))
	for _, h := range hosts {
		s.NoError(h.Flush())
	}
}

func TestLabelFilesLeaveTheLastOfADiskToRows(t *testing.T) {
	play(t, func(s *story) {
		s.saveClosed(s.Series)
		const ballast = 10 << 20
		s.a.Disk.Put(sim.DataDir, "ballast", make([]byte, ballast))
		s.a.Disk.SetFaults(simdisk.Faults{Capacity: s.a.Disk.Used() + ballast/25})
		s.Sleep(indexWait)
		s.Empty(s.a.LabelFiles())
		s.a.Disk.SetFaults(s.Disk)
		s.Sleep(indexWait)
		s.Len(s.a.LabelFiles(), 1)
	}, partsOnly)
}

func TestLabelFilesFollowTheirRows(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.Sleep(indexWait)
		s.handOver()
		s.Sleep(indexWait)
		for _, h := range s.Hosts {
			s.Len(h.LabelFiles(), len(closedRows(h)), h)
		}
	})
}

// churn has the hosts flush the open day's series in three overlapping waves, and leaves a fourth in their heads.
func (s *story) churn(hosts ...*sim.Host) {
	for wave, fifth := 0, len(s.Series)/5; wave < 4; wave++ {
		for _, h := range hosts {
			s.NoError(h.Flush())
		}
		s.NoError(s.Write(hosts[0], s.NewRows(s.World.Now(), s.Series[wave*fifth/4:3*fifth+wave*fifth/2]...)))
		s.Sleep(time.Second)
	}
}

func TestTheOpenDayIsLookedUpExactlyWhateverBecomesOfItsLabelFiles(t *testing.T) {
	play(t, func(s *story) {
		s.churn(s.Hosts...)
		s.Len(s.a.LabelFiles(), 3)
		s.NoError(s.Write(s.a, s.NewRows(s.World.Now(), s.Series[len(s.Series)-1]))) // too few to be indexed
		s.Sleep(indexWait)
		s.lookUpEach(s.a)

		s.a.Kill()
		s.a.Disk.Delete(sim.DataDir, s.a.LabelFiles()[0].Name) // which the others need
		for range 4 {
			s.a.Start()
			s.unaided()
			s.Sleep(3 * time.Second)
			s.lookUpEach(s.a)
			s.Sleep(indexWait)
			s.compact(s.a)
			s.lookUpEach(s.a)
			s.a.Kill()
			s.a.HarmLabelFile(s.a.LabelFiles()[0])
		}
		s.a.Start()
	}, partsOnly)
}

// labelBytes returns the contents of a host's label files.
func labelBytes(h *sim.Host) (files []string) {
	for _, f := range h.LabelFiles() {
		files = append(files, string(h.Disk.Bytes(sim.DataDir, f.Name)))
	}
	return files
}

func TestARefilledNodeCopiesItsLabelFiles(t *testing.T) {
	playIndexed(t, func(s *story) {
		s.churn(s.Hosts...)
		s.NoError(errors.Join(s.b.Flush(), s.c.Flush()))
		s.a.Kill()
		s.a.Wipe()
		s.a.Start()
		s.unaided()
		var reads int
		s.a.Disk.SetHook(func(op simdisk.Op) error {
			drafting := slices.ContainsFunc(s.a.LabelFiles(), func(e disk.Entry) bool { return !strings.HasSuffix(e.Name, labelfile.Suffix) })
			if op.Kind == simdisk.Read && op.Dir == sim.BucketDir && drafting {
				reads++
			}
			return nil
		})
		s.Sleep(indexWait)
		s.Zero(reads)
		s.ElementsMatch(labelBytes(s.b), labelBytes(s.a))
		s.lookUpEach(s.a)
	})
}

func TestARefilledNodesPartsAreAsExactAsItsPeers(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(2, s.Hosts...)
		s.a.Kill()
		s.a.Wipe()
		s.a.Start()
		s.unaided()
		s.NoError(s.a.Do(func(ctx context.Context, n *node.Node) error {
			snapshot := n.Store.SnapshotParts(extent.All, extent.MinDay, extent.MaxDay)
			defer snapshot.Close()
			s.NotEmpty(snapshot.Days)
			for _, p := range snapshot.Days[len(snapshot.Days)-1].Parts {
				reader, err := p.Reader(ctx)
				s.NoError(err)
				s.True(reader.Footer().ExactAs(p.ID), "a part made by %v", p.Kind)
			}
			return nil
		}))
	}, idleCompactor, partsOnly)
}

func TestANodeMakesTheLabelFilesThatItsPeersHaveDamaged(t *testing.T) {
	playIndexed(t, func(s *story) {
		want := labelBytes(s.a)
		for _, h := range []*sim.Host{s.b, s.c} {
			h.Disk.Flip(sim.DataDir, h.LabelFiles()[0].Name, 20)
		}
		s.a.Kill()
		s.a.Wipe()
		s.a.Start()
		s.unaided()
		s.Sleep(indexWait)
		s.Equal(want, labelBytes(s.a))
	})
}
