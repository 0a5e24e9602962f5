package proxy

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/launch"
	"github.com/corvane-telemetry/stemma/internal/sys/dirlock"
)

func TestOneWayCutHoldsRepliesUntilItHeals(t *testing.T) {
	plan, err := launch.Plan(launch.Config{Dir: t.TempDir(), Nodes: 3})
	require.NoError(t, err)
	release, err := dirlock.Acquire(plan.Nodes[0].Dir) // this process plays n0
	require.NoError(t, err)
	defer release()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	plan.Nodes[1].Peer = listener.Addr().String()
	var n Network
	require.NoError(t, n.Interpose(plan))
	defer n.Close()

	heal := n.Partition(func(l Leg) bool { return l == Leg{"n0", "n1", true} }, false)
	caller, err := net.Dial("tcp", *flagValue(&plan.Nodes[1], "--advertise"))
	require.NoError(t, err)
	defer caller.Close()
	_, err = caller.Write([]byte("ping"))
	require.NoError(t, err)
	callee, err := listener.Accept()
	require.NoError(t, err)
	_, err = io.CopyN(callee, callee, 4)
	require.NoError(t, err, "the request passes")
	require.NoError(t, callee.Close())

	require.NoError(t, caller.SetReadDeadline(time.Now().Add(100*time.Millisecond)))
	_, err = io.ReadAll(caller)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	heal()
	require.NoError(t, caller.SetReadDeadline(time.Time{}))
	reply, err := io.ReadAll(caller)
	require.NoError(t, err)
	require.Equal(t, "ping", string(reply))
}

func TestOneScanServesCallersThatHungUpWhileTheyWaited(t *testing.T) {
	n, seen := &Network{}, time.Now()
	require.Empty(t, n.ownerOf("socket:[1]", seen))
	first := n.scanned
	require.Empty(t, n.ownerOf("socket:[2]", seen))
	require.Equal(t, first, n.scanned)
	require.Empty(t, n.ownerOf("socket:[3]", time.Now()))
	require.NotEqual(t, first, n.scanned, "a later connection needs a new scan")
}

func TestALossyLinkHoldsUpItsShareUntilItIsMended(t *testing.T) {
	var n Network
	held := func(l Leg) (count int) {
		for range 10_000 {
			if n.delay(l) >= resendAfter {
				count++
			}
		}
		return count
	}
	mend := n.Lose("a", 0.3)
	require.InDelta(t, 3000, held(Leg{Caller: "a", Callee: "b"}), 500)
	require.InDelta(t, 3000, held(Leg{Caller: "b", Callee: "a"}), 500)
	require.Zero(t, held(Leg{Caller: "b", Callee: "c"}))
	mend()
	require.Zero(t, held(Leg{Caller: "a", Callee: "b"}))
}
