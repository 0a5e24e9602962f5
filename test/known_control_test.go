//go:build known

package test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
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

// startWatched runs a cluster whose control processes serve their metrics and probes.
func startWatched(t *testing.T, addr func(process int) string) *fixture {
	return start(t, harness.Config{Edit: func(c *launch.Cluster) {
		for i := range c.Control {
			c.Control[i].Command = append(c.Control[i].Command, "--metrics-listen", addr(i))
		}
	}}, oneTenant)
}

func (f *fixture) activeAt(addr string) bool {
	metrics, err := admin.NewClient("http://"+addr, "", nil).Metrics(f.ctx)
	return err == nil && metrics["stemma_control_active"] == 1
}

func TestKnownReplacingTwoControlMachinesLeavesOneActive(t *testing.T) {
	known.MayFail(t, "two-active-controls", `two controls stay active`, func(t *testing.T) {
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

func TestKnownAFollowerRejoinsALeaderWhoseDatabaseHasAFlippedBit(t *testing.T) {
	known.MayFail(t, "leader-db-flip-crashes-joiner", `the follower crashes as it rejoins|panic: freepages`, func(t *testing.T) {
		port, release, err := harness.ReservePorts(3)
		require.NoError(t, err)
		t.Cleanup(release)
		addr := func(i int) string { return fmt.Sprint("127.0.0.1:", port+i) }
		f := startWatched(t, addr)
		for i := range 450 { // with so much history, a joiner is sent the database
			f.must(insist(f.ctx, func() error {
				_, err := f.peers[0].Admin.Throttle(f.ctx, int64(1<<30+i))
				return err
			}))
		}
		time.Sleep(time.Second) // for etcd to write it
		leader := max(slices.IndexFunc([]string{addr(0), addr(1), addr(2)}, f.activeAt), 0)

		// Each revision of the record "head" follows its key of 17 bytes. Freed pages may have copies.
		path := filepath.Join(f.Control[leader].Dir, "etcd/member/snap/db")
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		f.must(err)
		defer file.Close()
		database, err := io.ReadAll(file)
		f.must(err)
		const keyBytes = 17
		revisions := regexp.MustCompile(`\n\x04head`).FindAllIndex(database, -1)
		require.NotEmpty(t, revisions)
		key := func(revision []int) []byte { return database[revision[0]-keyBytes : revision[0]] }
		slices.SortFunc(revisions, func(a, b []int) int { return bytes.Compare(key(a), key(b)) })
		for _, revision := range revisions {
			if bytes.Equal(key(revision), key(revisions[len(revisions)/2])) {
				_, err := file.WriteAt([]byte{key(revision)[4] ^ 1}, int64(revision[0]-keyBytes+4))
				f.must(err)
			}
		}

		follower := (leader + 1) % len(f.Control)
		f.must(f.Control[follower].Stop(f.ctx))
		f.must(f.Control[follower].Start())
		require.NoError(t, f.Control[follower].Watch(f.ctx, func(ctx context.Context) error {
			return harness.Await(ctx, "the follower", 100*time.Millisecond, func(ctx context.Context) error {
				return admin.NewClient("http://"+addr(follower), "", nil).Request(ctx, http.MethodGet, "/-/ready")
			})
		}), "the follower crashes as it rejoins")
	})
}
