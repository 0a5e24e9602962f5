package rows_test

import (
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

func TestATableFindsItsSeriesByKey(t *testing.T) {
	table := rows.NewSeriesTable(0)
	for i := range 5000 {
		s := rows.NewSeries(fmt.Sprint("t", i%7), rows.EncodeLabels(labels.FromStrings("__name__", "up", "pod", fmt.Sprint(i/7))))
		require.Nil(t, table.WithKey(s.Key))
		require.Same(t, table.Intern(s.Tenant, s.Labels), table.WithKey(s.Key))
	}
}
