package sim_test

import (
	"context"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

// In these stories the ledger fails any whole answer that has a deleted row, or lacks one that was sent afterwards.

func seriesDeletions(s *sim.Settings) { s.SeriesDeletions = true }

// TestSeedsWithSeriesDeletions is TestSeeds with a tenant that deletes series, sends rows again and undoes deletions during every storm.
func TestSeedsWithSeriesDeletions(t *testing.T) {
	count := *seedCount
	if count == steadySeeds {
		count /= 5
	}
	explore(t, count, seriesDeletions, func(s *sim.Settings) {
		s.Namesakes, s.RivalControls = s.Tenants > 1, s.Controls == 3 && s.Writers == 1
	})
}

// playSeries is playTenants in which the first series has the marker.
func playSeries(t *testing.T, tell func(*story), changes ...setting) {
	t.Helper()
	playTenants(t, tell, append([]setting{seriesDeletions}, changes...)...)
}

// firstMetric asks to delete all rows of one of the doomed tenant's metrics.
func firstMetric() adminapi.SeriesRequest {
	selector := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, rows.MetricName, "m0")}
	return adminapi.SeriesRequest{Tenant: sim.Doomed, Selectors: [][]*labels.Matcher{selector}, MinTime: math.MinInt64, MaxTime: math.MaxInt64}
}

// resend sends a third of a deletion's rows again as they were, and a third with new values.
func (s *story) resend(via *sim.Host, d *sim.Deletion) {
	covered := s.Covered(d)
	third := len(covered) / 3
	s.NotZero(third)
	s.NoError(s.Write(via, append(s.Corrected(covered[:third]), covered[third:2*third]...)))
	s.Sleep(20 * time.Millisecond)
}

// everyRead makes each kind of read through some hosts.
func (s *story) everyRead(hosts ...*sim.Host) {
	now := s.World.Now()
	for _, h := range hosts {
		s.whole(h)
		s.NoError(s.Panel(h, sim.Doomed))
		s.NoError(s.Count(h, query.Request{Tenant: sim.Doomed, MinTime: now.Add(-50 * oneDay).UnixMilli(), MaxTime: now.UnixMilli()}))
		for range 6 { // some list series, and some the values of a label
			s.NoError(s.Query(h, query.Request{Tenant: sim.Doomed, MinTime: math.MinInt64, MaxTime: math.MaxInt64, LabelsOnly: true}))
		}
	}
}

func (s *story) markerIsGone() {
	for _, h := range s.Hosts {
		s.Empty(h.FilesWith(sim.Marker), h)
	}
}

func TestDeletedSeriesVanishFromEveryReadAndComeBackWithAnUndo(t *testing.T) {
	playSeries(t, func(s *story) {
		s.Sleep(indexWait)
		s.everyRead(s.Hosts...)
		d := s.DeleteSeries(firstMetric())
		s.everyRead(s.Hosts...)
		s.resend(s.b, d)
		s.everyRead(s.Hosts...)
		s.saveParts(1, s.Hosts...)
		s.compact(s.Hosts...)
		s.everyRead(s.Hosts...)
		s.NoError(s.UndoSeries(d))
		s.NoError(s.UndoSeries(d))
		s.everyRead(s.Hosts...)
		s.verifiedVia(s.a)
	})
}

func TestRowsThatWereSentAfterOneDeletionGoWithTheNext(t *testing.T) {
	playSeries(t, func(s *story) {
		s.resend(s.a, s.DeleteSeries(firstMetric()))
		second := s.DeleteSeries(firstMetric())
		s.everyRead(s.a)
		s.resend(s.b, second)
		s.True(s.AwaitSeriesErased(sim.Doomed))
		s.everyRead(s.Hosts...)
		s.Error(s.UndoSeries(second))
	})
}

func TestDeletedSeriesArePurgedOnlyAfterTheirGrace(t *testing.T) {
	playSeries(t, func(s *story) {
		d := s.DeleteMarker()
		s.Sleep(45 * time.Second)
		s.NoError(s.UndoSeries(d))
		s.Sleep(2 * time.Minute)
		s.everyRead(s.a)
		s.NotEmpty(s.a.FilesWith(sim.Marker))

		d = s.DeleteMarker()
		s.Sleep(3 * time.Minute)
		s.markerIsGone()
		s.Error(s.UndoSeries(d))
		s.everyRead(s.Hosts...)
	}, purgeInAMinute)
}

func TestCleaningClearsPartsLogsAndLabelFiles(t *testing.T) {
	playSeries(t, func(s *story) {
		s.Sleep(indexWait)
		s.NoError(s.a.Flush()) // so that only the kept log has these rows
		s.b.Stop()             // and this one's is not even open
		s.b.AwaitServing()
		s.NotEmpty(s.a.LabelFiles())
		s.DeleteMarker()
		wrong := firstMetric()
		wrong.MinTime, wrong.MaxTime = s.World.Now().Add(-3*oneDay-time.Hour).UnixMilli(), s.World.Now().UnixMilli()
		s.resend(s.a, s.DeleteSeries(wrong))
		s.AwaitSeriesErased(sim.Doomed)
		s.markerIsGone()
		s.verifiedVia(s.a)

		s.Sleep(2 * indexWait)
		files := s.a.LabelFiles()
		s.NotEmpty(files)
		s.a.Stop()
		s.a.AwaitServing()
		s.Sleep(2 * indexWait)
		s.Subset(s.a.LabelFiles(), files, "a file may list a series of which some rows are left")
		s.everyRead(s.Hosts...)
	})
}

func TestCleaningNamesANodeThatIsAway(t *testing.T) {
	playSeries(t, func(s *story) {
		s.c.Kill()
		s.DeleteMarker()
		s.ErrorContains(s.CleanSeries(s.a, sim.Doomed), string(s.c.ID))
		s.c.AwaitServing()
		s.everyRead(s.c)
		s.Sleep(time.Minute)
		s.markerIsGone()
	}, patientControl)
}

func TestNothingBringsDeletedSeriesBack(t *testing.T) {
	playSeries(t, func(s *story) {
		backups := s.NewPlace()
		s.backUp(s.a, backups, place.Whole)
		oldDisk, lostDisk := s.a.Disk.Durable(), s.b.Disk.Durable()
		s.DeleteMarker()
		s.resend(s.b, s.DeleteSeries(firstMetric()))
		s.AwaitSeriesErased(sim.Doomed)

		s.a.Kill()
		s.a.RollBack(oldDisk)
		s.a.AwaitServing()
		s.unaided()
		s.verifiedVia(s.b)
		_, err := s.Salvage(s.b, lostDisk)
		s.NoError(err)
		_, err = s.Restore(s.c, backups)
		s.NoError(err)
		s.everyRead(s.Hosts...)
		s.Control.Wipe()
		s.Control.Start()
		s.Sleep(2 * time.Minute)
		s.everyRead(s.Hosts...)
		s.markerIsGone()
	})
}

func TestAShippedLogBringsNoDeletedSeriesBack(t *testing.T) {
	playSeries(t, func(s *story) {
		s.c.Kill()
		for range 50 {
			s.save(s.a)
		}
		s.DeleteMarker()
		s.c.AwaitServing()
		s.unaided()
		s.NotZero(s.Stats.Events[sim.ParcelAsked])
		s.everyRead(s.c)
		s.AwaitSeriesErased(sim.Doomed)
		s.markerIsGone()
	}, patientControl, func(s *sim.Settings) { s.Tuning.RepairFlushRows = 5 })
}

func TestANodeThatMissedADeletionOfSeriesNeitherShowsNorLosesRows(t *testing.T) {
	playSeries(t, func(s *story) {
		s.deafen(s.a)
		d := s.DeleteSeries(firstMetric())
		s.Error(s.Write(s.a, s.Covered(d)[:1]), "it has saved the row as one that is deleted")
		s.resend(s.a, d)
		s.everyRead(s.Hosts...)

		s.DeleteMarker()
		s.everyRead(s.a)
		s.NoError(s.UndoSeries(d))
		s.everyRead(s.a)
	}, patientControl)
}

func TestADryRunCountsEachRowOnceAndDeletesNone(t *testing.T) {
	playSeries(t, func(s *story) {
		req := firstMetric()
		req.Selectors = append(req.Selectors, []*labels.Matcher{labels.MustNewMatcher(labels.MatchRegexp, "id", "[01]")})
		var count adminapi.SeriesCount
		s.NoError(s.a.Do(func(ctx context.Context, n *node.Node) (err error) {
			count, err = n.Admin.CountSeries(ctx, req)
			return err
		}))
		s.everyRead(s.a)
		s.Equal(adminapi.SeriesCount{Series: 5, Rows: int64(len(s.Covered(s.DeleteSeries(req))))}, count)
	})
}

func TestANodeThatAloneHearsOfACleaningErasesNothing(t *testing.T) {
	playSeries(t, func(s *story) {
		s.DeleteMarker()
		s.deafen(s.b)
		s.deafen(s.c)
		s.Error(s.CleanSeries(s.a, sim.Doomed))
		s.Sleep(time.Minute)
		s.Contains(strings.Join(s.a.FilesWith(sim.Marker), " "), ".part")
	}, patientControl)
}

// A query has several selections, and the later ones must not find fewer rows than the first.
func TestAReadKeepsItsDeletionsOrIsRefused(t *testing.T) {
	playSeries(t, func(s *story) {
		read := query.AsOneRead(context.Background())
		count := func() (series int, err error) {
			err = s.a.Do(func(_ context.Context, n *node.Node) error {
				answer, err := n.Reader.Select(read, query.Request{Tenant: sim.Doomed, MaxTime: math.MaxInt64})
				series = len(answer.Series)
				return err
			})
			return series, err
		}
		all, err := count()
		s.NoError(err)
		s.DeleteMarker()
		later, err := count()
		s.NoError(err)
		s.Equal(all, later)
		s.AwaitSeriesErased(sim.Doomed)
		_, err = count()
		s.ErrorContains(err, "purged during the query")
	})
}

func TestAKeeperEvaluatesBorrowedRowsThatWereSentAfterADeletion(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.handOver()
		s.save(s.a)
		req := firstMetric()
		req.Tenant = s.Series[0].Tenant
		s.DeleteSeries(req)
		s.save(s.a)
		s.counted(s.Hosts...)
	})
}

func TestAnUnconfirmedDeletionOfSeriesRefusesItsRowsAndPurgesNone(t *testing.T) {
	for name, decide := range map[string]func(*story, *sim.Deletion){
		"it is confirmed": func(s *story, d *sim.Deletion) {
			s.Contains(s.confirm(false).Message, d.IDs[0].String())
			s.Sleep(3 * time.Minute)
			s.markerIsGone()
		},
		"it is undone": func(s *story, d *sim.Deletion) { s.NoError(s.UndoSeries(d)) },
	} {
		t.Run(name, func(t *testing.T) {
			playSeries(t, func(s *story) {
				d := s.DeleteSeries(firstMetric())
				s.loseControlAndADisk()
				s.Sleep(5 * time.Minute)
				s.refusedAsUnconfirmed(time.Hour)
				other := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, rows.MetricName, "m1")}
				s.NotContains(fmt.Sprint(s.Query(s.a, query.Request{Tenant: sim.Doomed, Matchers: other, MaxTime: math.MaxInt64})), "unconfirmed")
				s.ErrorContains(s.CleanSeries(s.a, sim.Doomed), "unconfirmed")
				s.NoError(s.Write(s.b, s.NewRows(s.World.Now().Add(-time.Hour), s.Series[3])))
				s.NotEmpty(s.a.FilesWith(sim.Marker))
				decide(s, d)
				s.Empty(s.c.Node.View.Tenants().Unconfirmed())
			}, purgeInAMinute, patientControl)
		})
	}
}

// The one node that has heard of the undo takes rows. Control then loses its data, and the others bring the deletion back.
func TestRowsOutliveAnUndoThatIsLost(t *testing.T) {
	playSeries(t, func(s *story) {
		d := s.DeleteSeries(firstMetric())
		lifts := []func(){s.deafen(s.b), s.deafen(s.c)}
		s.ErrorContains(s.TryUndoSeries(s.a, d), "too few nodes")
		s.resend(s.a, d)
		s.rebuildWithoutA(func() { lifts[0](); lifts[1]() })
		s.Len(s.b.Node.View.Tenant(sim.Doomed).Series, 1)
		s.everyRead(s.b, s.c)

		s.a.AwaitServing()
		s.NoError(s.UndoSeries(d))
		s.Empty(s.b.Node.View.Tenant(sim.Doomed).Undoing, "an undo that is stored costs writes nothing")
	}, patientControl)
}
