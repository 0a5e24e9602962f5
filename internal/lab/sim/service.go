package sim

import (
	"math/bits"
	"slices"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// Service is how many requests of one kind were served.
type Service struct {
	// Share is of all that reached a running node.
	Share
	// Owed leaves out those that faults plainly forbid: any that begins or ends while they hold down nodes of two
	// zones, and any that names a hole, a doubt or an accepted loss. Other checks require that faults have earned those.
	Owed Share
}

func (s Service) plus(o Service) Service { return Service{s.Share.plus(o.Share), s.Owed.plus(o.Owed)} }

// beginRequest returns the function that counts a request once it has ended.
func (c *Cluster) beginRequest(s *Service) (end func(error)) {
	forbidden := c.zonesDown() > 1
	return func(err error) {
		s.count(err == nil)
		if !forbidden && c.zonesDown() <= 1 && (err == nil || !strings.Contains(err.Error(), "see `stemma holes`")) {
			s.Owed.count(err == nil)
		}
	}
}

// zonesDown counts the zones in which a fault keeps some node stopped or frozen, or has taken the disk of one that
// has yet to recover or be replaced. A node that exits by itself does not count.
func (c *Cluster) zonesDown() int {
	var zones uint
	for _, h := range c.Hosts {
		if h.busy && (!h.Running() || h.Process.Paused()) || c.harm.forgetful&h.bit() != 0 && !h.provenEverywhere() {
			zones |= 1 << h.zone()
		}
	}
	for _, h := range c.harm.destroyed {
		if slices.ContainsFunc(c.Table(), func(r *quorum.Record) bool { return r.Member(h.ID) != nil }) {
			zones |= 1 << h.zone()
		}
	}
	return bits.OnesCount(zones)
}

func (h *Host) provenEverywhere() bool {
	return h.Serving() && !slices.ContainsFunc(h.Node.View.Mine(), func(r *quorum.Record) bool { return r.Member(h.ID) != nil && !h.Node.View.Proven(r) })
}
