package scan

import (
	"context"
	"io"

	"github.com/corvane-telemetry/stemma/internal/sys/pace"
)

// searcher is one task's access to a label file. It holds the tenant's turn from its first match until it next waits for the disk.
type searcher struct {
	file io.ReaderAt
	turn pace.Turn
}

// ReadAt implements io.ReaderAt.
func (s *searcher) ReadAt(p []byte, offset int64) (int, error) {
	s.turn.End()
	return s.file.ReadAt(p, offset)
}

// pausing returns a labelfile.Selector's Err.
func (s *searcher) pausing(ctx context.Context) func() error {
	return func() error {
		_ = s.turn.Begin(ctx) // fails only if ctx has ended
		s.turn.Yield(ctx)
		return ctx.Err()
	}
}
