package launch

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/dirlock"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// exitPoll is how often Wait looks whether a process is gone.
	exitPoll = 2 * time.Millisecond
	// tailBytes is how much of a log goes into an error.
	tailBytes = 600
)

// Process is one node or control process. Copies of it refer to the same one.
type Process struct {
	ID     string `json:"id"`
	URL    string `json:"url,omitempty"`
	Zone   string `json:"zone,omitempty"`
	Dir    string `json:"dir"`
	Bucket string `json:"bucket,omitempty"`
	Seal   string `json:"seal,omitempty"`
	// Peer is the address at which it takes calls from other processes.
	Peer string `json:"peer"`
	// Log is the file that Start appends its output to.
	Log     string   `json:"log"`
	Command []string `json:"command"`

	child *child
}

// child is the run of a Process that Start began.
type child struct {
	dieWithParent bool
	// pid is 0 once it has ended.
	pid atomic.Int64
}

// Start runs Command, in a process group of its own so that a terminal's interrupt does not reach it.
func (p Process) Start() error {
	if err := os.MkdirAll(filepath.Dir(p.Log), 0o750); err != nil {
		return err
	}
	log, err := os.OpenFile(p.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o640)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(p.Command[0], p.Command[1:]...)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, &syscall.SysProcAttr{Setpgid: true}
	if p.child.dieWithParent {
		cmd.SysProcAttr.Pdeathsig = syscall.SIGKILL
	}
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("starting %s: %w", p.ID, err)
	}
	pid := int64(cmd.Process.Pid)
	p.child.pid.Store(pid)
	go func() {
		_ = cmd.Wait() // the log says why
		p.child.pid.CompareAndSwap(pid, 0)
	}()
	return nil
}

// Pid returns the id of the running process, whoever started it, or 0 if it is down.
func (p Process) Pid() int {
	if pid := p.child.pid.Load(); pid != 0 {
		return int(pid)
	}
	return dirlock.Holder(p.Dir)
}

// Signal signals the process. Its error matches os.ErrProcessDone if that is down.
func (p Process) Signal(sig syscall.Signal) error {
	err := error(syscall.ESRCH)
	if pid := p.Pid(); pid != 0 {
		err = syscall.Kill(pid, sig)
	}
	if errors.Is(err, syscall.ESRCH) {
		return fmt.Errorf("%s: %w", p.ID, os.ErrProcessDone)
	}
	return err
}

// Wait returns once the process is down, or ctx ends.
func (p Process) Wait(ctx context.Context) error {
	for p.Pid() != 0 {
		if !sched.Sleep(ctx, sched.Real, exitPoll) {
			return ctx.Err()
		}
	}
	return nil
}

// died returns an error with the end of the log if the process is down.
func (p Process) died() error {
	if p.Pid() != 0 {
		return nil
	}
	log, err := os.Open(p.Log)
	if err != nil {
		return err
	}
	defer log.Close()
	_, _ = log.Seek(-tailBytes, io.SeekEnd) // a shorter log is read whole
	tail, _ := io.ReadAll(log)
	return fmt.Errorf("%s has exited; %s ends:\n%s", p.ID, p.Log, bytes.TrimSpace(tail))
}
