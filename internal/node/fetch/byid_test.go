package fetch

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func TestTheLogIsNotReadForAPeerWhileMemoryIsFull(t *testing.T) {
	ctx, giveUp := context.WithCancel(t.Context())
	looks := 0
	overloaded := func() error {
		if looks++; looks == 2 {
			giveUp()
		}
		return errors.New("full")
	}
	f := &Fetcher{cfg: Config{Overloaded: overloaded}, rt: sched.Real, servingLog: sched.NewSemaphore(sched.Real, 1)} // with no store
	_, err := f.serveWrites(ctx, &writesRequest{Wants: []cellWant{{Extent: writes(1, 1)}}})
	require.ErrorIs(t, err, context.Canceled)
}
