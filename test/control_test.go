package test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/launch"
	"github.com/corvane-telemetry/stemma/internal/peer/creds"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/peer/transport"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// plane is control processes with no nodes, so that nothing can be rebuilt. It commits
// ever higher numbers, as the rate of bulk copying, and checks that none is ever lost.
type plane struct {
	t        *testing.T
	ctx      context.Context
	all      []harness.Process
	endpoint *rpc.Endpoint
	// sent is the last number sent, and acknowledged the last that control committed.
	sent, acknowledged atomic.Int64
}

func startPlane(t *testing.T, size int, secure bool) *plane {
	p := &plane{t: t, ctx: parallel(t)}
	port, release, err := harness.ReservePorts(launch.Ports(size))
	require.NoError(t, err)
	t.Cleanup(release)
	cfg := launch.Config{Binary: binary, Dir: t.TempDir(), Nodes: size, Port: port, DieWithParent: true}
	var credentials *creds.Credentials
	var nodeDir string
	if secure {
		cfg.Credentials = t.TempDir()
		nodeDir = creds.Authority(cfg.Credentials).NodeDir()
	}
	planned, err := launch.Plan(cfg)
	require.NoError(t, err)
	credentials, err = creds.Load(nodeDir, slog.Default())
	require.NoError(t, err)
	p.endpoint = rpc.NewEndpoint(sched.Real, transport.NewClient(transport.Config{Cluster: "c", TLS: credentials.PeerTLS()}), "c", "test")

	// The places planned for nodes serve for any number of control processes.
	var addrs []string
	for _, process := range planned.Nodes {
		addrs = append(addrs, process.Peer)
	}
	for i, process := range planned.Nodes {
		process.Command = []string{binary, "control", "--cluster=c", "--dir", process.Dir, "--listen", process.Peer,
			"--etcd-listen", fmt.Sprint("127.0.0.1:", port+i), "--control", strings.Join(addrs, ",")}
		if secure {
			process.Command = append(process.Command, "--credentials", nodeDir)
		}
		p.all = append(p.all, harness.Process{Process: process})
	}
	t.Cleanup(func() {
		for _, process := range p.all {
			assert.NoError(t, process.Kill(context.Background()))
		}
		inspectLogs(t, cfg.Dir)
	})
	p.start(p.all...)
	p.commit(1)
	return p
}

func (p *plane) start(processes ...harness.Process) {
	for _, process := range processes {
		require.NoError(p.t, process.Start())
	}
}

func (p *plane) kill(processes ...harness.Process) {
	for _, process := range processes {
		require.NoError(p.t, process.Kill(p.ctx))
	}
}

// backUp copies the directory of a process that is down, and returns what puts the copy back.
func (p *plane) backUp(process harness.Process) (restore func()) {
	backup := p.t.TempDir()
	require.NoError(p.t, os.CopyFS(backup, os.DirFS(process.Dir)))
	return func() {
		require.NoError(p.t, os.RemoveAll(process.Dir))
		require.NoError(p.t, os.CopyFS(process.Dir, os.DirFS(backup)))
	}
}

// commitOnce commits the next number through a process. Before that it fails the test
// if control shows a number below one that it acknowledged.
func (p *plane) commitOnce(via harness.Process) error {
	ctx, cancel := context.WithTimeout(p.ctx, 2*time.Second)
	defer cancel()
	overview, err := wire.GetOverview.Call(ctx, p.endpoint, via.Peer, &wire.Empty{})
	if err != nil {
		return err
	}
	assert.GreaterOrEqual(p.t, overview.BulkBytesPerSecond, p.acknowledged.Load(), "a committed transaction was lost")
	number := p.sent.Add(1)
	if _, err = wire.Throttle.Call(ctx, p.endpoint, via.Peer, &wire.ThrottleRequest{BytesPerSecond: number}); err == nil {
		p.acknowledged.Store(number)
	}
	return err
}

// commit commits count numbers through each process that runs.
func (p *plane) commit(count int) {
	for _, process := range p.all {
		for i := 0; i < count && process.Pid() != 0; i++ {
			require.NoError(p.t, harness.Await(p.ctx, "a commit through "+process.ID, 10*time.Millisecond, func(context.Context) error { return p.commitOnce(process) }))
		}
	}
}

// awaitMembers waits until every running process is a voting member, which is when it drops its earlier copy.
func (p *plane) awaitMembers() {
	p.commit(1)
	require.NoError(p.t, harness.Await(p.ctx, "voting members", 10*time.Millisecond, func(context.Context) error {
		for _, process := range p.all {
			if _, err := os.Stat(filepath.Join(process.Dir, "etcd-earlier")); err == nil && process.Pid() != 0 {
				return errors.New(process.ID + " is still joining")
			}
		}
		return nil
	}))
}

func TestControlProcessRejoinsWithAnEmptyOrOldDisk(t *testing.T) {
	for _, secure := range []bool{false, true} {
		t.Run(fmt.Sprint("tls=", secure), func(t *testing.T) {
			p := startPlane(t, 3, secure)
			for _, process := range p.all {
				p.awaitMembers()
				p.kill(process)
				restore := p.backUp(process)
				require.NoError(t, os.RemoveAll(process.Dir))
				p.start(process)
				p.commit(5)
				p.awaitMembers()
				p.kill(process)
				restore()
				p.start(process)
				p.commit(5)
			}
		})
	}
}

// Left to etcd, the old and the lagging member would form a quorum and forget the last commits.
func TestOldAndLaggingControlDisksWaitForTheGoodOne(t *testing.T) {
	p := startPlane(t, 3, false)
	old, lagging, good := p.all[0], p.all[1], p.all[2]
	p.awaitMembers()
	p.kill(old)
	restore := p.backUp(old)
	p.start(old)
	p.awaitMembers()
	p.kill(lagging)
	p.commit(25)
	p.kill(old, good)
	restore()

	p.start(old, lagging)
	for deadline := time.Now().Add(4 * time.Second); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		require.Error(t, errors.Join(p.commitOnce(old), p.commitOnce(lagging)))
	}
	p.start(good)
	p.commit(1)
}

func TestControlSurvivesADamagedDisk(t *testing.T) {
	p := startPlane(t, 3, false)
	p.commit(150) // past a snapshot of the log
	time.Sleep(time.Second)
	p.kill(p.all...)
	dump, err := exec.Command(binary, "dump", p.all[0].Dir).Output()
	require.NoError(t, err)
	require.Regexp(t, fmt.Sprintf(`"BulkBytesPerSecond":%d\b`, p.acknowledged.Load()), string(dump))
	for path, size := range harness.FileSizes(filepath.Join(p.all[0].Dir, "etcd")) {
		for offset := int64(9000); offset < min(size, 200_000); offset += 1000 {
			require.NoError(t, harness.Flip(path, offset, 1))
		}
	}
	p.start(p.all...)
	p.commit(1)
}

func TestFourOfFiveControlProcessesRestart(t *testing.T) {
	p := startPlane(t, 5, false)
	p.awaitMembers()
	p.commit(5)
	p.kill(p.all...)
	require.NoError(t, os.RemoveAll(p.all[1].Dir))
	p.start(p.all[1:]...)
	p.commit(5)
	p.start(p.all[0])
	p.commit(1)
}

// Each round kills some processes in the middle of commits, and of the last round's
// recovery if that lost no disk. At most one disk at a time is old or empty.
func TestControlLosesNothingThroughRandomRestarts(t *testing.T) {
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			p, random := startPlane(t, size, false), rand.New(rand.NewPCG(1, uint64(size)))
			restores := make([]func(), size)
			for range 10 {
				var committing sync.WaitGroup
				var stop atomic.Bool
				committing.Go(func() {
					for i := 0; !stop.Load(); i++ {
						if p.commitOnce(p.all[i%size]) != nil {
							time.Sleep(5 * time.Millisecond)
						}
					}
				})
				for strike := range 3 {
					time.Sleep(time.Duration(random.IntN(400)) * time.Millisecond)
					order := random.Perm(size)[:1+random.IntN(size)]
					for _, i := range order {
						p.kill(p.all[i])
					}
					if i := order[0]; strike == 0 {
						restore := restores[i]
						restores[i] = p.backUp(p.all[i])
						require.NoError(t, os.RemoveAll(p.all[i].Dir))
						if restore != nil {
							restore()
						}
					}
					for _, i := range order {
						p.start(p.all[i])
					}
				}
				stop.Store(true)
				committing.Wait()
				p.awaitMembers()
			}
		})
	}
}
