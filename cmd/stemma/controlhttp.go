package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/corvane-telemetry/stemma/internal/api"
	"github.com/corvane-telemetry/stemma/internal/peer/creds"
)

// serveHTTP serves a control process's metrics, profiles and probes.
func (c *controlCmd) serveHTTP(ctx context.Context, credentials *creds.Credentials, metrics *prometheus.Registry, ready func() error) error {
	ready = promptly(ready)
	exportMembership(metrics, len(c.Control), ready)
	listener, err := credentials.Listen(c.MetricsListen)
	if err != nil {
		return fmt.Errorf("--metrics-listen: %w", err)
	}
	if credentials != nil {
		listener = tls.NewListener(listener, credentials.ServerTLS())
	}
	server := &http.Server{Handler: controlRoutes(credentials, metrics, ready), ReadHeaderTimeout: 10 * time.Second, MaxHeaderBytes: 32 << 10}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func controlRoutes(credentials *creds.Credentials, metrics *prometheus.Registry, ready func() error) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", withToken(credentials, false, promhttp.HandlerFor(metrics, promhttp.HandlerOpts{})))
	mux.Handle("GET /debug/pprof/", withToken(credentials, true, http.HandlerFunc(pprof.Index)))
	mux.Handle("GET /debug/pprof/profile", withToken(credentials, true, http.HandlerFunc(pprof.Profile)))
	mux.Handle("GET /-/healthy", api.Probe("healthy", func() error { return nil }))
	mux.Handle("GET /-/ready", api.Probe("ready", ready))
	return mux
}

// probeLimit is how long a probe waits to learn whether the process is ready.
const probeLimit = 500 * time.Millisecond

// promptly bounds a check of readiness. etcd keeps its members locked while it writes a change of them, which a hung disk never ends.
func promptly(ready func() error) func() error {
	turn := make(chan struct{}, 1) // so that checks which hang do not pile up
	return func() error {
		ctx, cancel := context.WithTimeout(context.Background(), probeLimit)
		defer cancel()
		result := make(chan error, 1)
		select {
		case turn <- struct{}{}:
			go func() {
				result <- ready()
				<-turn
			}()
		case <-ctx.Done():
		}
		select {
		case err := <-result:
			return err
		case <-ctx.Done():
			return errors.New("it waits for its disk")
		}
	}
}

// withToken admits only requests that have a token, or only those that have an admin's, if the cluster has credentials.
func withToken(credentials *creds.Credentials, adminOnly bool, next http.Handler) http.Handler {
	if credentials == nil {
		return next
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch grant, valid := credentials.Check(creds.TokenOf(r)); {
		case !valid:
			w.Header().Set("WWW-Authenticate", `Basic realm="Stemma"`)
			http.Error(w, credentials.Refusal(creds.TokenOf(r)), http.StatusUnauthorized)
		case adminOnly && grant.Access != creds.Admin:
			http.Error(w, "this call needs admin access", http.StatusForbidden)
		default:
			next.ServeHTTP(w, r)
		}
	})
}

// exportMembership lets an alert see that a process is missing, even if it has left service discovery.
func exportMembership(metrics prometheus.Registerer, processes int, ready func() error) {
	factory := promauto.With(metrics)
	factory.NewGauge(prometheus.GaugeOpts{
		Name: "stemma_control_processes", Help: "How many control processes --control names.",
	}).Set(float64(processes))
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "stemma_control_ready", Help: "1 while this process is a voting member of a quorum.",
	}, func() float64 {
		if ready() != nil {
			return 0
		}
		return 1
	})
}
