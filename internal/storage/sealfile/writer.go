// Package sealfile reads and writes a node's seal, which shows that a restarted node has forgotten no write.
//
// A disk can come back older than it was, and nothing on it would show that. So before each acknowledgement the node also adds
// the write to a file in tmpfs, which outlives the process but not a reboot. A start that finds it whole may vouch without
// first asking its partners. That is rule 7 of docs/replication.md, and docs/formats/mirror.md gives the bytes.
//
// A seal is either complete or absent: after any method of Writer returns
// nil, Read finds everything it was ever given, or finds nothing.
package sealfile

import (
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
	// FileName is the seal's name in its directory. Every release looks for this one.
	FileName = "mirror"
	// Magic opens a seal.
	Magic wal.Magic = "STSL"

	// slackBytes is how far a seal may outgrow twice its first size before it is written afresh.
	slackBytes = 256 << 10
	// saltedBytes is how far into a seal each update repeats the salt, so that the loss of its first page spares the rest.
	saltedBytes = 8 << 10
	// retryUpdates is how many updates pass before a removed seal is tried again.
	retryUpdates = 1000
)

// Day is known writes of one day, and those that this node coordinated and will never report as saved.
type Day struct {
	Day       extent.Day
	Known     extent.Known
	Abandoned extent.Extent
}

// Writer keeps one start's seal up to date. It is not safe for concurrent use.
type Writer struct {
	dir      disk.Dir
	rt       sched.Runtime
	known    func() []Day
	seal     quorum.Seal
	promises promises

	file    *wal.Writer // nil while there is no complete seal
	absent  bool        // file is nil, and what was left of it has been removed
	limit   int64       // the size at which file is written afresh
	skipped int         // updates since file became nil
}

// NewWriter returns a Writer that Rewrite must start. known returns everything
// given to Add so far, less what the node has since dropped. If dir is nil, the
// Writer does nothing.
func NewWriter(dir disk.Dir, rt sched.Runtime, seal quorum.Seal, known func() []Day) *Writer {
	return &Writer{dir: dir, rt: rt, seal: seal, known: known, promises: promises{}}
}

// Intact reports whether a complete seal exists.
func (w *Writer) Intact() bool { return w.file != nil }

// Add records newly durable writes. If it fails, a stale seal may be left,
// and the writes must not be acknowledged.
func (w *Writer) Add(days []Day) error {
	if w.dir == nil {
		return nil
	}
	return w.update(encodeDays(days))
}

// Raise records promises. If it fails, their writes must not be reported as saved.
func (w *Writer) Raise(promises []Promise) error {
	if w.dir == nil {
		return nil
	}
	var records [][]byte
	for _, promise := range promises {
		skipped := w.promises.overtaken(promise)
		w.promises.skip(skipped)
		w.promises.raise(promise)
		records = append(appendSkipped(records, skipped), encodePromise(promise))
	}
	return w.update(records)
}

// Expire leaves the promises of the days before horizon out of the next Rewrite.
func (w *Writer) Expire(horizon extent.Day) {
	maps.DeleteFunc(w.promises, func(_ extent.StreamID, promise promised) bool { return promise.Day < horizon })
}

// SetProofs replaces the list of proven shards.
func (w *Writer) SetProofs(proofs []quorum.Proof) error {
	w.seal.Proofs = proofs
	return w.update([][]byte{encodeSeal(w.seal)})
}

// SetStart replaces the generation and the start count.
func (w *Writer) SetStart(generation, start uint64) error {
	w.seal.Generation, w.seal.Start = generation, start
	return w.update([][]byte{encodeSeal(w.seal)})
}

// SetShards replaces the list of stored records. If it fails, nothing may be acknowledged at their epochs.
func (w *Writer) SetShards(shards []quorum.Ref) error {
	w.seal.Shards = shards
	return w.update([][]byte{encodeSeal(w.seal)})
}

// SetPolicies replaces the version of the tenants' policies.
func (w *Writer) SetPolicies(version quorum.Epoch) error {
	w.seal.Policies = version
	return w.update([][]byte{encodeSeal(w.seal)})
}

// Rewrite atomically replaces the seal with the current state. It is how
// writes that the node has dropped leave the seal.
func (w *Writer) Rewrite() error { return w.rewrite(nil) }

// Close leaves the seal for the next start.
func (w *Writer) Close() {
	if w.file != nil {
		_ = w.file.Close() // nothing is buffered
		w.file = nil
	}
}

func (w *Writer) update(records [][]byte) error {
	if w.file == nil {
		if w.skipped++; w.absent && w.skipped < retryUpdates {
			return nil
		}
	}
	if w.file == nil || w.file.Size() > w.limit {
		return w.rewrite(records)
	}
	return w.append(records)
}

func (w *Writer) append(records [][]byte) error {
	for _, record := range records {
		if _, err := w.file.Add(record, nil); err != nil {
			return w.remove(err)
		}
	}
	if len(records) > 0 && w.file.Size() < saltedBytes {
		w.file.AddSalt()
	}
	if err := w.file.Write(); err != nil {
		return w.remove(err)
	}
	return nil
}

func (w *Writer) rewrite(more [][]byte) (err error) {
	if w.dir == nil {
		return nil
	}
	w.Close()
	records := slices.Concat(encodeDays(w.known()), encodePromises(w.promises.sorted()), [][]byte{encodeSeal(w.seal)}, more)
	if w.file, err = wal.Create(w.dir, FileName, Magic, w.rt.Uint64(), records...); err != nil {
		return w.remove(err)
	}
	w.absent, w.limit = false, 2*w.file.Size()+slackBytes
	w.file.AddSalt()
	return w.append(nil)
}

// remove gives up a seal that cause kept from being updated.
func (w *Writer) remove(cause error) error {
	w.Close()
	err := w.dir.Remove(FileName)
	w.absent, w.skipped = err == nil || errors.Is(err, fs.ErrNotExist), 0
	if w.absent {
		return nil
	}
	return fmt.Errorf("seal can be neither updated nor removed: %w", errors.Join(cause, err))
}
