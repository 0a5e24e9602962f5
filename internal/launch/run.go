package launch

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/peer/creds"
	"github.com/corvane-telemetry/stemma/internal/peer/transport"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// readyPoll, plus readyPollPerNode for each node, is how often Start looks whether the cluster is ready.
	readyPoll        = 10 * time.Millisecond
	readyPollPerNode = 500 * time.Microsecond
	// askTimeout bounds each question that Start asks a node.
	askTimeout = 2 * time.Second
	// stopTimeout is how long processes have to stop cleanly before they are killed.
	stopTimeout = 30 * time.Second
	// startWidth is how many processes are being started at once.
	startWidth = 8
	// crowdedNiceness lowers the priority of many nodes, so that they cannot starve control of the CPU.
	crowdedNiceness = 15
)

// Start runs every process, and returns once every node is ready and proven. It
// fails if one exits before that; the caller should then call Stop.
func (c *Cluster) Start(ctx context.Context) error {
	if err := startAll(c.Control, 0); err != nil {
		return err
	}
	var overview *wire.Overview
	err := c.until(ctx, c.Control, func() (err error) {
		overview, err = c.Overview(ctx)
		return err
	})
	if err != nil {
		return err
	}
	if c.Generation == 0 {
		c.Generation = overview.Generation
		if err := c.Save(); err != nil {
			return err
		}
	}
	nodes := slices.DeleteFunc(slices.Clone(c.Nodes), func(p Process) bool {
		return slices.ContainsFunc(overview.Nodes, func(n wire.NodeOverview) bool { return n.Node.Forgotten && string(n.Node.ID) == p.ID })
	})
	var niceness int
	if len(nodes) > crowdedAbove {
		niceness = crowdedNiceness
	}
	if err := startAll(nodes, niceness); err != nil {
		return err
	}
	if err := c.form(ctx, nodes); err != nil {
		return err
	}
	credentials, err := c.credentials()
	if err != nil {
		return err
	}
	client := &http.Client{Timeout: askTimeout, Transport: &http.Transport{TLSClientConfig: credentials.PeerTLS(), DisableKeepAlives: true}}
	unready := nodes
	return c.until(ctx, slices.Concat(c.Control, nodes), func() error {
		if err := c.settled(ctx); err != nil {
			return err
		}
		for ; len(unready) > 0; unready = unready[1:] {
			if err := ready(client, unready[0]); err != nil {
				return err
			}
		}
		return nil
	})
}

// form returns once control has shards: new ones, its own, or those that it was rebuilt with.
func (c *Cluster) form(ctx context.Context, nodes []Process) error {
	err := c.until(ctx, slices.Concat(c.Control, nodes), func() error {
		return c.ask(func(client wire.Client) error {
			return client.Form(ctx, wire.FormRequest{Generation: c.Generation, Nodes: max(len(nodes), quorum.Replicas)})
		})
	})
	if errors.Is(err, wire.ErrRefused) {
		return fmt.Errorf("%w; for a new cluster, remove %s", err, c.Config.Dir)
	}
	return err
}

func startAll(processes []Process, niceness int) error {
	return sched.Each(sched.Real, len(processes), startWidth, func(i int) error {
		err := processes[i].Start()
		if pid := processes[i].Pid(); niceness != 0 && pid != 0 {
			_ = syscall.Setpriority(syscall.PRIO_PGRP, pid, niceness) // it only helps
		}
		return err
	})
}

// until repeats check until it succeeds or is refused, one of the processes exits, or ctx ends.
func (c *Cluster) until(ctx context.Context, processes []Process, check func() error) error {
	for {
		pending := check()
		for _, p := range processes {
			if err := p.died(); err != nil {
				return err
			}
		}
		if pending == nil || errors.Is(pending, wire.ErrRefused) {
			return pending
		}
		if !sched.Sleep(ctx, sched.Real, readyPoll+time.Duration(len(processes))*readyPollPerNode) {
			return fmt.Errorf("the cluster is not ready: %w: %w", ctx.Err(), pending)
		}
	}
}

// settled says why not every node is live and proven in all its seats, or returns nil.
func (c *Cluster) settled(ctx context.Context) error {
	overview, err := c.Overview(ctx)
	if err != nil {
		return err
	}
	if !overview.Formed || overview.Rebuilding {
		return errors.New("control has no shards yet")
	}
	for _, n := range overview.Nodes {
		ours := slices.ContainsFunc(c.Nodes, func(p Process) bool { return p.ID == string(n.Node.ID) })
		if ours && !n.Node.Forgotten && (!n.Live || n.Proven < n.Seats) {
			return fmt.Errorf("%s has reported %d of its %d seats proven", n.Node.ID, n.Proven, n.Seats)
		}
	}
	return nil
}

func ready(client *http.Client, p Process) error {
	resp, err := client.Get(p.URL + "/-/ready")
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return fmt.Errorf("%s answers %s", p.ID, resp.Status)
	}
	return nil
}

func (c *Cluster) credentials() (*creds.Credentials, error) {
	if c.Config.Credentials == "" {
		return nil, nil
	}
	return creds.Load(creds.Authority(c.Config.Credentials).NodeDir(), slog.New(slog.DiscardHandler))
}

// Overview asks control for its view of the fleet.
func (c *Cluster) Overview(ctx context.Context) (overview *wire.Overview, err error) {
	err = c.ask(func(client wire.Client) error {
		overview, err = client.Overview(ctx)
		return err
	})
	return overview, err
}

// ask gives f a connection to control.
func (c *Cluster) ask(f func(wire.Client) error) error {
	credentials, err := c.credentials()
	if err != nil {
		return err
	}
	cfg := transport.Config{Cluster: c.ID, TLS: credentials.PeerTLS()}
	client, closeAll := wire.NewClient(cfg, "(launch)", c.controlAddrs())
	defer closeAll()
	return f(client)
}

// Stop ends every process of the cluster, whoever started it, and removes the
// seals. Nodes go first, so that they can leave word of a clean stop with control.
func (c *Cluster) Stop() error {
	return errors.Join(stopAll(c.Nodes), stopAll(c.Control), os.RemoveAll(c.sealDir()))
}

func stopAll(processes []Process) error {
	for _, sig := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		for _, p := range processes {
			// One that is down needs no signal, and one that ignores it is found below.
			_, _ = p.Signal(sig), p.Signal(syscall.SIGCONT)
		}
		ctx, cancel := context.WithTimeout(context.Background(), stopTimeout)
		processes = slices.DeleteFunc(slices.Clone(processes), func(p Process) bool { return p.Wait(ctx) == nil })
		cancel()
	}
	if len(processes) > 0 {
		return fmt.Errorf("%d processes did not stop, among them %s", len(processes), processes[0].ID)
	}
	return nil
}

// watchPoll is how often Watch looks at its processes.
const watchPoll = 50 * time.Millisecond

// Watch calls wait, and cuts it short with the end of a process's log if that process exits.
func Watch(ctx context.Context, wait func(context.Context) error, processes ...Process) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	death := make(chan error, 1)
	go func() {
		defer close(death)
		for sched.Sleep(ctx, sched.Real, watchPoll) {
			for _, p := range processes {
				if err := p.died(); err != nil {
					death <- err
					cancel()
					return
				}
			}
		}
	}()
	err := wait(ctx)
	cancel()
	if cause := <-death; cause != nil && err != nil {
		return cause
	}
	return err
}
