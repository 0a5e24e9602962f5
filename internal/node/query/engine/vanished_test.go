package engine

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
)

// loseFirstDisk has the first member, and what it alone knows, give way to the third.
func (d twoDays) loseFirstDisk() {
	synctest.Wait()
	d.Nodes[0].Unproven, d.Nodes[2].Unproven = true, false
	d.Nodes[0].Drop(extent.All, 3)
}

func TestTheStepsOfAVanishedWriteAreReadAgain(t *testing.T) {
	inBubble(t, func(d twoDays) {
		d.Nodes[2].Unproven = true
		d.Write(d.rows("unsaved", 90, 90), d.Nodes[0])
		d.counts(0, 2881, 2881)
		d.Write(d.rows("late", 2000, 2000)) // the result is stored again, with reused steps
		d.counts(0, 2882, 61)
		d.loseFirstDisk()
		d.counts(1, 2881, 1440)
		d.counts(1, 2881, 0)
	})
}

// A scan also reads the writes that come while it runs, of which no poll has heard.
func TestAWriteThatCameDuringAScanMayVanishToo(t *testing.T) {
	inBubble(t, func(d twoDays) {
		lone := d.Nodes[0]
		d.Nodes[2].Unproven = true
		lone.Flush()
		d.Write(d.rows("unsaved", 89, 89))
		lone.Disk.SetHook(func(op simdisk.Op) error {
			if op.Kind == simdisk.Read && strings.Contains(op.Name, ".part") {
				lone.Disk.SetHook(nil)
				d.Write(d.rows("unsaved", 90, 90), lone)
				synctest.Wait() // for the polls that are under way
				lone.Unproven, d.Nodes[2].Unproven = true, false
			}
			return nil
		})
		d.counts(0, 2882, 2882)
		d.loseFirstDisk()
		d.counts(1, 2881, 1441)
	})
}
