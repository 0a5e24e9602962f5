package sim_test

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/query"
)

// Control is emptied and put back at random, while nodes miss its news and commands fail. A whole answer
// must go by the last command for its tenant that succeeded, or by one that failed after it.
func TestSeedsWithRivalPolicies(t *testing.T) {
	count := *seedCount
	if count == steadySeeds {
		count /= 10
	}
	for i := range uint64(max(count, 1)) {
		seed := *firstSeed + i
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			playSeed(t, seed, func(s *story) {
				newRivalry(s, seed).run()
			}, namesakes, oneControl, patientControl)
		})
	}
}

type rivalry struct {
	*story
	random  *rand.Rand
	backups [][]control.Entry
	// lifts has the hosts that do not hear control.
	lifts map[*sim.Host]func()
	// mayShow and mayHide say what an answer may do with each of the two tenants.
	mayShow, mayHide [2]bool
}

var rivalTenants = [2]string{sim.Doomed, sim.Namesake}

func newRivalry(s *story, seed uint64) *rivalry {
	return &rivalry{story: s, random: rand.New(rand.NewPCG(seed, 0)), lifts: map[*sim.Host]func(){}}
}

// rage takes the random steps, and then leaves a minute of calm.
func (r *rivalry) rage() {
	r.save(r.a)
	r.Sleep(time.Minute)
	r.mayShow, r.backups = [2]bool{true, true}, [][]control.Entry{r.Control.Backup()}
	for range 40 {
		r.step(r.Hosts[r.random.IntN(len(r.Hosts))])
		r.Sleep(time.Duration(math.Pow(10, 4*r.random.Float64())) * time.Millisecond)
		r.check(r.Hosts[r.random.IntN(len(r.Hosts))])
	}
	r.heal()
	r.Sleep(time.Minute)
}

func (r *rivalry) run() {
	r.rage()
	r.Empty(r.Holes(r.a).Doubts, "no node has restarted")
	r.Converge()
	for _, h := range r.Hosts {
		r.check(h)
		r.Equal(r.a.Node.View.ToldTenants(), h.Node.View.Tenants(), "the nodes disagree for good")
	}
	r.undoAll()
}

// undoAll brings both tenants back. The ledger has not been told of the steps' commands, and expects every row.
func (r *rivalry) undoAll() {
	for _, name := range rivalTenants {
		r.NoError(r.SetRetention(name, 0)) // so that it has a policy
		r.NoError(r.DeleteTenant(adminapi.DeleteRequest{Name: name, Undo: true}))
	}
}

func (r *rivalry) step(h *sim.Host) {
	switch choice := r.random.IntN(12); {
	case choice == 0:
		r.loseControl()
	case choice == 1:
		r.backups = append(r.backups, r.Control.Backup())
	case choice < 4:
		r.Control.Restore(r.backups[r.random.IntN(len(r.backups))])
	case choice < 8 && r.lifts[h] != nil:
		r.lifts[h]()
		delete(r.lifts, h)
	case choice < 8:
		r.lifts[h] = r.keepFromControl(h)
	default:
		which, undo := r.random.IntN(2), r.random.IntN(2) == 0
		if try(h, adminapi.DeleteRequest{Name: rivalTenants[which], Undo: undo}) == nil {
			r.mayShow[which], r.mayHide[which] = false, false
		}
		r.mayShow[which], r.mayHide[which] = r.mayShow[which] || undo, r.mayHide[which] || !undo
	}
}

func (r *rivalry) check(via *sim.Host) {
	for which, name := range rivalTenants {
		var answer query.Result
		if via.Do(func(ctx context.Context, n *node.Node) (err error) {
			answer, err = n.Reader.Select(ctx, query.Request{Tenant: name, MinTime: math.MinInt64, MaxTime: math.MaxInt64})
			return err
		}) != nil {
			continue
		}
		if len(answer.Series) > 0 {
			r.True(r.mayShow[which], "%s shows %s, which is deleted", via.Addr, name)
		} else {
			r.True(r.mayHide[which], "%s hides %s, which is not deleted", via.Addr, name)
		}
	}
}
