package transport

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// A proxy or a firewall that loses its state may go on acknowledging what an open connection sends, and discard it.
// The kernel then sees nothing wrong. Nor does silence tell: a call may take long, and a paused or overloaded peer should
// keep its connections. So a connection is replaced only if a new one to the same address answers a knock, and it does not.

const (
	// knockAfter is how long a connection may bring nothing after a request before it is checked, and
	// how long it then has for each step of the check.
	knockAfter = time.Second
	// lastKnockGap is the longest time between two new connections to a peer that answers on none.
	lastKnockGap = 30 * time.Second
	// knockLabel is a request that any server refuses at once, without calling its handler.
	knockLabel = "?"
	// backlogBytes is how much of the largest request gives a knock that may be behind it another knockAfter.
	backlogBytes = 256 << 10
)

var errDiscarded = errors.New("the connection brings no answers, though a new one does")

// hearing is what a connection has sent and received since it was last known to work.
type hearing struct {
	// open says that its dial has succeeded. Until then a check would only be a second dial.
	open atomic.Bool
	// reads counts the reads that brought bytes.
	reads atomic.Uint64
	// midReply says that a reply has begun to arrive, and has not ended.
	midReply atomic.Bool
	// largest is the size of the largest request since the newest was last answered, or 0 if there has been none.
	largest atomic.Int64
	// watched says that a check is scheduled or under way.
	watched atomic.Bool
}

// hearingReader notes each read, so that a long reply shows that its connection works before it has ended.
type hearingReader struct {
	io.Reader
	*hearing
}

func (r hearingReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	if n > 0 {
		r.reads.Add(1)
	}
	return n, err
}

// expect notes a request that is about to be sent, and schedules a check unless there is one. The caller holds c.mu.
func (c *conn) expect(request frame) {
	if size := int64(headerBytes + len(request.Head) + len(request.Body)); size > c.hearing.largest.Load() {
		c.hearing.largest.Store(size)
	}
	c.schedule()
}

// confirm notes a reply. Only one to the newest request shows that none has been discarded.
func (c *conn) confirm(call uint32) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if call == c.last {
		c.hearing.largest.Store(0)
	}
}

func (c *conn) schedule() {
	if c.hearing.open.Load() && c.hearing.largest.Load() > 0 && !c.isBroken() && c.hearing.watched.CompareAndSwap(false, true) {
		reads := c.hearing.reads.Load()
		time.AfterFunc(knockAfter, func() {
			c.check(reads)
			c.hearing.watched.Store(false)
			c.schedule()
		})
	}
}

// check breaks the connection if it discards what is sent. Any read after the given count clears it.
func (c *conn) check(reads uint64) {
	cleared := func() bool { return c.hearing.reads.Load() > reads || c.isBroken() }
	if cleared() {
		return
	}
	answered := make(chan struct{})
	go func() {
		_, _ = c.roundTrip(c.broken, frame{label: knockLabel}) // it ends with an answer or with the connection
		close(answered)
	}()
	clearedWithin := func(limit time.Duration) bool {
		select {
		case <-answered:
		case <-time.After(limit):
		}
		return cleared()
	}
	var wait sched.Backoff
	for !clearedWithin(wait.Next(knockAfter, lastKnockGap)) {
		if c.peerAnswersAnew() && !clearedWithin(knockAfter*time.Duration(1+c.hearing.largest.Load()/backlogBytes)) {
			c.fail(errDiscarded)
		}
	}
}

// peerAnswersAnew reports whether a new connection to the same peer answers a knock.
func (c *conn) peerAnswersAnew() bool {
	ctx, cancel := context.WithTimeout(c.broken, deadAfter)
	defer cancel()
	fresh := newConn(c.dial)
	defer fresh.fail(errGivenUp)
	_, err := fresh.roundTrip(ctx, frame{label: knockLabel})
	return err == nil
}
