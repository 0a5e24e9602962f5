package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/corvane-telemetry/stemma/internal/control"
	"github.com/corvane-telemetry/stemma/internal/control/etcd"
	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/peer/transport"
	"github.com/corvane-telemetry/stemma/internal/sys/dirlock"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// clusterFlags are the settings of a whole cluster. Zero means the default.
type clusterFlags struct {
	Retention           retention `placeholder:"90d" help:"How long rows are kept: a day or more."`
	ShortenRetention    bool      `help:"Confirm a --retention shorter than the cluster has now. The older rows are hidden at once, and deleted a day later."`
	StandInAfter        duration  `placeholder:"15s" help:"How long a node may be quiet before others stand in for it."`
	ZoneWait            duration  `placeholder:"15s" help:"Takes the place of --stand-in-after when a whole zone of a large, busy cluster is quiet. Another failure in a longer wait stops some shards."`
	ReplaceAfter        duration  `placeholder:"3h" help:"How long a node may be quiet before other nodes copy its rows and take its place for good."`
	ReplaceLoneAfter    duration  `placeholder:"1m" help:"Takes the place of --replace-after, if it is shorter, for a node that falls silent alone without having been stopped, or whose disk hangs."`
	ReplaceMachineAfter duration  `placeholder:"15m" help:"Takes the place of --replace-lone-after, if it is longer, when all the nodes of a --machine fall silent together."`
	CloseAfter          duration  `placeholder:"2h" help:"How long after its end a UTC day is closed, and its rows are spread over the cluster."`
}

// args spells out the flags that are set.
func (f clusterFlags) args() []string {
	var args []string
	add := func(name string, d duration) {
		if d != 0 {
			args = append(args, name+"="+time.Duration(d).String())
		}
	}
	add("--retention", duration(f.Retention))
	add("--stand-in-after", f.StandInAfter)
	add("--zone-wait", f.ZoneWait)
	add("--replace-after", f.ReplaceAfter)
	add("--replace-lone-after", f.ReplaceLoneAfter)
	add("--replace-machine-after", f.ReplaceMachineAfter)
	add("--close-after", f.CloseAfter)
	if f.ShortenRetention {
		args = append(args, "--shorten-retention")
	}
	return args
}

type controlCmd struct {
	ID      string    `help:"This process's name in its log."`
	Cluster string    `required:"" help:"The cluster's name."`
	Control addresses `one:"list" required:"" placeholder:"HOST:PORT,..." help:"All the control processes, this one included: one, three or five."`
	Dir     string    `required:"" type:"path" help:"Directory for control's data."`

	Listen        string `one:"address" default:"127.0.0.1:9410" help:"Address for nodes and the other control processes."`
	Advertise     string `one:"address" placeholder:"HOST:PORT" help:"This process's entry in --control (default: --listen)."`
	EtcdListen    string `one:"address" default:"127.0.0.1:9411" help:"Address for the embedded etcd's own traffic."`
	EtcdAdvertise string `one:"address" placeholder:"HOST:PORT" help:"Where the others reach that (default: the advertised host, at the port of --etcd-listen)."`
	MetricsListen string `one:"address" placeholder:"HOST:PORT" help:"Serve /metrics, /-/healthy and /-/ready here. With credentials, /metrics takes any token."`
	secureFlags

	RehearsalDate string `hidden:"" type:"path" help:"For 'stemma bench soak': a file with the date to which a new cluster's days have passed."`

	clusterFlags
	logFlags
}

func (c *controlCmd) Run(ctx context.Context) error {
	addr := cmp.Or(c.Advertise, c.Listen)
	log := c.logger().With("control", cmp.Or(c.ID, addr))
	// The embedded etcd would send its traffic to any proxy that the environment names, and has no setting against that.
	if err := os.Setenv("NO_PROXY", "*"); err != nil {
		return err
	}
	credentials, err := c.credentials(log)
	if err != nil {
		return err
	}
	rehearsal, err := c.rehearsal(log)
	if err != nil {
		return err
	}
	release, err := dirlock.Acquire(c.Dir)
	if err != nil {
		return err
	}
	defer release()
	listener, err := credentials.Listen(c.Listen)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	defer listener.Close()

	peers := transport.Config{Cluster: c.Cluster, TLS: credentials.PeerTLS()}
	endpoint := rpc.NewEndpoint(sched.Real, transport.NewClient(peers), c.Cluster, wire.Name)
	endpoint.Build = build()
	host, _, _ := net.SplitHostPort(addr)
	_, etcdPort, _ := net.SplitHostPort(c.EtcdListen) // etcd.New reports a bad address
	store, err := etcd.New(etcd.Config{
		Dir: c.Dir, Peers: c.Control, Addr: addr, Listen: c.EtcdListen, Advertise: cmp.Or(c.EtcdAdvertise, net.JoinHostPort(host, etcdPort)),
		Credentials: credentials, Endpoint: endpoint, Log: log, Restart: func() { restart(ctx, log) },
	})
	if err != nil {
		return err
	}
	metrics := processMetrics(credentials)
	controller := control.New(control.Config{
		Runtime: sched.Real, Endpoint: endpoint, KV: store, Voting: store.Ready, Leading: store.Leading,
		Addr: addr, Peers: c.Control, Log: log, Metrics: metrics,
		Retention: time.Duration(c.Retention), ShortenRetention: c.ShortenRetention, Rehearsal: rehearsal,
		Policy: placement.Policy{
			StandInAfter: time.Duration(c.StandInAfter), ZoneWait: time.Duration(c.ZoneWait),
			ReplaceAfter: time.Duration(c.ReplaceAfter), ReplaceLoneAfter: time.Duration(c.ReplaceLoneAfter),
			ReplaceMachineAfter: time.Duration(c.ReplaceMachineAfter),
			CloseAfter:          time.Duration(c.CloseAfter),
		},
	})

	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return transport.Serve(ctx, listener, peers, endpoint, log) })
	tasks.Go(func() error { return store.Run(ctx) })
	tasks.Go(func() error { controller.Run(ctx); return nil })
	if c.MetricsListen != "" {
		ready := func() error { return cmp.Or(store.Ready(), controller.Unready()) }
		tasks.Go(func() error { return c.serveHTTP(ctx, credentials, metrics, ready) })
	}
	return tasks.Wait()
}

// restart runs the program anew under the same process id, unless it is being stopped. The pause keeps a loop of that slow.
func restart(ctx context.Context, log *slog.Logger) {
	if !sched.Sleep(ctx, sched.Real, time.Second) {
		return
	}
	program, err := os.Executable()
	if err == nil {
		err = syscall.Exec(program, os.Args, os.Environ()) //nolint:gosec // this very program
	}
	log.Error("cannot start again", "err", err)
}
