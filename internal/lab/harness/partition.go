package harness

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/proxy"
	"github.com/corvane-telemetry/stemma/internal/launch"
)

// A partition is made by nftables, so that packets vanish as they do in a real one.
// On loopback all packets come from one address, so the processes of one side run
// under a group id of their own, which a rule can match. All this needs root.
const (
	islandGroup = 54321
	// Packets of a closed socket have no owner. They pass only if they carry no data.
	partitionRules = `table inet stemma { chain output {
		type filter hook output priority 0;
		tcp flags & syn == 0 meta length <= 64 accept
		tcp dport { %[1]s } meta skgid %[3]d accept
		tcp dport { %[2]s } meta skgid != %[3]d accept
		tcp dport { %[1]s, %[2]s } drop
	}; }`
	privateVariable = "HARNESS_PRIVATE_NETWORK"
)

// EnterPrivateNetwork replaces this process with a new run of the same command
// in a network namespace of its own. In that run it returns nil.
func EnterPrivateNetwork() error {
	if os.Getenv(privateVariable) != "" {
		return nil
	}
	for _, program := range []string{"unshare", "ip", "nft", "setpriv"} {
		if _, err := exec.LookPath(program); err != nil || os.Geteuid() != 0 {
			return errors.New("a partition needs root, and unshare, ip, nft and setpriv")
		}
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	script := `exec unshare --net sh -c 'ip link set lo up && exec "$@"' sh "$@"`
	return syscall.Exec("/bin/sh", slices.Concat([]string{"sh", "-c", script, "sh", self}, os.Args[1:]), append(os.Environ(), privateVariable+"=1"))
}

// Island returns a Config.Edit that prepares the nodes of a zone for CutOff.
func Island(zone string) func(*launch.Cluster) {
	return func(plan *launch.Cluster) {
		for i, p := range plan.Nodes {
			if p.Zone == zone {
				plan.Nodes[i].Command = slices.Concat([]string{"setpriv", fmt.Sprint("--regid=", islandGroup), "--keep-groups", "--pdeathsig=keep"}, p.Command)
			}
		}
	}
}

// CutOff separates the nodes of the Island from all other nodes and from control,
// until reconnect is called. Clients still reach them. It needs EnterPrivateNetwork.
func (c *Cluster) CutOff(ctx context.Context, zone string) (reconnect func() error, err error) {
	if os.Getenv(privateVariable) == "" {
		return nil, errors.New("refusing to change the firewall outside a private network namespace")
	}
	var island, mainland []string
	for _, p := range c.processes() {
		_, port, err := net.SplitHostPort(p.Peer)
		if err != nil {
			return nil, err
		}
		if p.Zone == zone {
			island = append(island, port)
		} else {
			mainland = append(mainland, port)
		}
	}
	nft := func(script string) error {
		cmd := exec.CommandContext(ctx, "nft", "--file", "-")
		cmd.Stdin = strings.NewReader(script + "\n")
		if output, err := cmd.CombinedOutput(); err != nil {
			return fmt.Errorf("nft: %w: %.500s", err, output)
		}
		return nil
	}
	rules := fmt.Sprintf(partitionRules, strings.Join(island, ","), strings.Join(mainland, ","), islandGroup)
	return func() error { return nft("delete table inet stemma") }, nft(rules)
}

// Link describes a slow network between nodes. The zero Link is plain loopback.
type Link struct {
	RoundTrip time.Duration
	// BytesPerSecond caps what each node receives from all others together. Zero is no cap.
	BytesPerSecond int64
}

// slowLinks has each node advertise a proxy in place of its own peer port.
//
// The proxies do not ask which node is calling, so they charge replies to one cap that
// they share. That is exact while one node does most of the fetching, as in a heal.
func (c *Cluster) slowLinks() error {
	link := c.cfg.Link
	if link == (Link{}) {
		return nil
	}
	replies := proxy.Cap(link.BytesPerSecond)
	for i := range c.plan.Nodes {
		p := &c.plan.Nodes[i]
		front, err := proxy.New(p.Peer, proxy.Config{Requests: proxy.Cap(link.BytesPerSecond), Replies: replies})
		if err != nil {
			return err
		}
		c.cleanups = append(c.cleanups, func() { _ = front.Close() })
		front.SetRoundTrip(link.RoundTrip)
		p.Command = append(p.Command, "--advertise="+front.Addr())
	}
	return nil
}
