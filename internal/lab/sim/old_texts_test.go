package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

// Whatever erases the texts of replaced versions has to keep this true.
func TestABackupHasAGroupWhoseLaterVersionsAreLost(t *testing.T) {
	playLibrary(t, func(l library) {
		at, early := l.NewPlace(), map[*sim.Host][]sim.PartFile{}
		l.put("one", "g", "backed_up")
		l.Converge()
		for _, h := range l.Hosts {
			l.NoError(h.Flush())
			early[h] = h.Parts()
		}
		l.backUp(l.a, at, place.Whole)
		l.Sleep(time.Minute)
		l.put("one", "g", "lost")
		l.Sleep(5 * time.Minute)
		for _, h := range l.Hosts {
			l.NoError(h.Flush())
			h.Node.Store.DropLog()
		}
		l.Sleep(5 * time.Second)
		for _, h := range l.Hosts {
			for _, f := range h.Parts() {
				if !slices.ContainsFunc(early[h], func(e sim.PartFile) bool { return f.MaxTime <= e.MaxTime }) {
					for block := range f.Blocks {
						f.RotBlock(block)
					}
				}
			}
		}
		for _, h := range l.Hosts {
			l.NoError(h.Scrub())
		}
		l.Sleep(time.Minute)
		l.acceptEverything()
		l.restore(l.a, at)
		l.has("one/g backed_up")
	}, purgeInAMinute)
}
