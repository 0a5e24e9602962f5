package backup_test

import (
	"testing"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

func TestASiteThatWasPutBackIsMarkedThoughItLacksNoWrite(t *testing.T) {
	gaps := []query.Gap{
		{Shard: extent.All, MaxTime: firstDay.End(), Cause: "the last writes on a and b are in doubt"},
		{Shard: extent.All, MaxTime: firstDay.End(), Cause: "the backup that was restored lacks them", Accepted: true},
	}
	for name, since := range map[string]struct {
		eras    place.Eras
		putBack bool
	}{
		"put back":                   {place.Eras{{ID: 3, Until: 50}, {ID: 2, Until: 19}, {ID: 1, Until: 10}}, true},
		"put back, and restarted":    {place.Eras{{ID: 4, Until: 60}, {ID: 3, Until: 50}, {ID: 2, Until: 19}}, true},
		"put back to an earlier era": {place.Eras{{ID: 3, Until: 50}, {ID: 1, Until: 10}}, true},
		"only restarted":             {place.Eras{{ID: 3, Until: 50}, {ID: 2, Until: 20}, {ID: 1, Until: 10}}, false},
		"a node is slow to hear":     {place.Eras{{ID: 1, Until: 9}}, false},
		"control was rebuilt":        {place.Eras{{ID: 3, Until: 50}, {}}, false},
	} {
		for _, gap := range gaps {
			play(t, func(s *scene) {
				site := s.newCluster(threeDays...)
				site.doubts = []query.Lack{{Gap: gap}}
				site.outline.Tenure, site.outline.Eras = 2, place.Eras{{ID: 2, Until: 20}, {ID: 1, Until: 10}, {}}
				id := site.mustBackUp()
				site.doubts, site.outline.Tenure, site.outline.Eras = nil, since.eras[0].ID, since.eras
				site.showMarks()
				site.mustRestore(id)
				s.Equal(since.putBack, len(site.marked("acme")) > 0, name)
			})
		}
	}
}
