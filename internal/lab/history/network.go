package history

import (
	"errors"
	"net"
	"slices"
	"strings"
	"sync"

	"github.com/corvane-telemetry/stemma/internal/launch"
)

// leg is one direction of the connections that one process makes to another.
type leg struct {
	caller, callee string
	reply          bool
}

// ends returns who sends the leg's bytes, and who gets them.
func (l leg) ends() (from, to string) {
	if l.reply {
		return l.callee, l.caller
	}
	return l.caller, l.callee
}

// cut is a partition: it says which legs carry nothing.
type cut struct {
	blocks func(leg) bool
	// drop breaks the blocked connections when the cut heals. Otherwise their bytes arrive late.
	drop   bool
	healed chan struct{}
}

// network puts a relay before every port that the cluster's processes call each
// other on, etcd's too. Clients' ports have none. It needs no privileges.
type network struct {
	processes []launch.Process
	listeners []net.Listener

	mu   sync.Mutex
	cuts []*cut

	scanning sync.Mutex
	owners   map[string]string // process ids, by the files that they had open at the last scan
}

// interpose opens the relays, and edits the processes' commands to use them.
func (n *network) interpose(plan *launch.Cluster) error {
	n.processes = slices.Concat(plan.Nodes, plan.Control)
	var failure error
	relay := func(id, target string) string {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			failure = errors.Join(failure, err)
			return target
		}
		n.listeners = append(n.listeners, listener)
		go n.serve(listener, id, target)
		return listener.Addr().String()
	}
	var controls []string
	for i := range plan.Control {
		p := &plan.Control[i]
		controls = append(controls, relay(p.ID, p.Peer))
		p.Command = append(p.Command, "--advertise", controls[i], "--etcd-advertise", relay(p.ID, *flagValue(p, "--etcd-listen")))
	}
	for i := range plan.Nodes {
		p := &plan.Nodes[i]
		p.Command = append(p.Command, "--advertise", relay(p.ID, p.Peer))
	}
	for _, group := range [][]launch.Process{plan.Nodes, plan.Control} {
		for i := range group {
			*flagValue(&group[i], "--control") = strings.Join(controls, ",")
		}
	}
	return failure
}

func flagValue(p *launch.Process, flag string) *string {
	return &p.Command[slices.Index(p.Command, flag)+1]
}

// close stops the relays. Their connections end with the processes.
func (n *network) close() {
	for _, listener := range n.listeners {
		_ = listener.Close()
	}
}

// partition blocks legs until heal is called.
func (n *network) partition(blocks func(leg) bool, drop bool) (heal func()) {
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

func (n *network) blocking(l leg) *cut {
	n.mu.Lock()
	defer n.mu.Unlock()
	if i := slices.IndexFunc(n.cuts, func(c *cut) bool { return c.blocks(l) }); i >= 0 {
		return n.cuts[i]
	}
	return nil
}

// pass waits until a leg is open, and says whether its connection survived.
func (n *network) pass(l leg) bool {
	for c := n.blocking(l); c != nil; c = n.blocking(l) {
		if <-c.healed; c.drop {
			return false
		}
	}
	return true
}

func (n *network) serve(listener net.Listener, callee, target string) {
	for {
		in, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer in.Close()
			request := leg{caller: n.owner(in), callee: callee}
			if request.caller == "" || !n.pass(request) {
				return
			}
			out, err := net.Dial("tcp", target)
			if err != nil {
				return
			}
			go n.carry(out, in, request)
			n.carry(in, out, leg{request.caller, callee, true})
		}()
	}
}

// carry copies from src to dst until either ends, and then closes both.
func (n *network) carry(dst, src net.Conn, l leg) {
	defer dst.Close()
	defer src.Close()
	buf := make([]byte, 32<<10)
	for {
		size, err := src.Read(buf)
		if !n.pass(l) || err != nil { // a cut hides the end of a connection too
			return
		}
		if _, err := dst.Write(buf[:size]); err != nil {
			return
		}
	}
}
