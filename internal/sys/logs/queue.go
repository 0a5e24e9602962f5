// Package logs keeps a process's log from harming it, or its machine: no task waits for the log's reader, and no line floods it.
package logs

import (
	"bytes"
	"errors"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// queueBytes is how much may wait for the reader. Further lines are dropped.
	queueBytes = 4 << 20
	// syncLimit is how long a process that is about to end waits for the reader.
	syncLimit = time.Second
)

var errStalled = errors.New("nothing reads the log")

// Stderr is the standard error of a node or a control process.
var Stderr = NewQueue(os.Stderr)

// Queue is a writer of lines that never waits. It is safe for concurrent use.
type Queue struct {
	out     io.Writer
	dropped atomic.Uint64

	mu    sync.Mutex
	lines [][]byte
	// bytes is the size of those, and of the one that is being written.
	bytes int
	// drained is closed once all are written. It is nil while there is none.
	drained chan struct{}
}

// NewQueue returns a Queue that writes to out.
func NewQueue(out io.Writer) *Queue { return &Queue{out: out} }

// Write queues a line, or drops it. It never fails.
func (q *Queue) Write(line []byte) (int, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.bytes >= queueBytes {
		q.dropped.Add(1)
		return len(line), nil
	}
	q.lines, q.bytes = append(q.lines, bytes.Clone(line)), q.bytes+len(line)
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.drain()
	}
	return len(line), nil
}

// drain writes line by line, so that processes which share a pipe do not cut into each other's lines.
func (q *Queue) drain() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(q.lines) > 0 {
		line := q.lines[0]
		q.lines[0], q.lines = nil, q.lines[1:]
		q.mu.Unlock()
		if _, err := q.out.Write(line); err != nil {
			q.dropped.Add(1)
		}
		q.mu.Lock()
		q.bytes -= len(line)
	}
	close(q.drained)
	q.drained = nil
}

// Sync waits, for up to syncLimit, until the lines so far are written.
func (q *Queue) Sync() error {
	q.mu.Lock()
	drained := q.drained
	q.mu.Unlock()
	if drained == nil {
		return nil
	}
	select {
	case <-drained:
		return nil
	case <-time.After(syncLimit):
		return errStalled
	}
}

// Dropped counts the lines that the reader was too slow for, or gone.
func (q *Queue) Dropped() uint64 { return q.dropped.Load() }
