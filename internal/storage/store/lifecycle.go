package store

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/storage/sealfile"
	"github.com/corvane-telemetry/stemma/internal/storage/store/index"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Start is what control made of a Boot.
type Start struct {
	// Disk is the disk's id from now on.
	Disk uint64
	// Commits is the highest count that any witness saw.
	Commits uint64
	// BehindSeal is what the method of that name said of the node's own keys.
	BehindSeal bool
	// UseSeal says that the seal which Open found is of the node's latest start. Only then are its unpromised writes abandoned.
	UseSeal bool
	// Formed says that the cluster has formed. Any seal of the node's own is then merged into known, however old or damaged.
	Formed  bool
	Cluster quorum.ClusterID
	// Seal starts the new seal.
	Seal quorum.Seal
	// Meta, if set, is stored as by SetMeta.
	Meta []byte
}

// Begin puts an opened store to work, until Close. In one durable step it takes
// the disk id, raises the commit count above start.Commits and merges the old
// seal. It then reconciles the index with the bucket and starts a new seal.
// After an error it may be called again. ctx bounds only the call.
func (s *Store) Begin(ctx context.Context, start Start) (err error) {
	if s.found == nil {
		return errors.New("store has already begun")
	}
	defer func() {
		if disk.Full(err) {
			s.dropRetired() // to make room for the next call
		}
	}()
	s.keepFound(start)
	if err := s.requireListing(ctx, start); err != nil {
		return err
	}
	if err := s.secureFound(); err != nil {
		return fmt.Errorf("sync the log: %w", err)
	}
	if err := s.edit(&pendingEdit{Edit: s.startEdit(start)}); err != nil {
		return err
	}
	merged, err := s.mergeAside(start)
	if err != nil {
		return err
	}
	deletesPending := s.boot.Behind(start.Commits) && slices.ContainsFunc(s.found.objects, isPart)
	s.locked(func() { s.deletesPending = deletesPending })
	if err := s.reconcileWithListing(ctx); err != nil {
		return fmt.Errorf("check the bucket: %w", err)
	}
	if s.cfg.Seal != nil {
		s.anchor(&start.Seal)
		s.keepUnreadSeal(start.Cluster)
	}
	writer := sealfile.NewWriter(s.cfg.Seal, s.rt, start.Seal, s.allKnown)
	if err := writer.Rewrite(); err != nil {
		return err
	}
	if writer.Intact() {
		for _, name := range merged {
			_ = s.cfg.Seal.Remove(name) // merging it again does no harm
		}
	}
	release := hold(s.sealing)
	s.sealFile = writer
	release()

	s.planReplay(s.found.replay)
	_ = s.fillReserves() // a full disk takes no commits, but does all else
	jobs, unlisted := s.found.replay, s.found.unlisted
	ctx, stop := context.WithCancel(context.Background())
	s.locked(func() {
		s.found, s.stop, s.state, s.replaying = nil, stop, running, len(jobs) > 0
		for _, d := range s.days {
			d.show()
		}
		s.noteReplaying()
		s.isBegun.Store(true)
		s.isAtWork.Store(true)
	})
	for _, task := range []func(context.Context){
		s.pipeline.Run, s.runIndexer, s.runFlusher, s.runJanitor, s.runRechecker, s.runRereader, s.runScrubber, s.runOpener,
		s.runCheckpointer, s.runReplayer,
	} {
		s.tasks.Go(func() { task(ctx) })
	}
	s.tasks.Go(func() { s.replay(ctx, jobs, func(bool) { s.replaying = false }) })
	if unlisted != nil {
		s.tasks.Go(func() { s.reconcileLater(ctx) })
	}
	if deletesPending {
		s.tasks.Go(func() { s.runRelister(ctx) })
	}
	return nil
}

// secureFound makes durable what a killed process may have left only in the page cache.
func (s *Store) secureFound() error {
	for _, name := range s.found.leftovers {
		_ = s.cfg.Dir.Remove(name) // it only wastes space, and the next start tries again
	}
	scanned := s.found.scanned
	return sched.Each(s.rt, len(scanned)+1, s.cfg.Workers, func(i int) error {
		if i == len(scanned) {
			return s.cfg.Dir.Sync()
		}
		return scanned[i].Secure()
	})
}

func (s *Store) startEdit(start Start) *index.Edit {
	s.mu.Lock()
	defer s.mu.Unlock()
	edit := s.logEdit()
	edit.Disk, edit.Distrusted = start.Disk, s.distrusted
	if start.Meta != nil {
		edit.Meta = &start.Meta
	}
	if start.Commits >= s.lastCommit {
		edit.Count = start.Commits - s.lastCommit + 1
	}
	own := start.UseSeal || start.Formed && s.found.sealHeader.Reuses >= start.Seal.Reuses
	for _, m := range s.found.sealDays {
		if !start.UseSeal {
			m.Abandoned = extent.Extent{}
		}
		if d := s.dayIfAny(m.Day); own && (!d.known.Extent.Contains(m.Known.Extent) || !d.abandoned.Contains(m.Abandoned)) {
			edit.Days = append(edit.Days, index.Day{Day: m.Day, Known: &m.Known, Abandoned: m.Abandoned})
		}
	}
	return edit
}

// Close ends commits and background work. It returns the digest of known, which
// the next Boot has too if the disk stays intact. Unflushed rows stay in the log.
func (s *Store) Close(ctx context.Context) (extent.Digest, error) {
	s.mu.Lock()
	stop, isClosed := s.stop, s.state == closed
	if s.stop = nil; stop != nil {
		s.state = closing
		s.isAtWork.Store(false)
	}
	s.mu.Unlock()
	if isClosed {
		return extent.Digest{}, ErrClosed
	}
	var err error
	if stop != nil {
		stop()
		s.drained.Notify()
		s.tasks.Wait()
		err = errors.Join(s.saveAbandoned(), s.endLog())
		s.trimSeal()
		s.deleteGarbage(ctx)
	}
	defer hold(s.editing)()
	s.locked(func() { s.state = closed })
	s.closeFiles()
	s.metrics.unregister()
	return s.digest(), err
}

// endLog records the length of every segment. It also settles any edit whose outcome was in doubt.
func (s *Store) endLog() error {
	defer hold(s.logging)()
	if s.writer != nil {
		s.endSegment(unhurried)
	}
	var edit *index.Edit
	s.locked(func() {
		edit = s.logEdit()
		edit.ScrubStep = new(s.scrubStep)
	})
	return s.edit(&pendingEdit{Edit: edit})
}

func (s *Store) closeFiles() {
	if s.index != nil {
		s.index.Close()
	}
	for _, seg := range s.segments {
		_ = seg.Close() // whatever counts has been synced
	}
	s.closeReaders(0)
	defer hold(s.sealing)()
	s.sealFile.Close()
	s.sealFile = sealfile.NewWriter(nil, s.rt, quorum.Seal{}, nil)
}

// SetProofs records in the seal which shards are proven.
func (s *Store) SetProofs(proofs []quorum.Proof) error {
	defer hold(s.sealing)()
	return s.sealFile.SetProofs(proofs)
}
