package place

import (
	"testing"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/known"
	"github.com/corvane-telemetry/stemma/internal/storage/part/parttest"
)

func TestKnownAnEarlierReleasesBackupThatLacksATenantDoesNotCountAsWhole(t *testing.T) {
	known.Fails(t, "intact-backup-lacks-a-tenant", "it counts as whole", func(t *testing.T) {
		x := newTester(t)
		d := x.begin()
		x.NoError(x.Bucket.Delete(x.ctx, string(d.ID())+begunSuffix))
		d.manifest.ID, d.floor = newID(d.ID().time(), 0, 0), ""
		// As 0.6.0 left a file after a purge: it claims the tenant's write, has none of its rows, and names no purge.
		erased := extent.OfWrite(rows.TenantRange("back"), extent.WriteID{Stream: 1, Seq: 1})
		x.NoError(d.Add(x.ctx, Slice{Day: parttest.Day, Extent: erased, Blocks: x.blocks}, x.raw))
		_, err := d.Finish(x.ctx, nil, nil, 0)
		x.NoError(err)
		states := x.states(x.Verify(x.ctx, ""))
		x.Len(states, 1)
		x.False(states[0].Complete(), "it counts as whole")
	})
}
