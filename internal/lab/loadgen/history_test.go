package loadgen_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

func TestAHistoryHasDaysOfEqualSize(t *testing.T) {
	const series, days, daySteps, dayMillis = 60, 4, 6, 24 * 3600 * 1000
	midnight := time.Date(2027, 1, 6, 0, 0, 0, 0, time.UTC)
	for _, sinceMidnight := range []time.Duration{0, 2 * time.Second, 9 * time.Hour} {
		store, d := newToy(t, loadgen.Config{Series: 1})
		cfg := loadgen.HistoryConfig{Series: series, Tenants: 5, Days: days, DaySteps: daySteps, Until: midnight.Add(sinceMidnight)}
		for share := range 2 {
			h := loadgen.NewHistory(cfg, d.Client, share, 2)
			require.NoError(t, h.Fill(t.Context(), 4))
			filled := h.Rows()
			require.NoError(t, h.SendLate(t.Context(), 0))
			require.Greater(t, h.Rows(), filled)
		}
		rows := map[int64]int{}
		for _, s := range store.series {
			for _, at := range s.Times {
				require.Less(t, at, cfg.Until.UnixMilli())
				rows[at/dayMillis]++
			}
		}
		require.Len(t, rows, days)
		for _, n := range rows {
			require.Equal(t, series*daySteps, n)
		}
	}
}

func TestAnotherProcessMissesWhatAFillLeftOut(t *testing.T) {
	store, d := newToy(t, loadgen.Config{Series: 1})
	cfg := loadgen.HistoryConfig{Series: 20, Tenants: 2, Days: 3, DaySteps: 4, Until: start}
	checker := loadgen.NewHistory(cfg, d.Client, 0, 1)
	checker.AssumeFilled(true)

	filler := loadgen.NewHistory(cfg, d.Client, 0, 1)
	require.NoError(t, filler.Fill(t.Context(), 1))
	_, err := checker.Past.Verify(t.Context())
	require.NoError(t, err, "late rows need not be there")
	require.NoError(t, filler.SendLate(t.Context(), 0))
	_, err = checker.Past.Verify(t.Context())
	require.NoError(t, err, "and may be")

	store.tamper = func(lines []loadgen.Series) []loadgen.Series { return lines[1:] }
	_, err = checker.Past.Verify(t.Context())
	require.True(t, loadgen.IsWrong(err), err)
}
