package store

import (
	"context"
	"io"

	"github.com/corvane-telemetry/stemma/internal/storage/part"
)

// Afresh is Reader for one who checks the file: it opens that by name, and reads the disk itself, footer and all.
// The caller closes the file.
func (p *Part) Afresh(ctx context.Context) (*part.Reader, io.Closer, error) {
	return p.store.openUncached(ctx, p.file, p.Size)
}
