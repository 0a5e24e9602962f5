package labelindex

import (
	"bytes"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/storage/labelfile"
	"github.com/corvane-telemetry/stemma/internal/storage/part/parttest"
)

func TestADeltaThatSpansAPurgeCountsAsHavingItsLabels(t *testing.T) {
	w := labelfile.NewWriter(labelfile.Footer{Delta: &labelfile.Delta{MinTime: 100, MaxTime: 300}})
	w.Add([]*rows.Handle{rows.NewSeries("gone", rows.EncodeLabels(labels.FromStrings("email", "secret"))).Handle()})
	w.Finish()
	from := bytes.NewReader(w.Take())
	file, err := labelfile.Open(from, from.Size(), nil)
	require.NoError(t, err)
	for before, want := range map[int64]bool{100: false, 200: true, 400: true} {
		has, err := hasPurged(file, from, tenant.Purges{{Tenant: "gone", Before: before}}, nil)
		require.NoError(t, err)
		require.Equal(t, want, has, before)
	}
}

func TestNoFileIsMadeFromAPartWithUnerasedRows(t *testing.T) {
	start := parttest.Day.Start()
	series := parttest.Series{Series: *rows.NewSeries("gone", rows.EncodeLabels(labels.FromStrings("email", "secret")))}
	series.Append(start+100, 0, "")
	reader := parttest.Open(t, parttest.Write(t, []parttest.Series{series}, 1<<10))
	p := partWith(extent.All, 1, 1, 1)
	p.Day = parttest.Day
	purgeAt := func(before int64) tenant.Purges {
		return tenant.Purges{{Tenant: "gone", Before: before}}
	}
	for before, want := range map[int64]tenant.Purges{start: nil, start + 100: purgeAt(start + 100)} {
		back, err := survivors(p, reader, purgeAt(before))
		require.NoError(t, err)
		require.Equal(t, want, back)
	}
	for _, before := range []int64{start + 101, (parttest.Day + 1).Start()} {
		_, err := survivors(p, reader, purgeAt(before))
		require.ErrorIs(t, err, errUnerased)
	}
}
