// Package harness runs a Stemma cluster of real processes on loopback and
// inflicts faults on it, for tests, benchmarks and the demo. It uses only what
// an operator has: the command line, signals, files and HTTP.
package harness

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/launch"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/peer/creds"
	"github.com/corvane-telemetry/stemma/internal/sys/ports"
)

// Config describes a new cluster.
type Config struct {
	Binary string // of stemma; empty means the running program
	// OtherBuild says that Binary may have other flags and another peer protocol
	// than this program. Only its "up", its cluster.json and its HTTP API are relied on.
	OtherBuild bool
	Dir        string // empty or absent; the caller removes it
	Nodes      int
	// Room is the number of nodes that Grow may add.
	Room                    int
	NodeFlags, ControlFlags []string
	CPUs                    string // a list for taskset, such as "0-7"; empty means all
	TLS                     bool   // creates credentials, which also turns authentication on
	Bucket                  string // an s3:// URL; empty means local directories
	// Keepers, if set, gives the last so many nodes that role, and them alone the Bucket. The others are members.
	Keepers int
	Link    Link
	// NodeCPUs has lists that take the place of CPUs for nodes, and NodeDirs has empty directories, perhaps on other
	// disks, that hold the nodes' own. The first nodes are dealt each in turn. The caller removes the directories.
	NodeCPUs, NodeDirs []string
	// Edit, if set, may change the processes' commands before they first run. Grow calls it again.
	Edit func(*launch.Cluster)
}

// Cluster is a running cluster.
type Cluster struct {
	Nodes   []*Node
	Control []Process

	cfg        Config
	plan       *launch.Cluster
	authority  creds.Authority // empty without TLS
	tls        *tls.Config
	adminToken string
	cleanups   []func()
}

// Start runs a cluster on free ports, and returns once it takes writes and queries.
func Start(ctx context.Context, cfg Config) (_ *Cluster, err error) {
	c := &Cluster{cfg: cfg}
	defer func() {
		if err != nil {
			err = errors.Join(err, c.Close())
		}
	}()
	port, release, err := ReservePorts(launch.Ports(cfg.Nodes + cfg.Room))
	if err != nil {
		return nil, err
	}
	c.cleanups = append(c.cleanups, release)
	if cfg.TLS {
		if err := c.createCredentials(); err != nil {
			return nil, err
		}
	}
	layout := launch.Config{
		Binary: cfg.Binary, Dir: cfg.Dir, Nodes: cfg.Nodes, Port: port, Bucket: cfg.Bucket, DieWithParent: true,
		NodeFlags: cfg.NodeFlags, ControlFlags: cfg.ControlFlags, Credentials: string(c.authority),
	}
	if cfg.Keepers > 0 {
		layout.Bucket = ""
	}
	if err := c.linkNodeDirs(); err != nil {
		return nil, err
	}
	if cfg.OtherBuild {
		c.plan, err = launch.Borrow(ctx, layout)
	} else {
		c.plan, err = launch.Plan(layout)
	}
	if err != nil {
		return nil, err
	}
	if err := c.followNodeDirs(); err != nil {
		return nil, err
	}
	if err := c.slowLinks(); err != nil {
		return nil, err
	}
	c.giveRoles()
	if cfg.Edit != nil {
		cfg.Edit(c.plan)
	}
	for i := range c.plan.Control {
		c.Control = append(c.Control, pin(&c.plan.Control[i], cfg.CPUs))
	}
	c.adoptNodes()
	if cfg.OtherBuild {
		return c, c.startFormed(ctx)
	}
	return c, c.plan.Start(ctx)
}

// startFormed starts a cluster that has run before, and asks only its nodes whether it is ready.
func (c *Cluster) startFormed(ctx context.Context) error {
	for _, p := range c.processes() {
		if err := p.Start(); err != nil {
			return err
		}
	}
	return launch.Watch(ctx, c.AwaitCalm, slices.Concat(c.plan.Control, c.plan.Nodes)...)
}

func (c *Cluster) createCredentials() error {
	c.authority = creds.Authority(filepath.Join(c.cfg.Dir, "credentials"))
	if err := c.authority.Init(nil); err != nil {
		return err
	}
	token, err := os.ReadFile(c.authority.AdminTokenFile())
	if err != nil {
		return err
	}
	c.adminToken = strings.TrimSpace(string(token))
	c.tls, err = creds.ClientTLS(filepath.Join(c.authority.NodeDir(), creds.CAFile))
	return err
}

func pin(p *launch.Process, cpus string) Process {
	p.Command = Pinned(cpus, p.Command)
	return Process{*p}
}

// adoptNodes extends Nodes to all that are planned.
func (c *Cluster) adoptNodes() {
	for i := len(c.Nodes); i < len(c.plan.Nodes); i++ {
		p := pin(&c.plan.Nodes[i], cmp.Or(inTurn(c.cfg.NodeCPUs, i), c.cfg.CPUs))
		c.Nodes = append(c.Nodes, &Node{Process: p, Admin: adminapi.NewClient(p.URL, c.adminToken, c.tls), cluster: c})
	}
}

// Grow starts up to Config.Room more nodes, and returns them once they are ready.
func (c *Cluster) Grow(ctx context.Context, n int) ([]*Node, error) {
	if _, err := c.plan.Grow(n); err != nil {
		return nil, err
	}
	if c.cfg.Edit != nil {
		c.cfg.Edit(c.plan)
	}
	c.adoptNodes()
	added := c.Nodes[len(c.Nodes)-n:]
	return added, Each(added, func(n *Node) error { return n.Run(ctx) })
}

// Pinned returns a command that runs another on a list of CPUs, or on any if it is empty.
func Pinned(cpus string, command []string) []string {
	if cpus == "" {
		return command
	}
	return slices.Concat([]string{"taskset", "--cpu-list", cpus}, command)
}

// Close kills every process. It leaves Config.Dir, with their logs.
func (c *Cluster) Close() (err error) {
	if c.plan != nil {
		for _, p := range c.processes() {
			_ = p.Signal(syscall.SIGKILL) // it may be down; Stop waits for all, and names any that lives
		}
		err = errors.Join(c.plan.Stop(), c.CapDisks(DiskCap{}))
	}
	for _, cleanup := range c.cleanups {
		cleanup()
	}
	c.plan, c.cleanups = nil, nil
	return err
}

func (c *Cluster) processes() []Process {
	var all []Process
	for _, n := range c.Nodes {
		all = append(all, n.Process)
	}
	return append(all, c.Control...)
}

// Pids returns the ids of the running processes, control included.
func (c *Cluster) Pids() []int {
	var pids []int
	for _, p := range c.processes() {
		if pid := p.Pid(); pid != 0 {
			pids = append(pids, pid)
		}
	}
	return pids
}

// Without returns the cluster's nodes, less some.
func (c *Cluster) Without(away ...*Node) []*Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(n *Node) bool { return slices.Contains(away, n) })
}

// URLs returns the base URLs of nodes.
func URLs(nodes ...*Node) []string {
	urls := make([]string, len(nodes))
	for i, n := range nodes {
		urls[i] = n.URL
	}
	return urls
}

// Driver returns a driver that sends a workload through all nodes, with tokens if they need them.
func (c *Cluster) Driver(w *loadgen.Workload) (d *loadgen.Driver, err error) {
	client := loadgen.NewClient(c.tls, URLs(c.Nodes...)...)
	c.cleanups = append(c.cleanups, client.Close)
	if c.authority != "" {
		if client.Tokens, err = IssueTokens(c.authority, w); err != nil {
			return nil, err
		}
		time.Sleep(creds.ReloadEvery) // after which every node knows them
	}
	return loadgen.NewDriver(w, client), nil
}

// Authority returns the directory of the cluster's credentials, or "" without TLS.
func (c *Cluster) Authority() creds.Authority { return c.authority }

// IssueTokens creates a read token and a write token for each of a workload's tenants.
func IssueTokens(a creds.Authority, w *loadgen.Workload) (loadgen.Tokens, error) {
	var grants []creds.Grant
	for i, g := range w.Groups() {
		if i == 0 || g.Tenant != w.Groups()[i-1].Tenant {
			grants = append(grants, creds.Grant{Access: creds.Read, Tenant: g.Tenant}, creds.Grant{Access: creds.Write, Tenant: g.Tenant})
		}
	}
	secrets, err := a.AddTokens(grants)
	if err != nil {
		return nil, err
	}
	tokens := loadgen.Tokens{}
	for i := 0; i < len(grants); i += 2 {
		tokens[grants[i].Tenant] = loadgen.TenantTokens{Read: secrets[i], Write: secrets[i+1]}
	}
	return tokens, nil
}

// Converge asks a node for the cluster's status until it is converged, and returns that status.
func (c *Cluster) Converge(ctx context.Context, via *Node) (status adminapi.Status, err error) {
	// A status call reaches every node, so a large cluster is asked less often.
	pause := time.Duration(len(c.Nodes)) * 2 * time.Millisecond
	err = Await(ctx, "the cluster to converge", pause, func(ctx context.Context) error {
		if status, err = via.Admin.Status(ctx); err != nil || status.Converged {
			return err
		}
		return errors.New(strings.Join(status.Reasons, "; "))
	})
	return status, err
}

// Settle has every node flush, and merge all that it can.
func (c *Cluster) Settle(ctx context.Context) error {
	return Each(c.Nodes, func(n *Node) error { return n.Settle(ctx) })
}

// ReplicaBytes returns the mean size of a node's parts and index. It leaves out
// the log, which is bounded and not part of what a row costs to keep.
func (c *Cluster) ReplicaBytes(ctx context.Context) (int64, error) {
	status, err := c.Nodes[0].Admin.Status(ctx)
	var total int64
	for _, n := range c.Nodes {
		total += n.In(status).Bytes + n.IndexBytes()
	}
	return total / int64(len(c.Nodes)), err
}

// Chill restarts every node with none of its files in the page cache.
func (c *Cluster) Chill(ctx context.Context) error {
	err := Each(c.Nodes, func(n *Node) error { return errors.Join(n.Stop(ctx), Evict(n.Dir), n.Start()) })
	if err != nil {
		return err
	}
	return c.AwaitCalm(ctx)
}

// AwaitCalm waits until every node is ready and the cluster has converged.
func (c *Cluster) AwaitCalm(ctx context.Context) error {
	if err := Each(c.Nodes, func(n *Node) error { return n.AwaitReady(ctx) }); err != nil {
		return err
	}
	_, err := c.Converge(ctx, c.Nodes[0])
	return err
}

// Prove shows that one node of three holds every row in d's ledger. Writes must
// have stopped. It waits for convergence, kills all three, wipes the other two
// but leaves their seals, and starts all. The cluster must then converge unaided
// and return every row.
func (c *Cluster) Prove(ctx context.Context, d *loadgen.Driver, witness *Node) error {
	if err := c.LeaveOnly(ctx, witness); err != nil {
		return err
	}
	return c.Check(ctx, d)
}

// LeaveOnly is Prove without the reading of rows.
func (c *Cluster) LeaveOnly(ctx context.Context, witness *Node) error {
	if len(c.Nodes) != 3 {
		return errors.New("only in a cluster of three does one node hold every row")
	}
	if _, err := c.Converge(ctx, witness); err != nil {
		return err
	}
	return c.WipeOtherZones(ctx, witness.Zone)
}

// WipeOtherZones kills every node, wipes those outside a zone but leaves their seals, and starts all.
func (c *Cluster) WipeOtherZones(ctx context.Context, zone string) error {
	if err := Each(c.Nodes, func(n *Node) error { return n.Kill(ctx) }); err != nil {
		return err
	}
	if err := Each(c.Without(c.InZone(zone)...), func(n *Node) error { return n.Wipe(ctx) }); err != nil {
		return err
	}
	return Each(c.Nodes, (*Node).Start)
}

// InZone returns the nodes of a zone.
func (c *Cluster) InZone(zone string) []*Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(n *Node) bool { return n.Zone != zone })
}

// Check waits for convergence, and then verifies every row in d's ledger through all nodes.
func (c *Cluster) Check(ctx context.Context, d *loadgen.Driver) error {
	_, err := c.CheckSome(ctx, d, 1)
	return err
}

// CheckSome is Check for a share of the rows. It returns the number that it read.
func (c *Cluster) CheckSome(ctx context.Context, d *loadgen.Driver, share float64) (int64, error) {
	if err := c.AwaitCalm(ctx); err != nil {
		return 0, err
	}
	d.Client.Close() // its connections may lead to processes that are gone
	d.Client.Use(URLs(c.Nodes...)...)
	return d.VerifySome(ctx, share)
}

// ReservePorts keeps n consecutive loopback ports for a test's processes, until release is called.
func ReservePorts(n int) (first int, release func(), err error) { return ports.Reserve(n) }
