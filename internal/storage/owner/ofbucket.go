package owner

import (
	"context"

	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
)

// OfBucket returns the label of a bucket, which it only reads.
func OfBucket(ctx context.Context, b bucket.Bucket) (Label, error) { return read(ctx, b, BucketFile) }
