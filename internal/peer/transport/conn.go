package transport

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
)

const (
	// deadAfter is how long sent bytes may go unacknowledged by the peer's kernel. A slow
	// peer keeps its connection, and a cut one is replaced instead of backing off for minutes.
	deadAfter = 4 * time.Second
	// writeGrace is how long a request that is half written may still take once its call is given up.
	writeGrace = 200 * time.Millisecond
)

var errGivenUp = errors.New("the connection was given up")

// conn is the client's end of one connection.
type conn struct {
	// users counts the calls that have it, and used, which Client.mu guards, is when the last began.
	users atomic.Int64
	used  time.Time
	// dialled is when its address was last dialled, and replacing says that it is being again. Client.mu guards both.
	dialled   time.Time
	replacing bool
	// retired says that it takes no more calls, and ends with its last.
	retired atomic.Bool
	// heard says that a reply has come.
	heard atomic.Bool
	// dial makes another like it. With hearing, it serves its checks.
	dial    func() (net.Conn, error)
	hearing hearing
	// turn holds the right to write, from the moment the dial succeeds.
	turn chan net.Conn
	// broken ends, with the cause, when the connection does.
	broken context.Context //nolint:containedctx // the connection's own life
	fail   context.CancelCauseFunc

	mu      sync.Mutex
	last    uint32
	waiting map[uint32]chan frame
}

func newConn(dial func() (net.Conn, error)) *conn { return connOver(dial, dial) }

// connOver returns the connection over the socket that open returns.
func connOver(open, dial func() (net.Conn, error)) *conn {
	c := &conn{dial: dial, turn: make(chan net.Conn, 1), waiting: map[uint32]chan frame{}, used: time.Now(), dialled: time.Now()}
	c.broken, c.fail = context.WithCancelCause(context.Background())
	go func() {
		socket, err := open()
		if err != nil {
			c.fail(err)
			return
		}
		context.AfterFunc(c.broken, func() { hangUp(socket) })
		c.turn <- socket
		c.hearing.open.Store(true)
		c.schedule()
		// A goroutine of its own leaves the handshake's large stack behind.
		go func() { c.fail(c.receive(socket)) }()
	}()
	return c
}

func (c *conn) isBroken() bool { return c.broken.Err() != nil }

// receive hands replies to their calls until the connection ends.
func (c *conn) receive(socket net.Conn) error {
	reader := bufio.NewReaderSize(hearingReader{socket, &c.hearing}, bufferBytes)
	for {
		var reply frame
		_, err := reader.Peek(1)
		if err == nil {
			c.hearing.midReply.Store(true)
			reply, err = readFrame(reader)
			c.hearing.midReply.Store(false)
		}
		if errors.Is(err, io.EOF) && !c.heard.Load() {
			return fmt.Errorf("it hung up without a reply: it has stopped, it speaks another version of messages (see `stemma version`), or only one end has credentials: %w", err)
		}
		if err != nil {
			return err
		}
		c.heard.Store(true)
		c.confirm(reply.call)
		if arrived := c.forget(reply.call); arrived != nil {
			arrived <- reply
		} else {
			rpc.FreeBuffer(reply.Body)
		}
	}
}

// forget returns the channel on which a call was waiting, or nil.
func (c *conn) forget(call uint32) chan frame {
	c.mu.Lock()
	defer c.mu.Unlock()
	arrived := c.waiting[call]
	delete(c.waiting, call)
	return arrived
}

func (c *conn) roundTrip(ctx context.Context, request frame) (frame, error) {
	arrived := make(chan frame, 1)
	c.mu.Lock()
	c.last++
	request.call, c.waiting[c.last] = c.last, arrived
	if request.label != knockLabel {
		c.expect(request)
	}
	c.mu.Unlock()
	defer c.forget(request.call)

	if err := c.send(ctx, request); err != nil {
		return frame{}, err
	}
	reply, err := c.await(ctx, arrived, request.Silence)
	if err == nil || c.isBroken() {
		return reply, err
	}
	// A large reply that nobody wants would hold up the calls behind it.
	if request.Lane == rpc.Bulk {
		c.fail(errGivenUp)
	} else {
		go func() { _ = c.send(c.broken, frame{call: request.call}) }() // a failure breaks the connection, which ends the call too
	}
	return frame{}, err
}

// await waits for a reply. With a silence, it gives up at the end of such a time unless a reply is on its way in:
// the call's own, or one that this may be behind.
func (c *conn) await(ctx context.Context, arrived <-chan frame, silence time.Duration) (frame, error) {
	for {
		reads := c.hearing.reads.Load()
		select {
		case reply := <-arrived:
			return reply, nil
		case <-c.broken.Done():
			return frame{}, context.Cause(c.broken)
		case <-ctx.Done():
			return frame{}, ctx.Err()
		case <-after(silence):
			if len(arrived) == 0 && (!c.hearing.midReply.Load() || c.hearing.reads.Load() == reads) {
				return frame{}, rpc.ErrSilent
			}
		}
	}
}

// after fires at the end of a silence, or never if none is set.
func after(silence time.Duration) <-chan time.Time {
	if silence == 0 {
		return nil
	}
	return time.After(silence)
}

// send writes a whole frame, or none of it, or breaks the connection.
func (c *conn) send(ctx context.Context, f frame) error {
	var socket net.Conn
	select {
	case socket = <-c.turn:
		defer func() { c.turn <- socket }()
	case <-after(f.Silence):
		return rpc.ErrSilent
	case <-c.broken.Done():
		return context.Cause(c.broken)
	case <-ctx.Done():
		return ctx.Err()
	}
	err := socket.SetWriteDeadline(f.deadline())
	if err == nil {
		defer hurry(ctx, socket)()
		err = f.write(socket)
	}
	if err != nil {
		c.fail(err)
	}
	return err
}

// hurry leaves a write only writeGrace once ctx ends. After stop returns, it cannot touch the next write's deadline.
func hurry(ctx context.Context, socket net.Conn) (stop func()) {
	var hurried sync.WaitGroup
	hurried.Add(1)
	prevent := context.AfterFunc(ctx, func() {
		_ = socket.SetWriteDeadline(time.Now().Add(writeGrace))
		hurried.Done()
	})
	return func() {
		if !prevent() {
			hurried.Wait()
		}
	}
}

// watchForCuts has the kernel end a TCP connection after deadAfter. It probes an idle one only once
// its client should have closed it: Go's default of 15 s is many packets in an all-to-all fleet.
func watchForCuts(socket net.Conn) error {
	tcp, ok := socket.(*net.TCPConn)
	if !ok {
		return nil
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return err
	}
	closed := raw.Control(func(fd uintptr) {
		err = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(deadAfter.Milliseconds()))
	})
	return errors.Join(closed, err, tcp.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: 2 * idleTimeout}))
}

// hangUp closes a connection at once. Closing TLS itself could wait for a frozen peer.
func hangUp(conn net.Conn) {
	if secured, ok := conn.(secureConn); ok {
		conn = secured.NetConn()
	}
	_ = conn.Close()
}
