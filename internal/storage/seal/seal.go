// Package seal mirrors what a node knows, and which shards it has proven, into
// memory that outlives the process. It is the evidence of rule 7 of "Who may
// vouch"; docs/formats/seal.md gives the bytes.
//
// A mirror is either complete or absent: after any method of Mirror returns
// nil, Read finds everything it was ever given, or finds nothing.
package seal

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/storage/wal"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// FileName is the mirror's name in its directory.
	FileName = "mirror"
	// Magic opens a mirror.
	Magic wal.Magic = "STSL"

	// slackBytes is how far a mirror may outgrow twice its first size before it is written afresh.
	slackBytes = 256 << 10
	// retryUpdates is how many updates pass before a removed mirror is tried again.
	retryUpdates = 1000
)

// Day is known writes of one day, and those that this node coordinated and will never report as saved.
type Day struct {
	Day       extent.Day
	Known     extent.Known
	Abandoned extent.Extent
}

// Promise says that no write of one of this start's streams, after Last, has been reported as saved.
type Promise struct {
	Day  extent.Day
	Keys extent.Range
	Last extent.WriteID
}

// promises has the highest Promise of each stream.
type promises map[extent.StreamID]Promise

func (ps promises) raise(p Promise) {
	if p.Last.Seq >= ps[p.Last.Stream].Last.Seq {
		ps[p.Last.Stream] = p
	}
}

func (ps promises) sorted() []Promise {
	return slices.SortedFunc(maps.Values(ps), func(a, b Promise) int { return cmp.Compare(a.Last.Stream, b.Last.Stream) })
}

// Mirror keeps one start's mirror up to date. It is not safe for concurrent use.
type Mirror struct {
	dir      disk.Dir
	rt       sched.Runtime
	known    func() []Day
	seal     quorum.Seal
	promises promises

	file    *wal.Writer // nil while there is no complete mirror
	absent  bool        // file is nil, and what was left of it has been removed
	limit   int64       // the size at which file is written afresh
	skipped int         // updates since file became nil
}

// NewMirror returns a Mirror that Rewrite must start. known returns everything
// given to Add so far, less what the node has since dropped. If dir is nil, the
// Mirror does nothing.
func NewMirror(dir disk.Dir, rt sched.Runtime, seal quorum.Seal, known func() []Day) *Mirror {
	return &Mirror{dir: dir, rt: rt, seal: seal, known: known, promises: promises{}}
}

// Intact reports whether a complete mirror exists.
func (m *Mirror) Intact() bool { return m.file != nil }

// Add mirrors newly durable writes. If it fails, a stale mirror may be left,
// and the writes must not be acknowledged.
func (m *Mirror) Add(days []Day) error { return m.update(encodeDays(days)) }

// Raise mirrors promises. If it fails, their writes must not be reported as saved.
func (m *Mirror) Raise(promises []Promise) error {
	if m.dir == nil {
		return nil
	}
	for _, promise := range promises {
		m.promises.raise(promise)
	}
	return m.update(encodePromises(promises))
}

// Expire leaves the promises of the days before horizon out of the next Rewrite.
func (m *Mirror) Expire(horizon extent.Day) {
	maps.DeleteFunc(m.promises, func(_ extent.StreamID, promise Promise) bool { return promise.Day < horizon })
}

// SetProofs replaces the list of proven shards.
func (m *Mirror) SetProofs(proofs []quorum.Proof) error {
	m.seal.Proofs = proofs
	return m.update([][]byte{encodeSeal(m.seal)})
}

// Rewrite atomically replaces the mirror with the current state. It is how
// writes that the node has dropped leave the mirror.
func (m *Mirror) Rewrite() error { return m.rewrite(nil) }

// Close leaves the mirror for the next start.
func (m *Mirror) Close() {
	if m.file != nil {
		_ = m.file.Close() // nothing is buffered
		m.file = nil
	}
}

func (m *Mirror) update(records [][]byte) error {
	if m.file == nil {
		if m.skipped++; m.absent && m.skipped < retryUpdates {
			return nil
		}
	}
	if m.file == nil || m.file.Size() > m.limit {
		return m.rewrite(records)
	}
	for _, record := range records {
		if _, err := m.file.Add(record, nil); err != nil {
			return m.remove(err)
		}
	}
	if err := m.file.Write(); err != nil {
		return m.remove(err)
	}
	return nil
}

func (m *Mirror) rewrite(more [][]byte) (err error) {
	if m.dir == nil {
		return nil
	}
	m.Close()
	records := slices.Concat(encodeDays(m.known()), encodePromises(m.promises.sorted()), [][]byte{encodeSeal(m.seal)}, more)
	if m.file, err = wal.Create(m.dir, FileName, Magic, m.rt.Uint64(), records...); err != nil {
		return m.remove(err)
	}
	m.absent, m.limit = false, 2*m.file.Size()+slackBytes
	return nil
}

// remove gives up a mirror that cause kept from being updated.
func (m *Mirror) remove(cause error) error {
	m.Close()
	err := m.dir.Remove(FileName)
	m.absent, m.skipped = err == nil || errors.Is(err, fs.ErrNotExist), 0
	if m.absent {
		return nil
	}
	return fmt.Errorf("mirror can be neither updated nor removed: %w", errors.Join(cause, err))
}
