package rpc

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// A name is looked up once for each connection, and may have led to another process then. So the caller checks who answered.

// Control is the name of every control process. An address that names no node is that of one of them.
const Control quorum.NodeID = "(control)"

const (
	// RedialGap is the least time between two look-ups of a name that leads to the wrong process.
	RedialGap = time.Second
	// uncheckedLife is how long a connection to a control process is used. Most of its replies do not say which one it is.
	uncheckedLife = 3 * time.Minute
)

// Redial is for a caller that has seen the wrong process answer at addr.
func (e *Endpoint) Redial(addr string) {
	_, hostPort := splitAddress(addr)
	e.transport.Redial(hostPort, RedialGap)
}

// Misled is Redial for an address of control at which another control process has answered. It returns the error to report.
func (e *Endpoint) Misled(addr, answerer string) error {
	e.Redial(addr)
	return fmt.Errorf("the address %s leads to the control process %s", addr, answerer)
}

// checkSender reports whether a reply is from another process than was called, and returns the call's failure, given the reply's.
func (e *Endpoint) checkSender(addr string, reply envelope, failure error) (stranger bool, err error) {
	to, hostPort := splitAddress(addr)
	switch {
	case errors.Is(failure, ErrOtherCluster):
		e.Redial(addr)
		return true, failure
	case failure != nil && reply.from != cmp.Or(to, Control):
		if e.Redial(addr); to == "" && reply.from != e.self { // a node that has not registered calls itself by its bare address
			failure = fmt.Errorf("the address %s leads to node %s, and not to a control process", addr, reply.from)
		}
		return true, failure
	case to == "":
		e.transport.Redial(hostPort, uncheckedLife)
	}
	return false, failure
}
