package wire

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// maxNamed is how many nodes a message names.
const maxNamed = 10

// NameNodes lists the first few nodes, and counts the others.
func NameNodes(ids []quorum.NodeID) string {
	var names []string
	for _, id := range ids[:min(len(ids), maxNamed)] {
		names = append(names, string(id))
	}
	if more := len(ids) - len(names); more > 0 {
		names = append(names, fmt.Sprintf("and %d more", more))
	}
	return strings.Join(names, ", ")
}

// canvassTimeout is how long a control process has to say what it runs.
const canvassTimeout = time.Second

var (
	// FinishUpgrade raises the cluster to the newest version that control supports. It may be repeated.
	FinishUpgrade = rpc.NewMethod[Empty, Finished]("control.finish", ErrRefused)
	// Describe is answered by the process that is called, whether or not it is active.
	Describe = rpc.NewMethod[Empty, Process]("control.describe")
)

// Finished is the version that the cluster has reached.
type Finished struct {
	Version compat.Version
	// Provisional says that too few nodes have stored it yet for it to survive the loss of control's data.
	Provisional bool
}

// Process is one control process.
type Process struct {
	Addr  string
	Build compat.Build
	// Down says why it did not answer, and Unready why it does not vote although it did.
	Down, Unready string `cbor:",omitempty"`
}

// Canvass asks each of the control processes at addrs what it runs.
func Canvass(ctx context.Context, rt sched.Runtime, e *rpc.Endpoint, addrs []string) []Process {
	ctx, cancel := rt.WithTimeout(ctx, canvassTimeout)
	defer cancel()
	all := make([]Process, len(addrs))
	_ = sched.Each(rt, len(addrs), len(addrs), func(i int) error {
		switch reply, err := Describe.Call(ctx, e, addrs[i], &Empty{}); {
		case err == nil && reply.Addr != addrs[i] && slices.Contains(addrs, reply.Addr): // it would count for two
			all[i].Down = e.Misled(addrs[i], reply.Addr).Error()
		case err == nil:
			all[i] = *reply
		case ctx.Err() != nil:
			all[i].Down = "it does not answer"
		default:
			all[i].Down = err.Error()
		}
		all[i].Addr = addrs[i]
		return nil
	})
	return all
}

// Awaited says which processes keep a cluster from rising to version v, in a phrase for each reason.
func Awaited(v compat.Version, controls []Process, nodes []NodeOverview) (reasons []string) {
	for _, p := range controls {
		if p.Down != "" {
			reasons = append(reasons, fmt.Sprintf("control process %s is down", p.Addr))
		} else if !p.Build.WorksAt(v) {
			reasons = append(reasons, fmt.Sprintf("control process %s runs release %s", p.Addr, p.Build.Release))
		}
	}
	var running, down []quorum.NodeID
	for _, n := range nodes {
		switch id := n.Node.ID; {
		case n.Node.Forgotten || n.Build.WorksAt(v):
		case n.Live:
			running = append(running, id)
		default:
			down = append(down, id)
		}
	}
	if len(running) > 0 {
		reasons = append(reasons, "these nodes have not reported the new release: "+NameNodes(running))
	}
	if len(down) > 0 {
		reasons = append(reasons, "these nodes are down, and must be started on the new release or forgotten: "+NameNodes(down))
	}
	return reasons
}
