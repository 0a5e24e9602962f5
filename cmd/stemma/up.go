package main

import (
	"context"
	"errors"
	"fmt"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/corvane-telemetry/stemma/internal/launch"
	"github.com/corvane-telemetry/stemma/internal/peer/creds"
	"github.com/corvane-telemetry/stemma/internal/sys/dirlock"
)

type upCmd struct {
	Nodes       *int   `placeholder:"6" help:"Number of nodes. It may grow from one run to the next."`
	Dir         string `default:"stemma-cluster" type:"path" help:"Directory for everything. Run again on it to resume, with the same flags unless others are given."`
	Port        *int   `placeholder:"9400" help:"First port. Node i serves HTTP on this plus i."`
	Credentials string `type:"path" help:"Use TLS and tokens, from this directory. It is created if needed."`
	Bucket      string `one:"place" placeholder:"s3://BUCKET/PREFIX" help:"Keep every node's parts here instead of in its directory."`
	clusterFlags

	NodeFlags []string `arg:"" optional:"" help:"Flags for every node, after --."`
}

// Validate is called by the flag parser.
func (c *upCmd) Validate() error {
	if (c.Nodes != nil && *c.Nodes == 0) || (c.Port != nil && *c.Port == 0) {
		return errors.New("--nodes and --port cannot be 0")
	}
	return nil
}

func (c *upCmd) Run(ctx context.Context) (err error) {
	began := time.Now()
	// A closed terminal or pipe must not leave the cluster behind.
	ctx, stop := signal.NotifyContext(ctx, syscall.SIGHUP, syscall.SIGPIPE)
	defer stop()
	release, err := dirlock.Acquire(c.Dir)
	if err != nil {
		return err
	}
	defer release()
	cfg := launch.Config{Dir: c.Dir, NodeFlags: c.NodeFlags, ControlFlags: c.args(), Credentials: c.Credentials, Bucket: c.Bucket}
	if c.Nodes != nil {
		cfg.Nodes = *c.Nodes
	}
	if c.Port != nil {
		cfg.Port = *c.Port
	}
	cluster, err := launch.Plan(cfg)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Stop()) }()
	if err := cluster.Start(ctx); err != nil {
		return err
	}
	fmt.Printf("ready in %.1f s: %d nodes, the first at %s; logs in %s\n",
		time.Since(began).Seconds(), len(cluster.Nodes), cluster.Nodes[0].URL, filepath.Dir(cluster.Nodes[0].Log))
	if a := creds.Authority(cluster.Config.Credentials); a != "" {
		fmt.Printf("trust %s; the admin token is in %s\n", filepath.Join(a.NodeDir(), creds.CAFile), a.AdminTokenFile())
	}
	<-ctx.Done()
	return nil
}
