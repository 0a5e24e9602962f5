package index

import (
	"context"
	"errors"

	"github.com/corvane-telemetry/stemma/internal/storage/wal"
)

const (
	// burstBytes is the most of a checkpoint that goes to the disk at once, with commits waiting.
	burstBytes = 128 << 10
	// maxRounds is how often a checkpoint catches up with the edits before it makes them wait.
	maxRounds = 8
	// draftName is a large checkpoint while it is being written.
	draftName = FileName + ".next" + wal.TempSuffix
)

// backlog is a large checkpoint and the edits that have been committed since, as far as they are yet to be written.
type backlog struct {
	records [][]byte
}

func encodeAll(edits []*Edit) [][]byte {
	records := make([][]byte, len(edits))
	for i, e := range edits {
		records[i] = e.Encode()
	}
	return records
}

func isBurst(records [][]byte) bool {
	var bytes int
	for _, r := range records {
		bytes += len(r)
	}
	return bytes <= burstBytes
}

// CheckpointDue reports whether Commit has left a checkpoint for WriteCheckpoint.
func (f *File) CheckpointDue() bool { return f.backlog != nil }

// WriteCheckpoint writes the checkpoint that is due, at the pace of the work of ctx, and puts it in the file's place.
// Commits go on meanwhile: it touches f only between a call of hold, which takes the lock that guards f, and its release.
// After a failure the next checkpoint waits for as many edits again.
func (f *File) WriteCheckpoint(ctx context.Context, hold func() (release func())) (err error) {
	release := hold()
	due := f.backlog
	if release(); due == nil {
		return nil
	}
	defer func() {
		defer hold()()
		if f.backlog == due {
			f.backlog, f.base = nil, f.Size()
		}
	}()
	draft, err := wal.NewDraft(ctx, replacing{f.dir, f}, draftName, Magic, f.rt.Uint64())
	if err != nil {
		return err
	}
	defer draft.Discard()
	for round := 0; ; round++ {
		release := hold()
		if f.backlog != due { // the file has been given up, and the next commit starts another
			release()
			return nil
		}
		records := due.records
		if due.records = nil; isBurst(records) || round == maxRounds {
			defer release()
			return f.adopt(draft.Install(FileName, f.format, records))
		}
		release()
		if err := draft.Add(records); err != nil {
			return err
		}
	}
}

// adopt takes the outcome of an attempt to replace the file.
func (f *File) adopt(w *wal.Writer, err error) error {
	if err == nil || errors.Is(err, wal.ErrMaybeReplaced) {
		f.Close()
	}
	if err == nil {
		f.writer, f.base = w, w.Size()
	}
	return err
}
