package test

import (
	"os"
	"syscall"
	"testing"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

// logToFullPipe starts a process again with its log in a pipe that is full, and returns the pipe's only reader.
func (f *fixture) logToFullPipe(p harness.Process) *os.File {
	f.must(p.Stop(f.ctx))
	p.Log = f.t.TempDir() + "/pipe"
	f.must(syscall.Mkfifo(p.Log, 0o600))
	reader, err := os.OpenFile(p.Log, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	f.must(err)
	f.t.Cleanup(func() { _ = reader.Close() })
	writer, err := syscall.Open(p.Log, os.O_WRONLY|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0)
	f.must(err)
	for err == nil {
		_, err = syscall.Write(writer, []byte{'\n'})
	}
	f.must(syscall.Close(writer))
	f.must(p.Start())
	return reader
}

func TestProcessesOutliveTheReadersOfTheirLogs(t *testing.T) {
	f := start(t, harness.Config{Nodes: 4, ControlFlags: []string{"--stand-in-after=1s"}}, uneven)
	f.write(2)
	unheard := []harness.Process{f.peers[0].Process}
	unheard = append(unheard, f.Control...)
	var readers []*os.File
	for _, p := range unheard {
		readers = append(readers, f.logToFullPipe(p))
	}
	loseANode := func() {
		f.must(f.peers[0].AwaitReady(f.ctx))
		f.must(f.victim.Kill(f.ctx))
		f.awaitStatus("stand-ins", func(s adminapi.Status) bool { return s.Control.Up && f.victim.In(s).Shards == 0 })
		f.write(2)
		f.must(f.victim.Run(f.ctx))
		f.must(f.Check(f.ctx, f.d))
	}
	loseANode()

	for i, p := range unheard {
		f.must(readers[i].Close())
		f.must(p.Signal(syscall.SIGHUP))
	}
	loseANode()
	for _, p := range unheard {
		f.must(p.Signal(0))
	}
}
