package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestARetentionUnderADayIsRefused(t *testing.T) {
	for text, days := range map[string]int{"1d": 1, "24h0m0s": 1, "8W": 56, "1 y": 365} {
		var r retention
		require.NoError(t, r.UnmarshalText([]byte(text)))
		require.Equal(t, retention(time.Duration(days)*24*time.Hour), r, text)
	}
	for _, text := range []string{"2M", "3m", "23h", "3mo", "3", "0", "-90d", ""} {
		require.ErrorContains(t, new(retention).UnmarshalText([]byte(text)), "write months as days", text)
	}
}
