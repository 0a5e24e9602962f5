package ruler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

func TestOnlyAPathThatSavesNothingIsAnOutage(t *testing.T) {
	bad, good := path{true, extent.Key{Hi: 1}}, path{true, extent.Key{Hi: 2}}
	for name, c := range map[string]struct {
		saved path
		want  []outage
	}{
		"beside another shard's saved writes": {good, []outage{{"t", 0, 20_000}}},
		"among its own saved writes":          {bad, nil},
	} {
		t.Run(name, func(t *testing.T) {
			s := senders{byTenant: map[string]map[path]spell{}, untold: map[string]spell{}}
			for at := time.Duration(0); at <= 20*time.Second; at += time.Second {
				s.refuse("t", spell{at, at}, bad, good)
				s.save("t", at, func() []path { return []path{c.saved, good} })
			}
			require.Equal(t, c.want, s.outages(20*time.Second, 20_000))
			s.save("other", 2*longestPause, nil)
			require.False(t, s.troubled.Load(), "old refusals are kept")
		})
	}
}
