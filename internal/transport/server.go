package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/rpc"
)

const (
	// headerTimeout bounds the wait for a handshake and a request's headers.
	headerTimeout = 10 * time.Second
	// transferTimeout bounds reading a request, and again writing its reply, so
	// that a frozen caller does not hold a buffer for ever.
	transferTimeout = 2 * time.Minute
)

// Serve answers calls on l with h until ctx ends, then closes l and every
// connection. A handler's context ends when its caller gives up.
func Serve(ctx context.Context, l net.Listener, cfg Config, h rpc.Handler, log *slog.Logger) error {
	if cfg.TLS != nil {
		l = tls.NewListener(l, cfg.TLS)
	}
	srv := &http.Server{
		Handler:           server{cfg.Cluster, h},
		ReadHeaderTimeout: headerTimeout,
		ReadTimeout:       transferTimeout,
		IdleTimeout:       2 * idleTimeout, // the client closes first
		ErrorLog:          slog.NewLogLogger(log.Handler(), slog.LevelDebug),
	}
	defer context.AfterFunc(ctx, func() { _ = srv.Close() })()
	if err := srv.Serve(l); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

type server struct {
	cluster string
	handler rpc.Handler
}

func (s server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	method, ok := strings.CutPrefix(r.URL.Path, pathPrefix)
	if !ok || r.Method != http.MethodPost {
		http.Error(w, "this port takes only Stemma's peer calls, at POST "+pathPrefix, http.StatusNotFound)
		return
	}
	if caller := r.Header.Get(clusterHeader); caller != s.cluster {
		http.Error(w, fmt.Sprintf("this process is in cluster %q, not %q", s.cluster, caller), http.StatusForbidden)
		return
	}
	req, err := readMessage(r.Header, r.ContentLength, r.Body)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	defer rpc.FreeBuffer(req.Body)
	reply := s.handler.Serve(r.Context(), method, req)
	if reply.Recycle {
		defer rpc.FreeBuffer(reply.Body)
	}
	header := w.Header()
	header[headHeader] = []string{strconv.Itoa(len(reply.Head))}
	header["Content-Length"] = []string{strconv.Itoa(len(reply.Head) + len(reply.Body))}
	header["Content-Type"], header["Date"] = nil, nil
	// A failed write reaches the caller as a short reply.
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(transferTimeout))
	_, _ = w.Write(reply.Head)
	_, _ = w.Write(reply.Body)
}
