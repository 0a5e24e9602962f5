package main

import (
	"fmt"
	"log/slog"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAHealthyProcessFeedsTheWatchdog(t *testing.T) {
	socket := fmt.Sprint("@stemma-test-watchdog-", os.Getpid())
	systemd, err := net.ListenUnixgram("unixgram", &net.UnixAddr{Name: socket})
	require.NoError(t, err)
	defer systemd.Close()
	t.Setenv("NOTIFY_SOCKET", socket)
	unhealthy := make(chan bool)
	go showLife(slog.New(slog.DiscardHandler), time.Millisecond, func() bool { return <-unhealthy })
	for _, answer := range []bool{false, true, true, true, false, true} {
		unhealthy <- answer
	}

	var fed int
	for ; systemd.SetReadDeadline(time.Now().Add(200*time.Millisecond)) == nil; fed++ {
		if _, err := systemd.Read(make([]byte, 100)); err != nil {
			break
		}
	}
	require.Equal(t, 2, fed)
}
