// Package commit is the log's pipeline. Writes queue up while the disk is busy, and then share
// one fsync, so a commit costs one fsync however many requests there are.
//
// Commits reach the log, and end, in the order in which they were queued. Rule 5 rests on that:
// an empty commit that has ended shows that all before it are in the log, or have failed for good.
package commit

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// writeBytes is the memory charged for a queued write apart from its rows.
	writeBytes = 128
	// groupBytes is the memory of rows beyond which a group takes no more commits.
	groupBytes = 32 << 20
)

// ErrClosed ends the commits that the pipeline had not begun when it stopped, and any after.
var ErrClosed = errors.New("store is not running")

// Commit is some writes on their way to the log, and then their outcome.
type Commit struct {
	writes []rows.Write
	bytes  int64
	done   chan struct{}
	err    error
}

// New returns a commit that has yet to be queued. It may have no writes.
func New(writes []rows.Write) *Commit {
	c := &Commit{writes: slices.Clone(writes), done: make(chan struct{})}
	for i, w := range c.writes {
		if w.Batch == nil {
			c.writes[i].Batch = new(rows.Packed)
		}
		c.bytes += writeBytes + c.writes[i].Batch.Bytes()
	}
	return c
}

// Refused returns a commit that has already failed.
func Refused(err error) *Commit {
	c := New(nil)
	c.end(err)
	return c
}

// Done is closed once the outcome is known.
func (c *Commit) Done() <-chan struct{} { return c.done }

// Err may be called after Done. Nil means that the writes are fsynced, readable and in the seal.
func (c *Commit) Err() error { return c.err }

func (c *Commit) end(err error) {
	c.writes, c.err = nil, err
	close(c.done)
}

// Log is where a pipeline puts writes. One task calls it, with no lock held.
type Log interface {
	// Write makes one group's writes durable and readable. There may be none.
	Write(writes []rows.Write) Outcome
	// Prepare readies the log for the next group, while nobody waits for the last.
	Prepare()
}

// Outcome is how a group ended.
type Outcome struct {
	// Unlogged fails the commits that have writes. An empty one only asked that those be decided.
	Unlogged error
	// StaleSeal fails every commit: nothing may be acknowledged while the seal is stale (rule 7).
	StaleSeal error
}

// Pipeline is safe for concurrent use.
type Pipeline struct {
	rt   sched.Runtime
	log  Log
	wake sched.Signal

	mu    sync.Mutex // guards all that follows, and no other lock is taken under it
	queue []*Commit
	// bytes is the memory of the commits that are queued or being written.
	bytes  int64
	closed bool
	meter  pulseMeter
}

// NewPipeline returns a pipeline whose commits wait for Run.
func NewPipeline(rt sched.Runtime, log Log) *Pipeline {
	return &Pipeline{rt: rt, log: log, wake: sched.NewSignal()}
}

// Add gives a commit its place in the log's order. It never blocks.
func (p *Pipeline) Add(c *Commit) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed {
		c.end(ErrClosed)
		return
	}
	p.queue = append(p.queue, c)
	p.bytes += c.bytes
	p.wake.Notify()
}

// Bytes returns the memory of the commits that have not ended.
func (p *Pipeline) Bytes() int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.bytes
}

// Run writes group after group until ctx ends. Every commit has ended when it returns.
func (p *Pipeline) Run(ctx context.Context) {
	for ctx.Err() == nil {
		group := p.nextGroup()
		if len(group) == 0 {
			p.rt.Wait(ctx, p.wake, sched.Forever)
			sched.AwaitCompany()
			continue
		}
		p.write(group)
		p.log.Prepare()
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.queue {
		c.end(ErrClosed)
	}
	p.queue, p.bytes, p.closed = nil, 0, true
}

func (p *Pipeline) nextGroup() (group []*Commit) {
	p.mu.Lock()
	defer p.mu.Unlock()
	var n int
	for bytes := int64(0); n < len(p.queue) && bytes < groupBytes; n++ {
		bytes += p.queue[n].bytes
	}
	group, p.queue = p.queue[:n:n], p.queue[n:]
	if n > 0 {
		p.meter.begin(p.rt.Uptime())
	}
	return group
}

func (p *Pipeline) write(group []*Commit) {
	var writes []rows.Write
	var bytes int64
	for _, c := range group {
		writes = append(writes, c.writes...)
		bytes += c.bytes
	}
	outcome := p.log.Write(writes)
	p.mu.Lock()
	p.bytes -= bytes
	p.meter.end(p.rt.Uptime(), len(writes))
	p.mu.Unlock()
	for _, c := range group {
		if len(c.writes) > 0 && outcome.Unlogged != nil {
			c.end(outcome.Unlogged)
		} else {
			c.end(outcome.StaleSeal)
		}
	}
}

// Pulse is how the log has done over some time.
type Pulse struct {
	// Groups counts the groups with writes that have ended, and Took is their time together.
	Groups int
	Took   time.Duration
	// UnderWay is how long the group that is being written has taken so far.
	UnderWay time.Duration
}

// pulseMeter gathers a Pulse. Pipeline.mu guards it.
type pulseMeter struct {
	Pulse
	// began is the uptime at which the group under way began, if writing is set.
	began   time.Duration
	writing bool
}

func (m *pulseMeter) begin(now time.Duration) { m.began, m.writing = now, true }

func (m *pulseMeter) end(now time.Duration, writes int) {
	m.writing = false
	if writes > 0 {
		m.Groups++
		m.Took += now - m.began
	}
}

// TakePulse returns how the log has done since the last call.
func (p *Pipeline) TakePulse() Pulse {
	p.mu.Lock()
	defer p.mu.Unlock()
	pulse := p.meter.Pulse
	p.meter.Pulse = Pulse{}
	if p.meter.writing {
		pulse.UnderWay = p.rt.Uptime() - p.meter.began
	}
	return pulse
}

// Hangs reports whether the group that is being written has taken longer than some time.
func (p *Pipeline) Hangs(after time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.meter.writing && p.rt.Uptime()-p.meter.began > after
}
