package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/rpc"
	"github.com/corvane-telemetry/stemma/internal/sched"
)

const (
	// handshakeTimeout bounds the wait for a TLS handshake and a connection's first byte.
	handshakeTimeout = 10 * time.Second
	// A reply with at least largeReply bytes must be taken within replyTimeout, so
	// that a frozen caller does not hold its buffer for ever.
	largeReply   = 64 << 10
	replyTimeout = 2 * time.Minute
	// watchAfter is how long a call runs before the server watches for its caller hanging up.
	watchAfter = 20 * time.Millisecond
	// acceptPause follows a failure to accept, such as running out of file descriptors.
	acceptPause = 100 * time.Millisecond
)

// Serve answers calls on l with h until ctx ends, then closes l and every
// connection. A handler's context ends when its caller gives up.
func Serve(ctx context.Context, l net.Listener, cfg Config, h rpc.Handler, log *slog.Logger) error {
	defer l.Close()
	defer context.AfterFunc(ctx, func() { _ = l.Close() })()
	for {
		conn, err := l.Accept()
		switch {
		case err == nil:
			go func() {
				if err := serveConn(ctx, conn, cfg, h); !errors.Is(err, io.EOF) && ctx.Err() == nil {
					log.Debug("peer connection ended", "from", conn.RemoteAddr(), "error", err)
				}
			}()
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			log.Warn("could not accept a peer's connection", "error", err)
			sched.Sleep(ctx, sched.Real, acceptPause)
		}
	}
}

// serveConn answers one caller's requests in turn, and returns why it stopped.
func serveConn(ctx context.Context, raw net.Conn, cfg Config, h rpc.Handler) error {
	ctx, hungUp := context.WithCancel(ctx)
	defer hungUp()
	context.AfterFunc(ctx, func() { _ = raw.Close() })
	conn := raw
	if cfg.TLS != nil {
		conn = tls.Server(raw, cfg.TLS)
	}
	reader := bufio.NewReaderSize(conn, bufferBytes)
	// next waits until a request begins to arrive.
	next := func() error {
		_, err := reader.Peek(1)
		if err != nil {
			hungUp()
		}
		return err
	}
	if err := errors.Join(conn.SetDeadline(time.Now().Add(handshakeTimeout)), next(), conn.SetDeadline(time.Time{})); err != nil {
		return err
	}
	watched := make(chan error, 1)
	watch := time.AfterFunc(time.Hour, func() { watched <- next() })
	watch.Stop()
	for {
		request, err := readFrame(reader)
		if err != nil {
			return err
		}
		watch.Reset(watchAfter)
		err = answer(ctx, conn, cfg.Cluster, h, request)
		if unwatched := watch.Stop(); err == nil && !unwatched {
			err = <-watched
		}
		if err != nil {
			return err
		}
	}
}

func answer(ctx context.Context, conn net.Conn, cluster string, h rpc.Handler, request frame) error {
	defer rpc.FreeBuffer(request.Body)
	cut := strings.LastIndexByte(request.label, '/')
	if caller := request.label[:max(cut, 0)]; caller != cluster {
		return frame{label: fmt.Sprintf("this process is in cluster %.100q, not %.100q", cluster, caller)}.write(conn)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	reply := frame{Message: h.Serve(ctx, request.label[cut+1:], request.Message)}
	if reply.Recycle {
		defer rpc.FreeBuffer(reply.Body)
	}
	if err := reply.check(); err != nil {
		return frame{label: err.Error()}.write(conn)
	}
	if len(reply.Head)+len(reply.Body) < largeReply {
		return reply.write(conn)
	}
	return errors.Join(conn.SetWriteDeadline(time.Now().Add(replyTimeout)), reply.write(conn), conn.SetWriteDeadline(time.Time{}))
}
