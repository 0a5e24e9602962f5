package part

import (
	"context"

	"github.com/corvane-telemetry/stemma/internal/sys/pace"
)

// For returns the part as the work of ctx should read it. If that is background work, its reads wait for their turn.
func (r *Reader) For(ctx context.Context) *Reader {
	if _, background := pace.ClassOf(ctx); !background {
		return r
	}
	return &Reader{name: r.name, file: pace.ReaderAt(ctx, r.file), footer: r.footer, cache: r.cache}
}
