package extent_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

func TestRemovingAPeriodTrimsSplitsAndDropsOthers(t *testing.T) {
	for gone, want := range map[extent.Period]extent.Periods{
		{10, 19}: {{0, 9}, {20, 29}},
		{3, 5}:   {{0, 2}, {6, 9}, {20, 29}},
		{9, 20}:  {{0, 8}, {21, 29}},
		{0, 25}:  {{26, 29}},
		{-5, 50}: {},
	} {
		require.Equal(t, want, extent.Periods{{0, 9}, {20, 29}}.Remove(gone), gone)
	}
}
