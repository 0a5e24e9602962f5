package place

import (
	"strings"
	"testing"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/part/parttest"
)

// Release 0.6.0 named no purge in a file, so one that it erased has the same bytes as one whose tenant had no rows.
// Such a backup is never called whole, and no later one relies on its files.
func TestAnEarlierReleasesBackupIsOnlyIntact(t *testing.T) {
	x := newTester(t)
	d := x.begin()
	x.NoError(x.Bucket.Delete(x.ctx, string(d.ID())+begunSuffix))
	d.manifest.ID, d.floor = newID(d.ID().time(), 0, 0), ""
	erased := extent.OfWrite(rows.TenantRange("back"), extent.WriteID{Stream: 1, Seq: 1})
	x.NoError(d.Add(x.ctx, Slice{Day: parttest.Day, Extent: erased, Blocks: x.blocks}, x.raw))
	_, err := d.Finish(x.ctx, nil, nil, 0)
	x.NoError(err)
	verified, err := x.Verify(x.ctx, "")
	x.Equal([]State{Intact}, x.states(verified, err))
	var said strings.Builder
	verified.Print(&said)
	x.Contains(said.String(), "may lack a tenant")
	x.Empty(x.begin().Held())
}
