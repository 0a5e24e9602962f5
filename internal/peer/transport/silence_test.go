package transport_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/proxy"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/peer/transport"
)

func TestAReplyThatKeepsArrivingOutlastsTheSilence(t *testing.T) {
	t.Parallel()
	const silence, bytesPerSecond, replyBytes = 2 * time.Second, 200_000, 1_200_000
	addr := serve(t, transport.Config{}, func(context.Context, string, rpc.Message) rpc.Message {
		return rpc.Message{Body: make([]byte, replyBytes)}
	})
	link, err := proxy.New(addr, proxy.Config{Replies: proxy.Cap(bytesPerSecond)})
	require.NoError(t, err)
	defer link.Close()

	began := time.Now()
	reply, err := client(t, transport.Config{}).Call(t.Context(), link.Addr(), "m", rpc.Message{Lane: rpc.Bulk, Silence: silence})
	require.NoError(t, err)
	require.Len(t, reply.Body, replyBytes)
	require.Greater(t, time.Since(began), 2*silence, "the link was not slow")
}

func TestASilentCallEndsThoughItsConnectionAnswersKnocks(t *testing.T) {
	t.Parallel()
	ended := make(chan struct{})
	addr := serve(t, transport.Config{}, func(ctx context.Context, method string, _ rpc.Message) rpc.Message {
		if method == "m" { // and not a knock
			<-ctx.Done()
			close(ended)
		}
		return rpc.Message{}
	})
	_, err := client(t, transport.Config{}).Call(t.Context(), addr, "m", rpc.Message{Lane: rpc.Rows, Silence: 1500 * time.Millisecond})
	require.ErrorIs(t, err, rpc.ErrSilent)
	<-ended
}
