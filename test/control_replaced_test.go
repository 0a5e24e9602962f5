package test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/launch"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

// startWatched runs a cluster whose control processes serve their metrics and probes.
func startWatched(t *testing.T, addr func(process int) string) *fixture {
	return start(t, harness.Config{Edit: func(c *launch.Cluster) {
		for i := range c.Control {
			c.Control[i].Command = append(c.Control[i].Command, "--metrics-listen", addr(i))
		}
	}}, oneTenant)
}

func (f *fixture) activeAt(addr string) bool {
	metrics, err := adminapi.NewClient("http://"+addr, "", nil).Metrics(f.ctx)
	return err == nil && metrics["stemma_control_active"] == 1
}

func TestReplacingTwoControlMachinesLeavesOneActive(t *testing.T) {
	const machines = 5
	port, release, err := harness.ReservePorts(3 * machines)
	require.NoError(t, err)
	t.Cleanup(release)
	addr := func(machine, use int) string { return fmt.Sprint("127.0.0.1:", port+3*machine+use) }
	f := startWatched(t, func(i int) string { return addr(i, 0) })
	f.write(1)
	active := func(machines ...int) bool {
		return slices.ContainsFunc(machines, func(machine int) bool { return f.activeAt(addr(machine, 0)) })
	}

	// The first machine stays. The other two are out of reach while two new ones take their place.
	kept := &f.Control[0]
	f.must(f.Control[1].Pause())
	f.must(f.Control[2].Pause())
	f.must(kept.Kill(f.ctx))
	setFlag(kept, "--control", strings.Join([]string{kept.Peer, addr(3, 1), addr(4, 1)}, ","))
	f.must(kept.Start())
	newMachines, stopNew := context.WithCancel(f.ctx)
	defer stopNew()
	for machine := 3; machine < machines; machine++ {
		p := harness.Process{Process: launch.Process{Command: slices.Clone(kept.Command)}}
		for flag, value := range map[string]string{
			"--id": fmt.Sprint("c", machine), "--dir": t.TempDir(),
			"--metrics-listen": addr(machine, 0), "--listen": addr(machine, 1), "--etcd-listen": addr(machine, 2),
		} {
			setFlag(&p, flag, value)
		}
		cmd := stemma(newMachines, p.Command[1:]...)
		f.must(cmd.Start())
		t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	}
	f.must(harness.Await(f.ctx, "the new control", 100*time.Millisecond, func(context.Context) error {
		return errorUnless(active(0, 3, 4), "none of its processes is active")
	}))

	f.must(f.Control[1].Resume())
	f.must(f.Control[2].Resume())
	// A node tells them, unless they first see the kept machine lead and give up their quorum. Either is for good.
	f.must(harness.Await(f.ctx, "the old control to stand down", 100*time.Millisecond, func(ctx context.Context) error {
		down := slices.ContainsFunc([]int{1, 2}, func(machine int) bool {
			err := adminapi.NewClient("http://"+addr(machine, 0), "", nil).Request(ctx, http.MethodGet, "/-/ready")
			return err != nil && (strings.Contains(err.Error(), "have been replaced") || strings.Contains(err.Error(), "is waiting for the other"))
		})
		return errorUnless(down && !active(1, 2) && active(0, 3, 4), "two controls stay active")
	}))
	f.write(1)
	for range 20 {
		require.False(t, active(1, 2), "two controls stay active")
		time.Sleep(250 * time.Millisecond)
	}
	f.must(harness.Await(f.ctx, "the new control", 100*time.Millisecond, func(context.Context) error {
		return errorUnless(active(0, 3, 4), "it has stood down too")
	}))

	// The operator goes back to the old addresses, where the two are still running.
	stopNew()
	f.must(kept.Kill(f.ctx))
	setFlag(kept, "--control", strings.Join([]string{kept.Peer, f.Control[1].Peer, f.Control[2].Peer}, ","))
	f.must(kept.Start())
	f.must(harness.Await(f.ctx, "control at its old addresses", 100*time.Millisecond, func(context.Context) error {
		return errorUnless(active(0, 1, 2), "none of its processes is active")
	}))
}

func errorUnless(ok bool, why string) error {
	if ok {
		return nil
	}
	return errors.New(why)
}
