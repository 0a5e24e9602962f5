package etcd

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func TestAProcessExitsIfTheOthersHaveFinishedALaterUpgrade(t *testing.T) {
	others := rpc.NewEndpoint(sched.Real, nil, "c", wire.Name)
	others.RaiseVersion(compat.Newest)
	peers := []string{"a:1", "b:1", "c:1"}
	_, err := New(Config{Peers: peers, Addr: "b:1", Listen: "127.0.0.1:0", Endpoint: others})
	require.NoError(t, err)
	own := rpc.NewEndpoint(sched.Real, &backToSelf{others}, "c", wire.Name)
	own.Build = compat.Previous()
	s, err := New(Config{Dir: t.TempDir(), Peers: peers, Addr: "a:1", Listen: "127.0.0.1:0", Endpoint: own, Log: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)

	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	require.ErrorContains(t, s.Run(ctx), "start the release that they run")
}
