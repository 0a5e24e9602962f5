package ingest

import (
	"strings"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Control places shards by the rows that their members commit. A member that is sent more than it can save commits no more
// than any busy node, however much is on offer. So it also tells control whose rows those are.

const (
	// swampAfter is how long trouble must have lasted to be more than one stall. It is newSwampAfter for a tenant that came to the node
	// within newFor: all its series are new, and each second of taking those costs the node several more to index, flush and hand over.
	swampAfter, newSwampAfter, newFor = 5 * time.Second, 250 * time.Millisecond, 30 * time.Second
	// swampGap is the time without any after which it is over.
	swampGap = 3 * time.Second
)

// swamp is a spell in which the node has refused rows, or been late with them. Its tenant is found by
// a majority vote, and so is right whenever one has had over half of their bytes.
type swamp struct {
	mu     sync.Mutex
	tenant string
	lead   int
	// The tenant has led from the uptime since to the uptime last.
	since, last time.Duration
	sure        bool
}

// note reports whether the spell has just lasted long enough.
func (s *swamp) note(tenant string, bytes int, now, enough time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now-s.last > swampGap {
		s.tenant, s.lead = "", 0
	}
	if tenant != s.tenant {
		if s.lead -= bytes; s.lead < 0 {
			s.tenant, s.lead, s.since, s.last, s.sure = strings.Clone(tenant), -s.lead, now, now, false
		}
		return false
	}
	was := s.sure
	s.lead, s.last, s.sure = s.lead+bytes, now, s.sure || now-s.since >= enough
	return s.sure && !was
}

func (s *swamp) by(now time.Duration) (tenant string, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.tenant, s.sure && s.tenant != "" && now-s.last <= swampGap
}

func (r *Router) noteShort(tenant string, bytes int) {
	now, enough := r.rt.Uptime(), swampAfter
	if r.gluts.cameWithin(tenant, newFor, now) && !r.endpoint.Healing(r.view.Self()) { // to a node that has just started, all have
		enough = newSwampAfter
	}
	if r.swamp.note(tenant, bytes, now, enough) {
		r.view.BeatSoon()
	}
}

// noteShortOfCPU notes rows that were refused or late, unless the node has processors to spare, and so is held up by a disk or a peer.
func (r *Router) noteShortOfCPU(tenant string, bytes int) {
	if sched.Crowded(r.rt) {
		r.noteShort(tenant, bytes)
	}
}

// noteIfBehind notes a shipment that came at an uptime, if it has taken long. Routers then hold rows back, so few may be refused.
func (r *Router) noteIfBehind(tenant string, bytes int, came time.Duration) {
	if r.rt.Uptime()-came > slowWrite {
		r.noteShortOfCPU(tenant, bytes)
	}
}

func (r *Router) noteShortOfMemory(tenant string) { r.noteShort(tenant, callBytes) }

// SwampedBy returns the keys of the tenant that sends the node more rows than its processors or its memory can take, or nil.
func (r *Router) SwampedBy() *extent.Range {
	if tenant, ok := r.swamp.by(r.rt.Uptime()); ok {
		return new(rows.TenantRange(tenant))
	}
	return nil
}
