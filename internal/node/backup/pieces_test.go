package backup_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/node/backup"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
)

func TestPiecesThatDoNotAddUpHaveTheirHolderCheckItsBlock(t *testing.T) {
	const good, stored = "abcdef", "abXdef"
	var asked []int64
	_, err := backup.ReadInPieces(t.Context(), func(_ context.Context, req *backup.Reading) (*backup.Slices, error) {
		if req.Piece == nil {
			return &backup.Slices{Long: &backup.Piece{Block: part.Block{Size: int64(len(good)), Checksum: xxh3.HashString(good)}}}, nil
		}
		from := req.Piece.From
		asked = append(asked, from)
		return &backup.Slices{Payload: rpc.Payload{Bytes: []byte(stored[from:min(from+2, 6)])}}, nil
	}, new(query.Need), 1)
	require.ErrorContains(t, err, "fails its checksum")
	require.Equal(t, []int64{0, 2, 4, 6}, asked)
}
