package sim_test

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/ask"
	"github.com/corvane-telemetry/stemma/internal/node/memo"
)

func TestANodeThatMissesADeletionAndItsUndoBringsBackNoMemos(t *testing.T) {
	playTenants(t, func(s *story) {
		memos := map[*sim.Host]*memo.Service{}
		for _, h := range s.Hosts {
			peers := ask.Peers{Runtime: h.Process, Endpoint: h.Node.Endpoint, View: h.Node.View}
			memos[h] = memo.New(memo.Config{Peers: peers, Holders: h.Node.Quota.Members, AskControl: h.Node.Session.PresentTenants})
			h.Process.Go(func() { memos[h].Run(context.Background()) })
		}
		send := func(name string) (b memo.Batch) {
			b.Metadata, b.Exemplars = []memo.Metadata{{Metric: name}}, []memo.Exemplar{{Time: s.World.Now().UnixMilli()}}
			s.NoError(s.a.Do(func(context.Context, *node.Node) error {
				memos[s.a].Add(sim.Doomed, b)
				return nil
			}))
			s.Sleep(2 * time.Second)
			return b
		}
		shown := func(want memo.Batch) {
			for _, h := range s.Hosts {
				s.NoError(h.Do(func(ctx context.Context, _ *node.Node) error {
					got, _, err := memos[h].Find(ctx, memo.Query{Tenant: sim.Doomed})
					s.NoError(err)
					s.Equal(want.Metadata, got.Metadata)
					got, _, err = memos[h].Find(ctx, memo.Query{Tenant: sim.Doomed, Series: []string{""}, MaxTime: math.MaxInt64})
					s.Equal(want.Exemplars, got.Exemplars)
					return err
				}))
			}
		}
		shown(send("before"))
		s.c.Isolate()
		for _, undo := range []bool{false, true} {
			s.NoError(s.a.Do(func(ctx context.Context, n *node.Node) error {
				_, err := n.Admin.DeleteTenant(ctx, adminapi.DeleteRequest{Name: sim.Doomed, Reason: "a mistake", Undo: undo})
				return err
			}))
		}
		alone := func() (got memo.Batch, warnings []string, err error) {
			err = s.c.Do(func(ctx context.Context, _ *node.Node) (err error) {
				got, warnings, err = memos[s.c].Find(ctx, memo.Query{Tenant: sim.Doomed})
				return err
			})
			return got, warnings, err
		}
		_, _, err := alone()
		s.ErrorContains(err, "may have been deleted")
		s.heal()
		s.Converge()
		shown(memo.Batch{})
		shown(send("after"))
		s.a.Kill()
		s.b.Kill()
		got, warnings, err := alone()
		s.NoError(err, "control stands in for a second holder")
		s.Len(got.Metadata, 1)
		s.Len(warnings, 1)
	})
}
