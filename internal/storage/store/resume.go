package store

import (
	"context"

	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

// Resume is Outline, or SparseOutline, for one who has kept an earlier outline of the part.
func (p *Part) Resume(ctx context.Context, earlier *part.Outline, sparse bool) (*part.Outline, error) {
	object, err := p.open(ctx)
	if err != nil {
		return nil, err
	}
	how := asUsual
	if sparse {
		how = disk.Exact
	}
	return earlier.On(p.untilLeft(ctx, p.store.readerOf(ctx, object, how))), nil
}
