package quota

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/storage/wal"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// FileName is that of a node's copy of the settings, in its directory.
	FileName = "limits"
	// Magic opens that file.
	Magic wal.Magic = "STLI"
)

// recall adds the file to the node's replica, unless that has been done.
func (s *Service) recall(ctx context.Context) error {
	if s.recalled.Load() {
		return nil
	}
	if err := s.filing.Acquire(ctx); err != nil {
		return err
	}
	defer s.filing.Release()
	if s.recalled.Load() {
		return nil
	}
	defer s.recalled.Store(true)
	switch stored, err := readFile(disk.Impatient(s.cfg.Store.Dir(), s.cfg.Runtime), s.cfg.Runtime); {
	case err == nil:
		s.filed = stored
		s.merge(stored)
	case !errors.Is(err, fs.ErrNotExist):
		s.cfg.Log.Warn("could not read this node's copy of the limits, so it gets them from other nodes", "error", err)
	}
	return nil
}

func readFile(dir disk.Dir, rt sched.Runtime) (*replica, error) {
	scanner := wal.Scanner{Magic: Magic, Runtime: rt, Workers: 1}
	contents, err := scanner.Open(dir, FileName, 0)
	if err != nil {
		return nil, err
	}
	defer contents.Close()
	if len(contents.Records) != 1 {
		return nil, errors.New("the file is damaged")
	}
	return decodeReplica(contents.Records[0].Head)
}

// keep returns once the file has the changes that the node knows now.
func (s *Service) keep(ctx context.Context) error {
	if err := s.filing.Acquire(ctx); err != nil {
		return err
	}
	defer s.filing.Release()
	r := s.replica.Load()
	if r.digest == s.filed.digest && r.known == s.filed.known && r.own == s.filed.own {
		return nil
	}
	encoded, err := r.encode()
	if err != nil {
		return err
	}
	file, err := wal.Create(s.cfg.Store.Dir(), FileName, Magic, s.cfg.Runtime.Uint64(), encoded)
	if err != nil {
		return err
	}
	s.filed = r
	return file.Close()
}

// keepFile follows the replica with the file, until ctx ends. A slow or full disk holds up nothing else.
func (s *Service) keepFile(ctx context.Context) {
	for ctx.Err() == nil {
		wait := sched.Forever
		if err := s.keep(ctx); err != nil {
			wait = watchEvery
			s.cfg.Log.Debug("could not store this node's copy of the limits", "error", err)
		}
		s.cfg.Runtime.Wait(ctx, s.unfiled, wait)
	}
}

// Dump prints a node's copy of the settings.
func Dump(w io.Writer, file disk.File) error {
	return wal.Dump(w, file, Magic, func(_ *wal.Reader, record wal.Record) string {
		r, err := decodeReplica(record.Head)
		if err != nil {
			return err.Error()
		}
		var text strings.Builder
		fmt.Fprintf(&text, "read by this node: %t, covers %v", r.own, r.covered)
		for _, tenant := range slices.Sorted(maps.Keys(r.changes)) {
			for _, limit := range slices.Sorted(maps.Keys(r.changes[tenant])) {
				c := r.changes[tenant][limit]
				fmt.Fprintf(&text, "\n  tenant %q, %s, version %d: %s", tenant, limit, c.version, c.value)
			}
		}
		return text.String()
	})
}
