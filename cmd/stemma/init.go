package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strconv"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/peer/creds"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/peer/transport"
)

type initCmd struct {
	Cluster     string        `required:"" help:"The cluster's name."`
	Control     addresses     `one:"list" required:"" placeholder:"HOST:PORT,..." help:"The control processes."`
	Nodes       int           `required:"" xor:"task" placeholder:"N" help:"How many nodes to wait for. Later ones get their shards by rebalancing."`
	Identity    string        `xor:"task" placeholder:"HEX" help:"In place of --nodes: form nothing, and have an empty control rebuild the cluster with this identity, which only one disk remembers."`
	Credentials string        `type:"path" help:"The directory from 'stemma credentials' that nodes have."`
	Wait        time.Duration `default:"5m" help:"How long to wait for control and the nodes."`

	ClusterVersion uint32 `hidden:"" help:"For tests of an upgrade: form the cluster at this earlier version."`
}

// Help is shown by --help.
func (*initCmd) Help() string {
	return "Run it once, by hand, and never from a service or a start-up script: after control has lost its data, " +
		"empty nodes look like a new cluster, and one formed from them would answer without the old rows."
}

// Validate is called by the flag parser.
func (c *initCmd) Validate() error {
	if c.Identity == "" && c.Nodes < quorum.Replicas {
		return fmt.Errorf("--nodes must be at least %d", quorum.Replicas)
	}
	return nil
}

func (c *initCmd) Run(ctx context.Context) error {
	credentials, err := creds.Load(c.Credentials, slog.Default())
	if err != nil {
		return err
	}
	cfg := transport.Config{Cluster: c.Cluster, TLS: credentials.PeerTLS()}
	client, closeAll := wire.NewClient(cfg, "(init)", c.Control)
	defer closeAll()
	if c.Identity != "" {
		return c.identify(ctx, client)
	}

	var before *wire.Overview
	pending, err := poll(ctx, c.Wait, func() (waitingFor, _ string, err error) {
		if before == nil {
			before, err = client.Overview(ctx)
		}
		if err == nil && !before.Formed {
			err = client.Form(ctx, wire.FormRequest{Generation: before.Generation, Nodes: c.Nodes, Version: compat.Version(c.ClusterVersion)})
		}
		switch {
		case errors.Is(err, wire.ErrBehind):
			return "", "", errors.New("refused: nodes remember an earlier control, which is being rebuilt from them")
		case err == nil, errors.Is(err, wire.ErrRefused), errors.Is(err, rpc.ErrOtherCluster):
			return "", "", err
		}
		return err.Error(), err.Error(), nil
	})
	switch {
	case err != nil:
		return err
	case pending != "":
		return fmt.Errorf("gave up after %v: %s", c.Wait, pending)
	case before.Formed:
		fmt.Println("The cluster had already formed.")
	default:
		fmt.Println("The cluster has formed.")
	}
	return nil
}

// identify tells control which cluster it is to rebuild.
func (c *initCmd) identify(ctx context.Context, client wire.Client) error {
	id, err := strconv.ParseUint(c.Identity, 16, 64)
	if err != nil || id == 0 {
		return fmt.Errorf("--identity %q is not a cluster's identity, which is 16 hexadecimal digits", c.Identity)
	}
	pending, err := poll(ctx, c.Wait, func() (waitingFor, _ string, err error) {
		if err = client.Identify(ctx, quorum.ClusterID(id)); err == nil || errors.Is(err, wire.ErrRefused) {
			return "", "", err
		}
		return err.Error(), err.Error(), nil
	})
	switch {
	case err != nil:
		return err
	case pending != "":
		return fmt.Errorf("gave up after %v: %s", c.Wait, pending)
	}
	fmt.Printf("Control has the identity %v. `stemma status` shows how far its rebuild is.\n", quorum.ClusterID(id))
	return nil
}
