package salvage

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// A block that a node may have no memory for is given in pieces. Each owner writes those to one part as they come, and
// installs it after the last. An owner that misses a piece refuses the rest, so the last succeeds only where all have.

const (
	// PieceBytes is the size of each piece but the last.
	PieceBytes = 4 << 20
	// pieceLapse is how long an owner waits for the next piece, or for a repeat of the last.
	pieceLapse = 2 * time.Minute
	// maxArrivals is how many blocks an owner takes in pieces at once.
	maxArrivals = 32
)

var (
	errMissedPiece = errors.New("it lacks an earlier piece of the block")
	errArrivals    = errors.New("it is being given too many long blocks at once")
	errLapsed      = errors.New("the rest of the block did not come")
)

// Piece says which bytes of their one block some Rows have.
type Piece struct {
	// Of is the same in all pieces of one attempt.
	Of   uint64
	From int64
}

// GoesInPieces reports whether some blocks are one that is long, and has at least so many bytes.
func GoesInPieces(blocks part.Blocks, longBytes int64) bool {
	return longBytes > 0 && len(blocks) == 1 && blocks[0].IsLong() && blocks[0].Size >= longBytes
}

// GiveInPieces gives the rows of such a block.
func GiveInPieces(ctx context.Context, rt sched.Runtime, give func(context.Context, *Rows) (*Empty, error), rows *Rows) error {
	at := Piece{Of: rt.Uint64()}
	for bytes := range slices.Chunk(rows.Bytes, PieceBytes) {
		piece := *rows
		piece.Bytes, piece.Piece = bytes, new(at)
		if _, err := give(ctx, &piece); err != nil {
			return err
		}
		at.From += int64(len(bytes))
	}
	return nil
}

// isSound reports whether the bytes can be those of the blocks, or of the piece.
func (rows Rows) isSound() bool {
	blocks, size := rows.Part.Blocks, int64(len(rows.Bytes))
	if p := rows.Piece; p != nil {
		return GoesInPieces(blocks, 1) && size > 0 && size <= PieceBytes && p.From >= 0 && size <= blocks[0].Size-p.From
	}
	misfit := func(b part.Block) bool { return b.Size <= 0 || b.Size > size }
	return len(blocks) > 0 && !slices.ContainsFunc(blocks, misfit) && part.Bytes(blocks) == size
}

// arrivals has the blocks that an owner is being given in pieces. The zero value is ready.
type arrivals struct {
	mu   sync.Mutex
	byID map[arrivalID]*arrival
}

// arrivalID has the keys too, since one node may own several shares of a block.
type arrivalID struct {
	of     uint64
	within extent.Range
}

// arrival is one such block. arrivals.mu guards it.
type arrival struct {
	// Of its size, taken bytes are written, and next has those that follow them.
	size, taken int64
	next        []byte
	ended       bool
	err         error

	offered sched.Signal
	changed sched.Broadcast
}

// take returns once a piece is written, or if it is the last, installed. The first starts install. Any may be repeated.
func (as *arrivals) take(ctx context.Context, rt sched.Runtime, rows *Rows, install func(context.Context, *Rows, rawBytes) error) error {
	id, from := arrivalID{rows.Piece.Of, rows.Within}, rows.Piece.From
	a, isNew, err := as.offer(id, rows)
	if err != nil {
		return err
	} else if isNew {
		ctx, head := context.WithoutCancel(ctx), *rows
		head.Bytes = nil
		rt.Go(func() {
			err := install(ctx, &head, as.bytesOf(ctx, rt, a))
			as.change(a, func() { a.ended, a.err, a.next = true, err, nil })
			for awaited := true; awaited; { // the rest still come if the owner did not need them
				awaited = rt.Wait(ctx, a.offered, pieceLapse)
			}
			as.change(a, func() { delete(as.byID, id) })
		})
	}
	end := from + int64(len(rows.Bytes))
	waited := a.changed.Until(ctx, rt, func() bool {
		as.mu.Lock()
		defer as.mu.Unlock()
		err = a.err
		return a.ended || a.taken >= end && end < a.size
	})
	return errors.Join(waited, err)
}

func (as *arrivals) offer(id arrivalID, rows *Rows) (a *arrival, isNew bool, _ error) {
	from, bytes := rows.Piece.From, slices.Clone(rows.Bytes) // they may outlast the request
	as.mu.Lock()
	defer as.mu.Unlock()
	if a = as.byID[id]; a == nil && from == 0 {
		underWay := 0
		for _, o := range as.byID {
			if !o.ended {
				underWay++
			}
		}
		if underWay >= maxArrivals {
			return nil, false, errArrivals
		} else if as.byID == nil {
			as.byID = map[arrivalID]*arrival{}
		}
		a, isNew = &arrival{size: part.Bytes(rows.Part.Blocks), offered: sched.NewSignal()}, true
		as.byID[id] = a
	}
	if a == nil || !a.ended && from > a.taken {
		return nil, false, errMissedPiece
	} else if !a.ended && from == a.taken {
		a.next = bytes
	}
	a.offered.Notify()
	return a, isNew, nil
}

func (as *arrivals) bytesOf(ctx context.Context, rt sched.Runtime, a *arrival) rawBytes {
	return func(yield func([]byte, error) bool) {
		for more := true; more; {
			var piece []byte
			if as.change(a, func() { piece = a.next }); piece != nil {
				if !yield(piece, nil) {
					return
				}
				as.change(a, func() {
					a.taken, a.next = a.taken+int64(len(piece)), nil
					more = a.taken < a.size
				})
			} else if more = rt.Wait(ctx, a.offered, pieceLapse); !more {
				yield(nil, errLapsed)
			}
		}
	}
}

func (as *arrivals) change(a *arrival, f func()) {
	as.mu.Lock()
	f()
	as.mu.Unlock()
	a.changed.Notify()
}
