// Package peer runs the systems that Stemma is compared with, on loopback only:
// VictoriaMetrics, ClickHouse, and a plain copy of files.
package peer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
)

// process is one of a peer's servers. Its output goes to dir/output.log.
type process struct {
	dir     string
	command []string
	ready   string    // a URL that answers once it serves, if there is one
	cmd     *exec.Cmd // nil once it is killed
	ended   chan struct{}
}

func (p *process) start() error {
	if err := os.MkdirAll(p.dir, 0o700); err != nil {
		return err
	}
	output, err := os.OpenFile(filepath.Join(p.dir, "output.log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer output.Close()
	cmd := exec.Command(p.command[0], p.command[1:]...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = p.dir, output, output
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := cmd.Start(); err != nil {
		return err
	}
	p.cmd, p.ended = cmd, make(chan struct{})
	go func() {
		_ = cmd.Wait() // its output says why
		close(p.ended)
	}()
	return nil
}

// await calls wait, and cuts it short with the end of the process's output if that exits.
func (p *process) await(ctx context.Context, wait func(context.Context) error) error {
	const tailBytes = 600
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	waited := make(chan error, 1)
	go func() { waited <- wait(ctx) }()
	select {
	case err := <-waited:
		return err
	case <-p.ended:
		output, _ := os.ReadFile(filepath.Join(p.dir, "output.log"))
		return fmt.Errorf("the server in %s has exited: %s", p.dir, bytes.TrimSpace(output[max(0, len(output)-tailBytes):]))
	}
}

func (p *process) kill() {
	if p.cmd != nil {
		_ = p.cmd.Process.Kill() // it may have ended already
		<-p.ended
		p.cmd = nil
	}
}

// stop ends the server cleanly, so that it saves what it has in memory.
func (p *process) stop() error {
	err := p.cmd.Process.Signal(os.Interrupt)
	<-p.ended
	p.cmd = nil
	return err
}

// group is the servers of one peer.
type group struct {
	cpus         string
	processes    []*process
	releasePorts func()
}

// start runs a server. If ready is a URL, it waits until that answers.
func (g *group) start(ctx context.Context, dir, ready string, command ...string) (*process, error) {
	p := &process{dir: dir, ready: ready, command: harness.Pinned(g.cpus, command)}
	g.processes = append(g.processes, p)
	return p, p.serve(ctx)
}

// Chill restarts every server with none of its files in the page cache.
func (g *group) Chill(ctx context.Context) error {
	for _, p := range slices.Backward(g.processes) {
		if err := errors.Join(p.stop(), harness.Evict(p.dir)); err != nil {
			return err
		}
	}
	for _, p := range g.processes {
		if err := p.serve(ctx); err != nil {
			return err
		}
	}
	return nil
}

// serve starts the process, and waits until it is ready.
func (p *process) serve(ctx context.Context) error {
	const startPatience = time.Minute
	if err := p.start(); err != nil || p.ready == "" {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, startPatience)
	defer cancel()
	return p.await(ctx, func(ctx context.Context) error {
		return harness.Await(ctx, "the server in "+p.dir, 20*time.Millisecond, func(ctx context.Context) error {
			_, err := call(ctx, p.ready, nil)
			return err
		})
	})
}

// Pids returns the ids of the running servers.
func (g *group) Pids() []int {
	var pids []int
	for _, p := range g.processes {
		if p.cmd != nil {
			pids = append(pids, p.cmd.Process.Pid)
		}
	}
	return pids
}

// Close kills the servers.
func (g *group) Close() error {
	for _, p := range g.processes {
		p.kill()
	}
	g.releasePorts()
	return nil
}

// call gets a URL, or posts to it if there is a body, and returns a 2xx reply.
func call(ctx context.Context, url string, body []byte) ([]byte, error) {
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	req, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	reply, err := io.ReadAll(resp.Body)
	if resp.StatusCode/100 != 2 {
		return nil, errors.Join(err, fmt.Errorf("%s: %s", resp.Status, bytes.TrimSpace(reply)))
	}
	return reply, err
}

func loopback(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }
