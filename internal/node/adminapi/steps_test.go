package adminapi

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/corvane-telemetry/stemma/internal/node/backup"
	"github.com/corvane-telemetry/stemma/internal/node/salvage"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func TestAStepMayLeaveARequiredFieldEmpty(t *testing.T) {
	encoded, err := encodeStep(&salvage.Inventory{})
	require.NoError(t, err)
	_, err = decodeStep[salvage.Inventory](encoded, "By")
	require.NoError(t, err)
	encoded, err = encodeStep(&backup.Inquiry{})
	require.NoError(t, err)
	_, err = decodeStep[backup.Inquiry](encoded, "Confirm")
	require.NoError(t, err)
}

func TestLargeStepsTakeTurnsAndAPausedCommandLosesItsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var underWay, served atomic.Int64
		turns := pace.New(pace.Config{Runtime: sched.Real, MemoryBytes: 64 << 20}).NewTurns()
		handler := InTurn(turns, func(context.Context, *salvage.Rows) (*salvage.Empty, error) {
			assert.LessOrEqual(t, underWay.Add(1), int64(2))
			time.Sleep(time.Minute)
			underWay.Add(-1)
			served.Add(1)
			return &salvage.Empty{}, nil
		})
		send := func(body io.Reader) {
			go handler(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPost, GivePath, body))
			synctest.Wait()
		}
		for range 2 {
			paused, command := io.Pipe()
			defer command.Close()
			send(paused)
		}
		for range 6 {
			body, err := encodeStep(&salvage.Rows{})
			require.NoError(t, err)
			send(body)
		}
		time.Sleep(4 * time.Minute)
		require.EqualValues(t, 6, served.Load())
	})
}

func TestALongBlockGoesAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const long = pace.SlotBytes + 1
		var underWay atomic.Int64
		turns := pace.New(pace.Config{Runtime: sched.Real, MemoryBytes: 64 << 20}).NewTurns()
		handler := InTurn(turns, func(ctx context.Context, rows *salvage.Rows) (*salvage.Empty, error) {
			if len(rows.Bytes) == 0 { // as a backup does, which learns the size from a holder
				assert.NoError(t, pace.Widen(ctx, long))
			}
			assert.EqualValues(t, 1, underWay.Add(1))
			time.Sleep(time.Minute)
			underWay.Add(-1)
			return &salvage.Empty{}, nil
		})
		var steps sync.WaitGroup
		for _, size := range []int{long, long, 0, 0} {
			body, err := encodeStep(&salvage.Rows{Payload: rpc.Payload{Bytes: make([]byte, size)}})
			require.NoError(t, err)
			steps.Go(func() {
				reply := httptest.NewRecorder()
				handler(reply, httptest.NewRequestWithContext(t.Context(), http.MethodPost, GivePath, body))
				assert.Equal(t, http.StatusOK, reply.Code)
			})
		}
		steps.Wait()
	})
}

// unbacked returns zeros that take no memory.
func unbacked(t *testing.T, bytes int) []byte {
	block, err := unix.Mmap(-1, 0, bytes, unix.PROT_READ, unix.MAP_ANON|unix.MAP_PRIVATE|unix.MAP_NORESERVE)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Munmap(block)) })
	return block
}

func TestABlockOfOver4GiBIsSentToANodeWithTheMemoryForIt(t *testing.T) {
	const size = 5<<30 + 1
	body, err := encodeStep(&salvage.Rows{Payload: rpc.Payload{Bytes: unbacked(t, size)}})
	require.NoError(t, err)
	small := pace.New(pace.Config{Runtime: sched.Real, MemoryBytes: 1 << 30}).NewTurns()
	reply := httptest.NewRecorder()
	InTurn(small, new(salvage.Receiver).Give)(reply, httptest.NewRequestWithContext(t.Context(), http.MethodPost, GivePath, body))
	require.Contains(t, reply.Body.String(), fmt.Sprintf("a block of %d bytes is over this node's limit", size))

	_, err = pace.New(pace.Config{Runtime: sched.Real, MemoryBytes: size}).NewTurns().Take(t.Context(), size)
	require.NoError(t, err)
}

func TestABlockOfAnySizeCanBeSent(t *testing.T) {
	const size = 32 << 30
	rows := &salvage.Rows{Payload: rpc.Payload{Bytes: unbacked(t, size)}}
	rows.Part.Blocks = part.Blocks{{Size: size}}
	small, sent := pace.New(pace.Config{Runtime: sched.Real, MemoryBytes: 64 << 20}), 0
	_, err := new(Client).give(t.Context(), rows, func(_ context.Context, piece *salvage.Rows) (*salvage.Empty, error) {
		sent += len(piece.Bytes)
		_, err := encodeStep(piece)
		return nil, errors.Join(err, small.CheckBody(int64(len(piece.Bytes))))
	})
	require.NoError(t, err)
	require.Equal(t, size, sent)
}

// frozen is a node that takes requests and answers none.
type frozen struct{}

func (frozen) RoundTrip(r *http.Request) (*http.Response, error) {
	<-r.Context().Done()
	return nil, r.Context().Err()
}

func TestAStepNoticesAFrozenNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, began := &Client{base: "http://frozen.invalid", http: &http.Client{Transport: frozen{}}}, time.Now()
		_, err := client.Backups().Survey(t.Context(), &backup.Holdings{})
		require.ErrorContains(t, err, "name another node")
		require.Less(t, time.Since(began), 2*time.Minute, "it waits for the frozen node")
	})
}
