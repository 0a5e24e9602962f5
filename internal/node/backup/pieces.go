package backup

import (
	"context"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/ask"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/salvage"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
)

// A holder only names a block that a node may have no memory for. The command then reads it in pieces, and checks it.

var readPiece = rpc.NewMethod[Piece, Slices]("backup.piece").On(rpc.Bulk)

// Reading asks for some writes, or else for a piece.
type Reading struct {
	query.Need
	// LongBytes, if set, is the size from which a block is to be named in place of being sent.
	LongBytes int64  `cbor:",omitempty"`
	Piece     *Piece `cbor:",omitempty"`
}

// Piece names the bytes of a block from some offset. One from the block's end has the holder check its copy.
type Piece struct {
	Holder quorum.NodeID
	Day    extent.Day
	Part   lineage.PartID
	Block  part.Block
	From   int64
}

// ReadInPieces is Cluster.Read, for a command whose steps reach Server.Answer.
func ReadInPieces(ctx context.Context, step func(context.Context, *Reading) (*Slices, error), need *query.Need, longBytes int64) (*Slices, error) {
	reply, err := step(ctx, &Reading{Need: *need, LongBytes: longBytes})
	if err != nil || reply.Long == nil {
		return reply, err
	}
	next := reply.Long
	reply.Bytes = rpc.NewBuffer(int(next.Block.Size))
	for next.From < next.Block.Size {
		piece, err := step(ctx, &Reading{Piece: next})
		if err != nil {
			return nil, err
		} else if len(piece.Bytes) == 0 {
			break
		}
		next.From += int64(copy(reply.Bytes[next.From:], piece.Bytes))
		rpc.FreeBuffer(piece.Bytes)
	}
	if xxh3.Hash(reply.Bytes) != next.Block.Checksum {
		_, err := step(ctx, &Reading{Piece: next})
		return nil, errors.Join(fmt.Errorf("a block from %s fails its checksum", next.Holder), err)
	}
	return reply, nil
}

// Answer takes one step of ReadInPieces.
func (s *Server) Answer(ctx context.Context, req *Reading) (*Slices, error) {
	if req.Piece == nil {
		return s.read(ctx, req)
	}
	return ask.Long(ctx, s.peers, readPiece, req.Piece.Holder, req.Piece)
}

func (s *Server) servePiece(ctx context.Context, p *Piece) (*Slices, error) {
	if err := s.reading.Acquire(ctx); err != nil {
		return nil, err
	}
	defer s.reading.Release()
	ctx = s.budget.For(ctx, pace.Balance)
	size := min(p.Block.Size-p.From, salvage.PieceBytes)
	if size <= 0 {
		return new(Slices), s.store.VerifyBlock(ctx, p.Day, p.Part, p.Block)
	}
	buf := rpc.NewBuffer(int(size))
	return &Slices{Payload: rpc.Payload{Bytes: buf, Recycle: true}}, s.store.ReadRange(ctx, p.Day, p.Part, p.Block, p.From, buf)
}
