package backup

import (
	"context"
	"fmt"
	"io"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/node/salvage"
)

// Abandoned is the report of Abandon.
type Abandoned salvage.Marked

// Abandon lifts the marks of restores that have not ended, or of those of just one tenant. The rows that have come stay.
// With gaps set, it also lifts the marks of what the backups lack.
func Abandon(ctx context.Context, in Cluster, tenant string, gaps bool) (Abandoned, error) {
	marked, err := in.Mark(ctx, &wire.MarkRequest{Abandon: true, Tenant: tenant, Gaps: gaps})
	if err != nil {
		return Abandoned{}, err
	}
	return Abandoned(*marked), nil
}

// Print writes the report for a person.
func (a Abandoned) Print(w io.Writer) {
	if a.Shards > 0 {
		fmt.Fprintf(w, "Ended the restore. Answers have the rows that had come, and are no longer marked for the rest. Shards: %d.\n", a.Shards)
	}
}
