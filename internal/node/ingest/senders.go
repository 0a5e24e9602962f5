package ingest

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// The definitions of all senders together may take sendersShare of the table's bound, by its denominator, or leastSendersBytes.
	// One takes under a byte if it comes in the order in which this node first saw the series, and about 30 if not.
	sendersShare, leastSendersBytes = 4, 16 << 20
	// senderLife is how long a sender's series are remembered, so that those which have ended are let go.
	senderLife = time.Hour
	// trimEvery is how often both are enforced while shipments arrive.
	trimEvery = time.Second
)

// sender is the series that one process has defined to this one.
type sender struct {
	session uint64
	labels  *rows.Decoder
	expires time.Duration // uptime
}

// senders may forget any sender at any time, which then defines its series again.
type senders struct {
	mu      sync.Mutex
	byNode  map[quorum.NodeID]sender
	trimmed time.Duration // uptime
}

// receive decodes a shipment with its sender's labels.
func (r *Router) receive(from quorum.NodeID, msg *shipment) ([]parcel, error) {
	if err := r.cfg.Overloaded(); err != nil {
		return nil, err
	}
	r.view.OverhearLines(msg.Lines)
	return unpack(r.senders.labels(r.rt, r.cfg.Table, from, msg.Session), &r.records, msg)
}

func (s *senders) labels(rt sched.Runtime, table *rows.SeriesTable, from quorum.NodeID, session uint64) *rows.Decoder {
	s.mu.Lock()
	defer s.mu.Unlock()
	now, room := rt.Uptime(), int(max(table.MaxBytes()/sendersShare, leastSendersBytes))
	if now-s.trimmed >= trimEvery {
		s.trim(now, room)
	}
	known, ok := s.byNode[from]
	if !ok || known.session != session {
		if s.byNode == nil {
			s.byNode = map[quorum.NodeID]sender{}
		}
		known = sender{session, rows.NewLinkDecoder(table, room), now + sched.Jitter(rt, senderLife)}
		s.byNode[from] = known
	}
	return known.labels
}

// trim forgets the senders that have expired or gone stale, and those that do not fit.
func (s *senders) trim(now time.Duration, room int) {
	s.trimmed = now
	for _, node := range slices.Sorted(maps.Keys(s.byNode)) {
		known := s.byNode[node]
		if size := known.labels.Bytes(); known.expires > now && !known.labels.Stale() && size <= room {
			room -= size
		} else {
			delete(s.byNode, node)
		}
	}
}
