package store

import (
	"context"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// RereadQuarantined reads every quarantined file now, and takes back the blocks that are good after all.
func (s *Store) RereadQuarantined(ctx context.Context) error {
	return s.reread(ctx, func(p *Part) bool { return p.Quarantined })
}

// Reread reads the files that have some of the writes now, and sets aside the blocks that are bad.
func (s *Store) Reread(ctx context.Context, day extent.Day, writes extent.Extent) error {
	return s.reread(ctx, func(p *Part) bool { return p.Day == day && p.Extent.Overlaps(writes) })
}

func (s *Store) reread(ctx context.Context, which func(*Part) bool) error {
	parts := s.pinParts(which)
	defer s.unpinAll(parts)
	return s.verifyFiles(ctx, filesOf(parts), new(ScrubPass), new(ScrubReport))
}

func filesOf(parts []*Part) []*file {
	files := make([]*file, len(parts))
	for i, p := range parts {
		files[i] = p.file
	}
	return files
}
