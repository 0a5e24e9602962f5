package labelindex

import (
	"bytes"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/storage/labelfile"
)

func TestADeltaThatSpansAPurgeCountsAsHavingItsLabels(t *testing.T) {
	w := labelfile.NewWriter(labelfile.Footer{Delta: &labelfile.Delta{MinTime: 100, MaxTime: 300}})
	w.Add([]*rows.Handle{rows.NewSeries("gone", rows.EncodeLabels(labels.FromStrings("email", "secret"))).Handle()})
	w.Finish()
	from := bytes.NewReader(w.Take())
	file, err := labelfile.Open(from, from.Size(), nil)
	require.NoError(t, err)
	for before, want := range map[int64]bool{100: false, 200: true, 400: true} {
		has, err := hasPurged(file, from, tenant.Purges{{Tenant: "gone", Keys: rows.TenantRange("gone"), Before: before}}, nil)
		require.NoError(t, err)
		require.Equal(t, want, has, before)
	}
}
