package etcd

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control"
	"github.com/corvane-telemetry/stemma/internal/lab/harness"
)

// A learner that took itself for a voter would delete its earlier copy while it holds only the start of the log.
func TestALearnerIsNotWholeWhileItReplaysTheLog(t *testing.T) {
	port, release, err := harness.ReservePorts(2)
	require.NoError(t, err)
	defer release()
	config := func(name string, port int) Config {
		addr := fmt.Sprint("127.0.0.1:", port)
		return Config{Dir: t.TempDir(), Addr: name, Listen: addr, Advertise: addr}
	}
	first, second := config("first", port), config("second", port+1)

	founder, err := found(first, &copyOnDisk{})
	require.NoError(t, err)
	defer founder.stop()
	for !founder.whole() {
		founder.advance(t.Context(), 1)
		time.Sleep(busyPoll)
	}
	// Too few transactions for a snapshot, but enough that replaying them takes a while.
	for i := range 40 {
		entry := control.Entry{Key: fmt.Sprint("shard/", i), Value: make([]byte, 200_000)}
		require.NoError(t, founder.commit(t.Context(), control.Entry{Key: "head"}, []control.Entry{entry}))
	}

	applied := &applicant{Addr: second.Addr, URL: second.raftURL(second.Advertise).String()}
	admitted, err := founder.admit(t.Context(), applied, []string{first.Addr, second.Addr})
	require.NoError(t, err)
	learner, err := startLearner(second, admitted)
	require.NoError(t, err)
	defer learner.stop()
	for !learner.seeded.Load() {
		learner.advance(t.Context(), 1)
		time.Sleep(time.Millisecond)
	}
	require.False(t, learner.whole(), "nobody has promoted it")
	require.Equal(t, 1, learner.voters())

	for !learner.whole() {
		founder.advance(t.Context(), 1)
		time.Sleep(busyPoll)
	}
}
