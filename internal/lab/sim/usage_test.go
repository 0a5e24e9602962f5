package sim_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/ask"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/usage/billing"
)

// activeSeries returns the first tenant's, and what the count says that it left out.
func (s *story) activeSeries(via *sim.Host) (series int, uncounted []string) {
	s.NoError(via.Do(func(ctx context.Context, n *node.Node) error {
		list, err := n.Admin.Tenants(ctx)
		if uncounted = list.Uncounted; len(list.Tenants) > 0 {
			series = int(list.Tenants[0].ActiveSeries)
		}
		return err
	}))
	return series, uncounted
}

func TestUsageIsCountedByAMemberThatHasEveryRow(t *testing.T) {
	play(t, func(s *story) {
		for i, behind := range s.Hosts {
			via := s.Hosts[(i+1)%len(s.Hosts)]
			s.drop(replication(behind))
			s.drop(fetches(behind))
			s.NoError(s.Write(via, s.NewRows(s.World.Now(), s.Series[i])))
			series, uncounted := s.activeSeries(via)
			s.Equal(i+1, series)
			s.Empty(uncounted)
			s.unaided()
		}
	}, oneLargeTenant)
}

func TestUsageWarnsWhileItsRowsAreLost(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(1, s.Hosts...)
		s.loseEveryPart()
		s.Await("there is a hole", func() bool { return len(s.Holes(s.a).Holes) > 0 })
		requireThree := func(warnings int) {
			s.NoError(s.Write(s.a, s.NewRows(s.World.Now(), s.Series[:3]...)))
			series, uncounted := s.activeSeries(s.b)
			s.Equal(3, series)
			s.Len(uncounted, warnings)
		}
		requireThree(1)
		s.NoError(s.Accept(s.a, adminapi.AcceptRequest{All: true, Reason: "test"}))
		s.Converge()
		requireThree(1)
		s.Sleep(40 * time.Minute)
		requireThree(0)
	}, oneLargeTenant, oneControl, partsOnly)
}

// booksInMemory keeps usage out of the cluster, whose ledger allows only the rows that it has sent.
func booksInMemory(failing *bool) billing.Rows {
	var saved []query.Series
	return billing.Rows{
		Write: func(_ context.Context, b *rows.Batch) error {
			if *failing {
				return errors.New("the disks are full")
			}
			for i := range b.Len() {
				series := query.Series{Series: b.Series[i].Series()}
				series.Append(b.Times[i], b.Values[i], "")
				saved = append(saved, series)
			}
			return nil
		},
		Stream: func(_ context.Context, req query.Request, each func(query.Series) error) (_ query.Gaps, err error) {
			for _, series := range saved {
				if req.Matchers[0].Matches(rows.LabelValue(series.Labels, rows.MetricName)) {
					err = errors.Join(err, each(series))
				}
			}
			return query.Gaps{}, err
		},
	}
}

// meter has the present nodes keep usage, which they cannot save while failing is set. It returns what asks a for today's notes.
func (s *story) meter(failing *bool) (notes func() (string, error)) {
	books := booksInMemory(failing)
	for _, h := range s.Hosts {
		s.NoError(h.Do(func(_ context.Context, n *node.Node) error {
			n.Admin.Billing = billing.New(billing.Config{
				Peers: ask.Peers{Runtime: h.Process, Endpoint: n.Endpoint, View: n.View}, Dir: n.Dir, Log: slog.New(slog.DiscardHandler),
				Overview: n.Session.Overview, DiskLost: n.Session.DiskLost, Rows: books, Routes: n.Session.Routes,
			})
			return nil
		}))
	}
	notes = func() (text string, err error) {
		err = s.a.Do(func(ctx context.Context, n *node.Node) error {
			r, err := n.Admin.Billing.Report(ctx, billing.Request{})
			if err == nil {
				text = fmt.Sprint(r.Notes)
			}
			return err
		})
		return text, err
	}
	s.NotContains(s.noted(notes()), "may lack")
	return notes
}

func (s *story) noted(notes string, err error) string {
	s.NoError(err)
	return notes
}

func TestUsageIsMarkedForANodeThatOnlyControlKnows(t *testing.T) {
	play(t, func(s *story) {
		notes := s.meter(new(false))
		s.drop(calls(s.a, "control.beat"))
		s.Sleep(10 * time.Second) // for the beat that is waiting
		h := s.AddHost()
		h.AwaitServing()
		s.Contains(s.noted(notes()), h.ID+" did not answer")
		s.drop(calls(s.a, "control."))
		s.Contains(s.noted(notes()), "control did not name the nodes")
	})
}

func TestUsageIsMarkedForANodeThatCameAndWentWhileNoneCouldBeSaved(t *testing.T) {
	play(t, func(s *story) {
		failing := false
		notes := s.meter(&failing)
		refusedAfter := func(d time.Duration) {
			s.Sleep(d)
			_, err := notes()
			s.ErrorContains(err, "cannot be saved")
		}
		failing = true
		refusedAfter(0)
		h := s.AddHost()
		h.AwaitServing()
		h.Destroy()
		s.Forget(h.ID)
		refusedAfter(30 * time.Second)
		refusedAfter(4 * time.Minute)
		failing = false
		s.Contains(s.noted(notes()), "may lack what "+h.ID)
	})
}

func TestRowsThatAreBeingMovedAreBilledOnce(t *testing.T) {
	playShelved(t, func(s *shelved) {
		stored := func() (bytes int64) {
			s.NoError(s.a.Do(func(ctx context.Context, n *node.Node) error {
				levels, _ := n.Admin.Usage.Levels(ctx)
				for _, l := range levels {
					bytes += l.Bytes
				}
				return nil
			}))
			return bytes
		}
		before := stored()
		s.Positive(before)
		s.delay(time.Second, func(p simnet.Packet) bool { return p.Method == "keep.inventory" })
		s.NoError(s.Drain(s.c.ID, false))
		for len(closedRows(s.c)) > 0 {
			s.LessOrEqual(stored(), before)
			s.Sleep(100 * time.Millisecond)
		}
		s.Equal(before, stored())
	})
}
