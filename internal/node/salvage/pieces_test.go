package salvage

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/sim/simsched"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func TestAnOwnerTakesEachPieceOnceAndInOrder(t *testing.T) {
	require.NoError(t, simsched.New(1).Run(func(rt *simsched.Process) {
		const block = "abcdef"
		var as arrivals
		var installed []string
		install := func(_ context.Context, _ *Rows, raw rawBytes) error {
			var all []byte
			for piece, err := range raw {
				if all = append(all, piece...); err != nil {
					return err
				}
			}
			installed = append(installed, string(all))
			return nil
		}
		give := func(attempt uint64, offsets ...int64) (err error) {
			for _, from := range offsets {
				rows := &Rows{Piece: &Piece{attempt, from}}
				rows.Bytes, rows.Part.Blocks = []byte(block[from:from+2]), part.Blocks{{Size: int64(len(block))}}
				err = errors.Join(err, as.take(context.Background(), rt, rows, install))
			}
			return err
		}
		require.NoError(t, give(1, 0, 0, 2, 0, 2, 4))
		require.Equal(t, []string{block}, installed)
		require.NoError(t, give(1, 4))

		require.ErrorIs(t, give(2, 2), errMissedPiece)
		require.ErrorIs(t, give(3, 0, 4), errMissedPiece)
		sched.Sleep(context.Background(), rt, 3*pieceLapse/2)
		require.ErrorIs(t, give(3, 2), errLapsed)

		install = func(context.Context, *Rows, rawBytes) error { return nil } // the owner has the rows
		require.NoError(t, give(4, 0, 2, 4))
		sched.Sleep(context.Background(), rt, 3*pieceLapse)
		require.Empty(t, as.byID)
		require.Len(t, installed, 1)
	}))
}
