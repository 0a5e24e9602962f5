package bucket_test

import (
	"context"
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
)

func TestASeriesIsCheckedUntilThatSucceeds(t *testing.T) {
	refuse := func(context.Context) error { return fs.ErrPermission }
	allow := func(context.Context) error { return nil }
	ctx := new(bucket.Series).Context(t.Context())
	require.Error(t, bucket.CheckOnce(ctx, refuse))
	require.Error(t, bucket.CheckOnce(ctx, refuse))
	require.NoError(t, bucket.CheckOnce(ctx, allow))
	require.NoError(t, bucket.CheckOnce(ctx, refuse))
	require.Error(t, bucket.CheckOnce(t.Context(), refuse), "other uploads are checked each")
}
