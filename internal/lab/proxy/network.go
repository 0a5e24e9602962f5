package proxy

import (
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/launch"
)

// Leg is one direction of the connections that one process makes to another.
type Leg struct {
	Caller, Callee string
	Reply          bool
}

// Ends returns who sends the leg's bytes, and who gets them.
func (l Leg) Ends() (from, to string) {
	if l.Reply {
		return l.Callee, l.Caller
	}
	return l.Caller, l.Callee
}

// cut is a partition: it says which legs carry nothing.
type cut struct {
	blocks func(Leg) bool
	// drop breaks the blocked connections when the cut heals. Otherwise their bytes arrive late.
	drop   bool
	healed chan struct{}
}

// Network puts a proxy before every port that the cluster's processes call each
// other on, etcd's too. Clients' ports have none.
type Network struct {
	// Processes is set by Interpose.
	Processes []launch.Process
	proxies   []*Proxy
	// controls has the control processes' proxies, and nodes counts the nodes that have one.
	controls []string
	nodes    int

	delays sync.Map // each way, by process id
	losses sync.Map // shares, by process id

	mu   sync.Mutex
	cuts []*cut

	scanning sync.Mutex
	owners   map[string]string // process ids, by the files that they had open at the last scan
	scanned  time.Time         // when that began
}

// Interpose opens the proxies, and edits the processes' commands to use them.
// After the plan has grown, it does the same for the new nodes.
func (n *Network) Interpose(plan *launch.Cluster) error {
	n.scanning.Lock()
	defer n.scanning.Unlock()
	n.Processes = slices.Concat(plan.Nodes, plan.Control)
	var failure error
	front := func(id, target string) string {
		p, err := New(target, Config{Gates: func(caller net.Conn) (Gate, Gate) { return n.gates(n.owner(caller), id) }})
		if err != nil {
			failure = errors.Join(failure, err)
			return target
		}
		n.proxies = append(n.proxies, p)
		return p.Addr()
	}
	for i := len(n.controls); i < len(plan.Control); i++ {
		p := &plan.Control[i]
		n.controls = append(n.controls, front(p.ID, p.Peer))
		p.Command = append(p.Command, "--advertise", n.controls[i], "--etcd-advertise", front(p.ID, *flagValue(p, "--etcd-listen")))
	}
	for ; n.nodes < len(plan.Nodes); n.nodes++ {
		p := &plan.Nodes[n.nodes]
		p.Command = append(p.Command, "--advertise", front(p.ID, p.Peer))
	}
	for _, group := range [][]launch.Process{plan.Nodes, plan.Control} {
		for i := range group {
			*flagValue(&group[i], "--control") = strings.Join(n.controls, ",")
		}
	}
	return failure
}

func flagValue(p *launch.Process, flag string) *string {
	return &p.Command[slices.Index(p.Command, flag)+1]
}

// Close stops the proxies.
func (n *Network) Close() {
	for _, p := range n.proxies {
		_ = p.Close()
	}
}

// Partition blocks legs until heal is called. With drop set their connections then break,
// and otherwise their bytes arrive late.
func (n *Network) Partition(blocks func(Leg) bool, drop bool) (heal func()) {
	c := &cut{blocks, drop, make(chan struct{})}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cuts = append(n.cuts, c)
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.cuts = slices.DeleteFunc(n.cuts, func(other *cut) bool { return other == c })
		close(c.healed)
	}
}

func (n *Network) blocking(l Leg) *cut {
	n.mu.Lock()
	defer n.mu.Unlock()
	if i := slices.IndexFunc(n.cuts, func(c *cut) bool { return c.blocks(l) }); i >= 0 {
		return n.cuts[i]
	}
	return nil
}

// pass waits until a leg is open, and says whether its connection survived.
func (n *Network) pass(l Leg) bool {
	for c := n.blocking(l); c != nil; c = n.blocking(l) {
		if <-c.healed; c.drop {
			return false
		}
	}
	return true
}

// gates returns those of a connection. A caller that has gone gets no further.
func (n *Network) gates(caller, callee string) (request, reply Gate) {
	gate := func(l Leg) Gate {
		return func() (time.Duration, bool) { return n.delay(l), caller != "" && n.pass(l) }
	}
	return gate(Leg{caller, callee, false}), gate(Leg{caller, callee, true})
}

// Delay adds to the round trip of every connection to or from a process, until mend.
func (n *Network) Delay(id string, roundTrip time.Duration) (mend func()) {
	n.delays.Store(id, roundTrip/2)
	return func() { n.delays.Delete(id) }
}

// delay returns how long a leg's bytes are held.
func (n *Network) delay(l Leg) (total time.Duration) {
	for _, id := range []string{l.Caller, l.Callee} {
		if d, ok := n.delays.Load(id); ok {
			total += d.(time.Duration)
		}
		total += n.resending(id)
	}
	return total
}

const (
	// resendAfter is TCP's least timeout on Linux. It doubles with each loss of the same bytes.
	resendAfter = 200 * time.Millisecond
	mostResends = 6
)

// Lose imitates the loss of a share of the packets to and from a process, until mend. A proxy sees
// no packets, so it does what TCP then would: lost bytes come late, and hold up all that follow them.
func (n *Network) Lose(id string, share float64) (mend func()) {
	n.losses.Store(id, share)
	return func() { n.losses.Delete(id) }
}

// resending draws how long some bytes wait because a process's link loses them.
func (n *Network) resending(id string) (wait time.Duration) {
	share, lossy := n.losses.Load(id)
	for lost := 0; lossy && lost < mostResends && rand.Float64() < share.(float64); lost++ {
		wait += resendAfter << lost
	}
	return wait
}
