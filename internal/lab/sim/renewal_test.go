package sim_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/node/ruler"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

// putInTwoCalls returns how many versions the load has added.
func (l library) putInTwoCalls(expr string) (versions int) {
	l.do(func(ctx context.Context, r *ruler.Ruler) error {
		ticket, err := r.PreparePut(ctx, sim.Ruled, "one", groupOf("g", expr), 1)
		if versions = ticket.Groups; err != nil || versions == 0 {
			return err
		}
		return r.FinishPut(ctx, sim.Ruled, "one", groupOf("g", expr), 1, ticket)
	})
	return versions
}

func TestAnUnchangedLoadOutranksWhatARollbackHid(t *testing.T) {
	for name, hide := range map[string]func(library){
		"an edit":    func(l library) { l.put("one", "g", "hidden") },
		"a deletion": func(l library) { l.remove("one", "") },
	} {
		t.Run(name, func(t *testing.T) {
			playLibrary(t, func(l library) {
				l.put("one", "g", "wanted")
				l.Converge()
				at, putBack := l.NewPlace(), l.CopySite()
				l.Converge()
				hide(l)
				l.backUp(l.a, at, place.Whole)
				putBack()
				for _, h := range l.Hosts {
					h.AwaitServing()
				}
				l.Sleep(10 * time.Second)
				l.put("one", "g", "wanted")
				l.restore(l.a, at)
				l.has("one/g wanted")
			})
		})
	}
}

func TestARenewalIsNoChange(t *testing.T) {
	playLibrary(t, func(l library) {
		running := func() (version uint64) {
			l.Sleep(30 * time.Second)
			l.do(func(ctx context.Context, r *ruler.Ruler) error {
				states, _, err := r.Report(ctx, sim.Ruled)
				l.Len(states, 1)
				version = states[0].Version
				return err
			})
			return version
		}
		for i := range 9 { // of the ten changes that the limit allows
			l.putInTwoCalls(fmt.Sprint("v", i))
		}
		before := running()
		for range 2 {
			l.Hosts[0].Kill() // which takes the loads
			l.Converge()
			l.Equal(1, l.putInTwoCalls("v8"))
			l.Zero(l.putInTwoCalls("v8"), "one renewal serves until the next start")
			l.Equal(before, running())
		}
		l.putInTwoCalls("tenth")
		l.Greater(running(), before)
	})
}

func TestARenewalNeedsNoRoomUnderTheLimitOnChanges(t *testing.T) {
	playLibrary(t, func(l library) {
		for i := range 25 {
			l.put("one", "g", fmt.Sprint("v", i))
		}
		l.Sleep(time.Second)
		l.Hosts[0].Kill()
		l.Converge()
		l.Equal(1, l.putInTwoCalls("v24"), "under a limit that has been lowered to ten")
	})
}
