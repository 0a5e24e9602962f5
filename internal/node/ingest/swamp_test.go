package ingest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestASwampIsBlamedOnTheLargestTenantOnceItHasLasted(t *testing.T) {
	var s swamp
	now, news := time.Hour, 0
	lasts := func(d time.Duration) (string, bool) {
		for end := now + d; now < end; now += 100 * time.Millisecond {
			for tenant, bytes := range map[string]int{"large": 1000, "a": 100, "b": 100} {
				if s.note(tenant, bytes, now, swampAfter) {
					news++
				}
			}
		}
		return s.by(now)
	}
	_, swamped := lasts(swampAfter / 2)
	require.False(t, swamped)
	now += 2 * swampGap
	_, swamped = lasts(swampAfter / 2)
	require.False(t, swamped, "two stalls do not add up")
	tenant, swamped := lasts(2 * swampAfter)
	require.True(t, swamped)
	require.Equal(t, "large", tenant)
	require.Equal(t, 1, news)
	_, swamped = s.by(now + swampGap)
	require.False(t, swamped)
}
