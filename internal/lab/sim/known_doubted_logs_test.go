package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	knownbug "github.com/corvane-telemetry/stemma/internal/lab/known"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

// acceptADoubtAfterAPowerCut starts the site again without a's disk. Converge would dismiss the doubt on most seeds.
func (s *story) acceptADoubtAfterAPowerCut() {
	s.a.Wipe()
	s.Control.Start()
	for _, h := range s.Hosts {
		h.Start()
	}
	s.Await("there is a doubt", func() bool { return s.b.Serving() && len(s.Holes(s.b).Doubts) > 0 })
	s.Sleep(10 * time.Second)
	s.acceptEverything()
}

func TestKnownAnAcceptedDoubtKeepsNoPurgedRows(t *testing.T) {
	knownbug.Fails(t, "purged-rows-stay-in-a-doubted-log", `Should be empty, but was \[\d+\.log\]`, func(t *testing.T) {
		playSeries(t, func(s *story) {
			s.cutPower()
			s.acceptADoubtAfterAPowerCut()
			s.DeleteSeries(firstMetric())
			s.Sleep(sim.Deadline)
			s.markerIsGone()
		}, purgeInAMinute)
	})
}

func TestAPurgeIsNotCalledDoneWhileADoubtedLogHasItsRows(t *testing.T) {
	for name, purge := range map[string]func(*story) (left func() string){
		"series": func(s *story) func() string {
			s.DeleteSeries(firstMetric())
			return s.leftOfSeries
		},
		"every series": func(s *story) func() string {
			s.DeleteSeries(everyMetric())
			return s.leftOfSeries
		},
		"a tenant": func(s *story) func() string {
			s.NoError(s.DeleteTenant(deleteNow))
			return s.warnings
		},
	} {
		t.Run(name, func(t *testing.T) {
			playSeries(t, func(s *story) {
				s.cutPower()
				s.acceptADoubtAfterAPowerCut()
				left := purge(s)
				s.Sleep(3 * time.Minute)
				s.Regexp(string(s.b.ID)+` may still have in .*\.log`, left())
				s.b.Stop()
				s.b.AwaitServing()
				s.Sleep(time.Minute)
				s.Regexp(string(s.b.ID)+` may still have in .*\.log`, left(), "after a restart")

				for _, h := range s.Hosts {
					for _, name := range h.Node.Store.Unread() {
						h.Disk.Delete(sim.DataDir, name)
					}
				}
				s.Sleep(3 * time.Minute)
				s.NotContains(left(), "may still have")
				s.markerIsGone()
				s.NoError(s.CleanSeries(s.c, sim.Doomed))
			}, purgeInAMinute)
		})
	}
}

func everyMetric() adminapi.SeriesRequest {
	req := firstMetric()
	req.Selectors = [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchRegexp, rows.MetricName, ".+")}}
	return req
}

// leftOfSeries returns why clean_tombstones fails, if it does.
func (s *story) leftOfSeries() string {
	if err := s.CleanSeries(s.c, sim.Doomed); err != nil {
		return err.Error()
	}
	return ""
}

// This is why the purge waits. Zeros hide the last write of b's log, so no node knows of it, and no hole shows it.
func TestAPurgeLeavesTheLastCopyInADoubtedLog(t *testing.T) {
	playSeries(t, func(s *story) {
		s.c.PowerCut()
		name := slices.Max(logsOf(s.b))
		end := usedBytes(s.b.Disk.Bytes(sim.DataDir, name))
		s.save(s.a)
		s.cutPower()
		s.b.Misread(name, simdisk.Lie{From: end, To: 1 << 30})
		s.acceptADoubtAfterAPowerCut()
		s.DeleteSeries(firstMetric())
		s.Sleep(5 * time.Minute)
		s.Contains(logsOf(s.b), name)

		s.b.Disk.Recant()
		s.Sleep(5 * time.Minute)
		s.Converge() // every member must now have the rows of that write that are not purged
	}, purgeInAMinute)
}
