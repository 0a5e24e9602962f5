package bucket

import (
	"bytes"
	"context"
	"fmt"
	"io"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/pack"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
)

// A part that leaves a pack is copied, and the pack is then deleted. A wrong reading would so replace the right bytes for good.

// Excuse reports whether a part may be copied although the blocks of some keys are bad, since nobody needs those.
type Excuse func(name string, bad extent.Ranges) bool

type excuseKey struct{}

// WithExcuse returns a context in which Unpack, and so a deletion from a pack on S3, asks excuse about bad bytes.
// Without one, a part that is bad for good would keep its pack for ever.
func WithExcuse(ctx context.Context, excuse Excuse) context.Context {
	return context.WithValue(ctx, excuseKey{}, excuse)
}

// Unpack writes a part of so many bytes again under its name, which gives one in a pack a file of its own.
// It fails with pack.ErrDamaged unless the bytes that it has read are intact, or excused.
func Unpack(ctx context.Context, b Bucket, name string, size int64) error {
	object, err := b.Open(ctx, name)
	if err != nil {
		return err
	}
	defer object.Close()
	data := make([]byte, size)
	if _, err := io.ReadFull(io.NewSectionReader(object, 0, size), data); err != nil {
		return err
	}
	if bad, err := damageIn(name, data); err != nil {
		if excuse, ok := ctx.Value(excuseKey{}).(Excuse); !ok || !excuse(name, bad) {
			return fmt.Errorf("%w: %w", pack.ErrDamaged, err)
		}
	}
	upload, err := b.Create(ctx, name)
	if err != nil {
		return err
	}
	defer upload.Abort()
	if _, err := upload.Write(data); err != nil {
		return err
	}
	return upload.Commit()
}

// damageIn returns the keys that cannot be read from a part's bytes, and one reason.
func damageIn(name string, data []byte) (bad extent.Ranges, failure error) {
	r, err := part.OpenNamed(name, bytes.NewReader(data), int64(len(data)), nil)
	if err != nil {
		return extent.Ranges{extent.All}, err
	}
	for _, b := range r.Footer().Blocks {
		if err := r.VerifyBlock(b); err != nil {
			bad, failure = bad.Union(extent.Ranges{b.Keys}), err
		}
	}
	return bad, failure
}
