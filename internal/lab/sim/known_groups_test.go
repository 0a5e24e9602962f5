package sim_test

import (
	"context"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	bug "github.com/corvane-telemetry/stemma/internal/lab/known"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/node/query"
)

func TestKnownOldVersionsOfAGroupAreErased(t *testing.T) {
	bug.Fails(t, "old-group-versions-stay", "every text is still stored", func(t *testing.T) {
		playLibrary(t, func(l library) {
			const versions = 40
			for i := range versions {
				l.put("one", "g", fmt.Sprint("v", i))
			}
			l.Sleep(10 * time.Minute)
			l.NoError(l.a.Do(func(ctx context.Context, n *node.Node) error {
				answer, err := n.Reader.Select(ctx, query.Request{Tenant: rows.AnnexOf(sim.Ruled), MaxTime: math.MaxInt64})
				l.Less(len(answer.Series), versions, "every text is still stored")
				return err
			}))
		}, purgeInAMinute)
	})
}
