package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestADateCoversItsWholeDay(t *testing.T) {
	var from startFlag
	var to endFlag
	require.NoError(t, from.UnmarshalText([]byte("2027-01-05")))
	require.NoError(t, to.UnmarshalText([]byte("2027-01-05\r")))
	require.Equal(t, "2027-01-05T00:00:00Z", from.at.Format(time.RFC3339Nano))
	require.Equal(t, "2027-01-05T23:59:59.999Z", to.at.Format(time.RFC3339Nano))
}

func TestATimeMeansTheSameHoweverItIsTyped(t *testing.T) {
	for text, seconds := range map[string]int64{
		"2027-01-05T03:00:00Z":      1799118000,
		" 2027-01-05t03:00:00z ":    1799118000,
		"2027-01-05 04:00:00+01:00": 1799118000,
		"1799118000":                1799118000,
		"0":                         0,
	} {
		var to endFlag
		require.NoError(t, to.UnmarshalText([]byte(text)), text)
		require.Equal(t, seconds*1000, to.at.UnixMilli(), text)
	}
}

func TestAnAmbiguousTimeIsRefused(t *testing.T) {
	for _, text := range []string{"20270105", "2027", "01/05/2027", "2027-01-05 03:00:00", "1799118000000", "noon", ""} {
		require.ErrorContains(t, new(startFlag).UnmarshalText([]byte(text)), "write a UTC day as 2027-01-05", text)
	}
}
