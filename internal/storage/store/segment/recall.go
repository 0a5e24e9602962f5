package segment

import (
	"sync"
	"sync/atomic"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/wal"
)

// definers lets a scanned segment be read without its series in memory. The process that wrote
// it may have had far more. Once they no longer fit, each write's labels are read again from the log.
type definers struct {
	mu        sync.Mutex
	refs      rows.Definers
	locations []wal.Location // of the writes that refs has noted
	noted     map[int64]bool // their offsets
	// alone says that the decoder has been emptied, though it is not stale.
	alone atomic.Bool
}

// note reads which series a write defines, unless it has been noted.
func (d *definers) note(p wal.Location, body []byte) error {
	if !rows.Defines(body) {
		return nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.noted[p.Offset] {
		return nil
	}
	d.locations, d.noted[p.Offset] = append(d.locations, p), true
	return d.refs.Note(len(d.locations)-1, body)
}

// outgrown notes a write of a scanned segment, and reports whether the decoder can no longer be used.
func (s *Segment) outgrown(p wal.Location, body []byte) (bool, error) {
	if s.definers == nil {
		return false, nil
	}
	return s.definers.alone.Load() || s.decoder.ForgetIfStale(), s.definers.note(p, body)
}

// ForgetSeries frees the memory of a copied segment's series. Every entry that Defines must have been through Read or Learn.
func (s *Segment) ForgetSeries() {
	s.definers.alone.Store(true)
	s.decoder.Forget()
}

// recall returns a decoder with the labels that a write needs from earlier ones.
func (s *Segment) recall(body []byte) (*rows.Decoder, error) {
	s.definers.mu.Lock()
	r, err := s.definers.refs.Recall(s.table, body)
	locations := s.definers.locations
	s.definers.mu.Unlock()
	if err != nil {
		return nil, err
	}
	var scratch []byte
	for _, n := range r.Batches {
		earlier, err := s.body(locations[n], &scratch)
		if err == nil {
			err = r.Skim(earlier)
		}
		if err != nil {
			return nil, err
		}
	}
	return r.Decoder, nil
}
