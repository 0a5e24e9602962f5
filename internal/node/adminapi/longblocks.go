package adminapi

import (
	"cmp"
	"context"

	"github.com/corvane-telemetry/stemma/internal/node/salvage"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func (c *Client) longBytes() int64 { return cmp.Or(c.LongBytes, pace.AnyNodeBytes) }

// give sends rows in one step, or a long block in a step for each piece.
func (c *Client) give(ctx context.Context, rows *salvage.Rows, step func(context.Context, *salvage.Rows) (*salvage.Empty, error)) (*salvage.Empty, error) {
	if salvage.GoesInPieces(rows.Part.Blocks, c.longBytes()) {
		return &salvage.Empty{}, salvage.GiveInPieces(ctx, sched.Real, step, rows)
	}
	return step(ctx, rows)
}
