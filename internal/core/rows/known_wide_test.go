package rows_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/known"
)

// The table has the 400 bytes a series that the documented sizing gives it.
func TestKnownSeriesThatAHeadHoldsAreNotInternedAgain(t *testing.T) {
	known.Fails(t, "wide-labels-stop-all-writes", "series are in memory twice", func(t *testing.T) {
		const count = 20_000
		table := rows.NewSeriesTable(400 * count)
		scrape := func() (series []*rows.Handle) {
			for i := range count {
				wide := strings.Repeat(fmt.Sprintf("%09d", i), 100)
				series = append(series, table.Intern("wide", rows.EncodeLabels(labels.FromStrings("__name__", "m", "l", wide))))
			}
			return series
		}
		head, copies := scrape(), 0
		for i, again := range scrape() {
			if again != head[i] {
				copies++
			}
		}
		require.Less(t, copies, count/10, "series are in memory twice")
	})
}
