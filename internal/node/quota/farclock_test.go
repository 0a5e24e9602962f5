package quota_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/node/quota"
)

func TestABucketRefillsAfterItsClockWasFarAhead(t *testing.T) {
	const rate = 100
	var b quota.Bucket
	now := time.Now()
	require.Zero(t, b.Take(now.AddDate(150, 0, 0), rate, rate, rate))
	require.Positive(t, b.Take(now, rate, rate, 1))
	require.Zero(t, b.Take(now.Add(time.Second), rate, rate, 1))
}
