//go:build known

package test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/known"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/launch"
	"github.com/corvane-telemetry/stemma/internal/node/admin"
)

func TestKnownReplacingTwoControlMachinesLeavesOneActive(t *testing.T) {
	known.MayFail(t, "two-active-controls", `two controls stay active`, func(t *testing.T) {
		const machines = 5
		port, release, err := harness.ReservePorts(3 * machines)
		require.NoError(t, err)
		t.Cleanup(release)
		addr := func(machine, use int) string { return fmt.Sprint("127.0.0.1:", port+3*machine+use) }
		f := start(t, harness.Config{Edit: func(c *launch.Cluster) {
			for i := range c.Control {
				c.Control[i].Command = append(c.Control[i].Command, "--metrics-listen", addr(i, 0))
			}
		}}, oneTenant)
		f.write(1)
		active := func(machines ...int) bool {
			return slices.ContainsFunc(machines, func(machine int) bool {
				metrics, err := admin.NewClient("http://"+addr(machine, 0), "", nil).Metrics(f.ctx)
				return err == nil && metrics["stemma_control_active"] == 1
			})
		}

		// The first machine stays. The other two are out of reach while two new ones take their place.
		kept := &f.Control[0]
		f.must(f.Control[1].Pause())
		f.must(f.Control[2].Pause())
		f.must(kept.Kill(f.ctx))
		setFlag(kept, "--control", strings.Join([]string{kept.Peer, addr(3, 1), addr(4, 1)}, ","))
		f.must(kept.Start())
		for machine := 3; machine < machines; machine++ {
			p := harness.Process{Process: launch.Process{Command: slices.Clone(kept.Command)}}
			for flag, value := range map[string]string{
				"--id": fmt.Sprint("c", machine), "--dir": t.TempDir(),
				"--metrics-listen": addr(machine, 0), "--listen": addr(machine, 1), "--etcd-listen": addr(machine, 2),
			} {
				setFlag(&p, flag, value)
			}
			cmd := stemma(f.ctx, p.Command[1:]...)
			f.must(cmd.Start())
			t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() }) // it may have refused to run
		}
		founding, cancel := context.WithTimeout(f.ctx, time.Minute)
		defer cancel()
		for !active(0, 3, 4) && loadgen.Sleep(founding, 100*time.Millisecond) {
			continue
		}

		f.must(f.Control[1].Resume())
		f.must(f.Control[2].Resume())
		time.Sleep(20 * time.Second)
		require.False(t, active(0, 3, 4) && active(1, 2), "two controls stay active")
	})
}
