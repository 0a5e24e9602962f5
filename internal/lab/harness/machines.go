package harness

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/launch"
)

func machineOf(i, disks int) string {
	return fmt.Sprintf("%c%d", 'a'+i%quorum.Replicas, i/quorum.Replicas/disks)
}

// OnMachines returns an Edit that puts so many nodes of a zone on each machine.
func OnMachines(disks int) func(*launch.Cluster) {
	return func(plan *launch.Cluster) {
		for i := range plan.Nodes {
			plan.Nodes[i].Command = launch.Amend(plan.Nodes[i].Command, "--machine="+machineOf(i, disks))
		}
	}
}

// Machine returns the name that OnMachines gave the node's, or "".
func (n *Node) Machine() string {
	for _, word := range n.Command {
		if name, ok := strings.CutPrefix(word, "--machine="); ok {
			return name
		}
	}
	return ""
}

// OnMachine returns the nodes of a machine.
func (c *Cluster) OnMachine(name string) []*Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(n *Node) bool { return n.Machine() != name })
}

// MakeKeeper gives a node that has yet to run that role, and a bucket unless that is empty.
func MakeKeeper(p *launch.Process, bucket string) {
	p.Bucket = cmp.Or(bucket, p.Bucket)
	p.Command = launch.Amend(p.Command, "--role=keeper", "--bucket", p.Bucket)
}

func (c *Cluster) giveRoles() {
	for i := range c.plan.Nodes {
		if p := &c.plan.Nodes[i]; i >= len(c.plan.Nodes)-c.cfg.Keepers {
			MakeKeeper(p, c.cfg.Bucket)
		} else if c.cfg.Keepers > 0 {
			p.Command = launch.Amend(p.Command, "--role=member")
		}
	}
}
