package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestABackfillFillsClosedDaysInTurn(t *testing.T) {
	began := time.Date(2026, 1, 1, 12, 0, 0, 0, time.UTC)
	w := newWorkload(Load{Backfill: 1}, []string{"a"}, began)
	for turn := range int64(5) {
		const writes = 200
		byAge := map[int64]int{}
		for range writes {
			scrapes := w.write(began.Add(time.Duration(turn) * backfillTurn)).Scrapes
			age := began.UnixMilli()/dayMillis - scrapes[len(scrapes)-1].Time/dayMillis
			require.GreaterOrEqual(t, age, int64(pastDays))
			byAge[age]++
		}
		require.Greater(t, byAge[pastDays+turn], writes*9/10)
	}
}
