package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Whenever a node gives up its copy of some rows, the bytes of the other copies are read.

// readBackMethod asks a node to read its copy, and readingLife is how long it stands by a reading that nobody asks about.
const readBackMethod, readingLife = "keep.readback", time.Minute

// readings is what tells harm that a host could have found before a deletion from harm that came too late.
type readings struct {
	// struck is when it was last harmed.
	struck time.Duration
	// It has been asked to read its copies from first to last, with no gap of a readingLife.
	first, last time.Duration
}

// noteReadBack notes a packet that is about to reach a host, or to leave it, if that is about reading its copies.
func (c *Cluster) noteReadBack(p simnet.Packet) {
	if p.Method != readBackMethod {
		return
	}
	for _, h := range c.Hosts {
		if now := c.World.Elapsed(); h.Addr == p.To && !p.Reply || h.Addr == p.From && p.Reply {
			if h.readings.first == 0 || now-h.readings.last > readingLife+requestTimeout {
				h.readings.first = now
			}
			h.readings.last = now
		}
	}
}

// mayHaveReadFirst reports whether the host may have read its copies before it was last harmed, and lately said so.
func (h *Host) mayHaveReadFirst() bool {
	r := h.readings
	return r.first > 0 && r.struck >= r.first && h.cluster.World.Elapsed()-r.last < readingLife
}

// checkDeletion requires that three other disks have each row of some writes that a host is about to give up.
// Unlike CheckDisks, it excuses no harm for having gone unnoticed.
func (c *Cluster) checkDeletion(h *Host, writes extent.ByDay) {
	horizon := c.horizon()
	going := slices.DeleteFunc(slices.Clone(c.ledger.rows), func(r *Row) bool {
		return r.saved == never || r.mayBePurged() || r.day() < horizon || !r.isIn(writes.On(r.day()))
	})
	if len(going) == 0 {
		return
	}
	c.Stats.Events["deletion checked"]++
	var late hostSet
	for _, other := range slices.Concat(c.Hosts, c.harm.destroyed) {
		if other.mayHaveReadFirst() {
			late |= other.bit()
		}
	}
	copies := c.audit()
	for _, r := range going {
		if others := (copies[r] | r.struck&late) &^ h.bit(); others.len() < quorum.Replicas {
			c.fail(fmt.Errorf("%s deletes %v, which only %v have", h, r, c.hostsIn(copies[r])))
			return
		}
	}
}

// returnHarmed keeps a node away, mostly until others have taken its place, and brings it back with a bucket that is rotten, empty or away.
func (s *storm) returnHarmed() {
	s.hold(s.targets(), func(h *Host) {
		pick(s.rand, h.Process.Pause, h.Process.Pause, h.Kill, h.Stop)()
		s.note("away for long", h)
		sched.Sleep(s.ctx, s.main, spread(s.rand, 5*time.Second, time.Minute))
		switch parts := h.Parts(); {
		case s.RemoteBucket && s.World.Chance(0.3):
			defer h.LoseBucket(pick(s.rand, Refusing, Silent, SilentOnParts))()
		case s.World.Chance(0.3):
			for _, f := range parts {
				f.Delete()
			}
		case len(parts) > 0:
			f := pick(s.rand, parts...)
			f.RotBlock(s.rand.IntN(len(f.Blocks)))
		}
		h.Process.Resume()
		h.Start()
		s.linger()
	})
}
