package patience

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// watched is a test whose failure is only recorded.
type watched struct {
	testing.TB
	failure string
}

func (w *watched) Errorf(format string, args ...any) { w.failure = fmt.Sprintf(format, args...) }

func clockAt(speed float64) func() time.Duration {
	return (&Clock{since: time.Now(), speed: speed}).Now
}

func TestWhenPatienceEnds(t *testing.T) {
	idle := func(context.Context) float64 { return 0 }
	cases := map[string]struct {
		work   func(context.Context) float64
		steps  bool
		after  time.Duration
		reason string
	}{
		"a hang":                   {work: idle, after: 2 * time.Minute, reason: "no progress"},
		"a hang of the asking too": {work: func(ctx context.Context) float64 { <-ctx.Done(); return 0 }, after: 2 * time.Minute, reason: "no progress"},
		"endless steps":            {work: idle, steps: true, after: 4 * time.Minute, reason: "not done"},
		"endless work":             {work: func(context.Context) float64 { return float64(time.Now().Unix()) }, after: 4 * time.Minute, reason: "not done"},
		"a test that shows none":   {after: 4 * time.Minute, reason: "not done"},
	}
	for name, c := range cases {
		for _, slower := range []float64{1, 2} {
			t.Run(fmt.Sprintf("%s at a speed of 1 in %v", name, slower), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					test, began := &watched{TB: t}, time.Now()
					ctx := Begin(test, clockAt(1/slower))
					if c.work != nil {
						Follow(ctx, c.work)
					}
					poll(ctx, time.Second, func() bool {
						if c.steps {
							Step(ctx)
						}
						return false
					})
					require.InDelta(t, slower*c.after.Seconds(), time.Since(began).Seconds(), 0)
					require.ErrorIs(t, context.Cause(ctx), ErrOut)
					require.Contains(t, test.failure, c.reason)
					require.Contains(t, test.failure, "patience.TestWhenPatienceEnds", "the goroutines are shown")
				})
			})
		}
	}
}

func TestAStepsLimitIsInTheHostsSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		ctx, cancel := Within(Begin(t, clockAt(0.5)), time.Minute)
		defer cancel()
		<-ctx.Done()
		require.Equal(t, 2*time.Minute, time.Since(began))
	})
}

func TestATestThatIgnoresItsContextEndsTheProgram(t *testing.T) {
	const stuck = "PATIENCE_STUCK"
	if os.Getenv(stuck) != "" {
		Begin(t, clockAt(1000))
		select {}
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=1m")
	child.Env = append(os.Environ(), stuck+"=1")
	output, err := child.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), t.Name()+" does not return")
	require.Contains(t, string(output), "[select (no cases)]")
}

func TestAChangeOfSpeedLeavesThePastAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Clock{since: time.Now(), speed: 1}
		time.Sleep(10 * time.Second)
		c.setSpeed(0.5)
		time.Sleep(10 * time.Second)
		require.Equal(t, 15*time.Second, c.Now())
	})
}

func TestSpeed(t *testing.T) {
	// Each is one second on four cores.
	for name, c := range map[string]struct {
		busy, own float64
		computing time.Duration
		want      float64
	}{
		"idle":                          {0, 0, computeTakes, 1},
		"full of the test's own load":   {4, 4, computeTakes, 1},
		"with some work in the kernel":  {4, 3.7, computeTakes, 1},
		"with niced load of its own":    {0, 4, 2 * computeTakes, 0.5},
		"faster than the reference":     {1, 1, computeTakes / 2, 1},
		"slow cores":                    {4, 4, 2 * computeTakes, 0.5},
		"half taken by others":          {4, 2, computeTakes, 0.5},
		"both":                          {4, 3, 2 * computeTakes, 0.375},
		"slower than is ever forgiven":  {4, 0, computeTakes, 1.0 / 3},
		"with an error in its accounts": {9, -5, computeTakes, 1.0 / 3},
	} {
		from := reading{at: time.Now(), cores: 4, busy: 100, own: 10}
		to := reading{at: from.at.Add(time.Second), cores: 4, busy: from.busy + c.busy, own: from.own + c.own}
		require.InDelta(t, c.want, speed(from, to, c.computing), 1e-9, name)
	}
}

func TestOwnLoadIsThatOfAllDescendants(t *testing.T) {
	start := func(script string) *exec.Cmd {
		cmd := exec.CommandContext(t.Context(), "sh", "-c", strings.ReplaceAll(script, "SPIN", `sh -c 'ulimit -t 1; while :; do :; done'`))
		require.NoError(t, cmd.Start())
		t.Cleanup(func() { _ = cmd.Wait() })
		return cmd
	}
	// Each loop is killed when it has used a CPU-second.
	tests, bystander := start("(SPIN; true); exec sleep 600"), start("exec sleep 600")
	own, other := family{tests.Process.Pid: true}, family{bystander.Process.Pid: true}
	var sawItRun bool
	require.Eventually(t, func() bool {
		seconds, err := own.cpuSeconds()
		sawItRun = sawItRun || seconds > 0.1 && seconds < 0.8
		name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", tests.Process.Pid))
		return err != nil || string(name) == "sleep\n"
	}, 10*time.Minute, 10*time.Millisecond)
	require.True(t, sawItRun, "a grandchild counts while it runs")

	seconds, err := own.cpuSeconds()
	require.NoError(t, err)
	require.Greater(t, seconds, 0.5, "and when it has ended")
	seconds, err = other.cpuSeconds()
	require.NoError(t, err)
	require.Less(t, seconds, 0.1)
}
