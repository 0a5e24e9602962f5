package pace

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/memory"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// SlotBytes is the smallest Room.
	SlotBytes = 8 << 20
	// The slots of one Turns have a slotShare'th of Config.MemoryBytes, within these bounds on their number.
	slotShare          = 4
	minSlots, maxSlots = 2, 16
	// turnLapse is how long a turn waits for another process, which may have been paused or killed.
	turnLapse = 10 * time.Second
	// AnyNodeBytes is the size below which a node takes a body whatever its memory.
	AnyNodeBytes = 4 << 30
)

// Turns bounds the large bodies that a node holds for backups, restores and salvages. Each waits for a turn before it comes.
type Turns struct {
	rt     sched.Runtime
	budget *Budget
	room   *memory.Queue
}

// NewTurns returns as much room as the node's memory allows.
func (b *Budget) NewTurns() *Turns {
	rt, slots := b.cfg.Runtime, int64(maxSlots)
	if b.cfg.MemoryBytes > 0 {
		slots = min(max(b.cfg.MemoryBytes/slotShare/SlotBytes, minSlots), maxSlots)
	}
	return &Turns{rt, b, b.cfg.Memory.Class("transfers", slots*SlotBytes).Queue(rt, memory.Order{})}
}

// CheckBody refuses a block that the node has too little memory to hold.
func (b *Budget) CheckBody(bytes int64) error {
	if most := b.cfg.MemoryBytes; bytes >= AnyNodeBytes && most > 0 && bytes > most {
		return fmt.Errorf("a block of %d bytes is over this node's limit, which is a quarter of its --memory-bytes", bytes)
	}
	return nil
}

// Room is what a turn has for its body.
type Room struct {
	of   *Turns
	held atomic.Int64
}

// Take waits for room for so many bytes. A body that is larger than all the room goes alone.
func (t *Turns) Take(ctx context.Context, bytes int64) (*Room, error) {
	turn := &Room{of: t}
	return turn, turn.Retake(ctx, bytes)
}

// Retake ends the turn, and waits for another of a new size.
func (t *Room) Retake(ctx context.Context, bytes int64) error {
	t.End()
	if err := t.of.budget.CheckBody(bytes); err != nil {
		return err
	}
	bytes = min(max((bytes+SlotBytes-1)/SlotBytes, 1)*SlotBytes, t.of.room.Ceiling())
	if err := t.of.room.Wait(ctx, bytes); err != nil {
		return err
	}
	t.held.Add(bytes)
	return nil
}

// End gives the room back. It may be called again.
func (t *Room) End() { t.of.room.Release(t.held.Swap(0)) }

// Lapse ends the turn after some seconds and then calls lapsed, unless keep is called first.
// It is for the time in which a turn waits for another process.
func (t *Room) Lapse(lapsed func()) (keep func()) {
	kept := sched.NewSignal()
	t.of.rt.Go(func() {
		if !t.of.rt.Wait(context.Background(), kept, turnLapse) {
			t.End()
			lapsed()
		}
	})
	return kept.Notify
}

type turnKey struct{}

// In returns a context whose work can Widen the turn.
func (t *Room) In(ctx context.Context) context.Context { return context.WithValue(ctx, turnKey{}, t) }

// Widen has the turn of ctx, if there is one, wait for room for so many bytes.
func Widen(ctx context.Context, bytes int64) error {
	if t, ok := ctx.Value(turnKey{}).(*Room); ok {
		return t.Retake(ctx, bytes)
	}
	return nil
}
