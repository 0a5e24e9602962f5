package ingest

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func TestATenantThatFillsTheIntakeKeepsNoOtherOut(t *testing.T) {
	const room = 64 * callBytes
	in := newIntake(nil, room)
	var flood []*entry
	for e := (&entry{bytes: callBytes}); in.join(e, "large"); e = (&entry{bytes: callBytes}) {
		flood = append(flood, e)
	}
	require.Len(t, flood, 64*(1+waitingRooms))
	first, second := &entry{bytes: room / lineShare}, &entry{bytes: callBytes}
	require.True(t, in.join(first, "small") && first.in, "it has its share at once")
	require.True(t, in.join(second, "small") && !second.in)
	for _, e := range flood[:64/lineShare+1] {
		in.leave(e)
	}
	require.True(t, second.in && !flood[64].in, "it has the next place")
}

func TestAnIntakeIsBoundedAndEndsEmpty(t *testing.T) {
	const room, largest = 100, 20
	rapid.Check(t, func(t *rapid.T) {
		in := newIntake(nil, room)
		var present []*entry
		for range 400 {
			if len(present) > 0 && rapid.IntRange(0, 3).Draw(t, "act") == 3 {
				at := rapid.IntRange(0, len(present)-1).Draw(t, "leaver")
				in.leave(present[at])
				present = slices.Delete(present, at, at+1)
			} else if e := (&entry{bytes: rapid.IntRange(1, largest).Draw(t, "bytes")}); in.join(e, fmt.Sprint(rapid.IntRange(0, 99).Draw(t, "line"))) {
				present = append(present, e)
			}
			require.Less(t, in.held, 3*room+2*largest)
			require.False(t, in.hasRoom() && in.parked > 0, "a call waits beside free room")
		}
		for _, e := range present {
			in.leave(e)
		}
		require.Zero(t, in.calls+in.held+in.parked+len(in.lines)+len(in.queued))
	})
}

func TestASmallShipmentDoesNotWaitWhileLargeOnesAreDecoded(t *testing.T) {
	atDoor(t, func(d door) {
		d.cfg.Overloaded = func() error { return errNoRoom } // the first thing that decoding asks
		turns := sched.NewSemaphore(d.rt, 1)
		require.NoError(t, turns.Acquire(d.t.Context()))
		receive := func(bytes int) error {
			ctx, cancel := d.rt.WithTimeout(d.t.Context(), time.Second)
			defer cancel()
			msg := new(shipment)
			msg.Bytes = make([]byte, bytes)
			_, err := d.receiveInTurn(ctx, turns, msg)
			return err
		}
		require.ErrorIs(t, receive(10_000), errNoRoom)
		require.ErrorIs(t, receive(100_000), context.DeadlineExceeded)
	})
}
