package member

import (
	"context"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// introductionTimeout is how long another node has to say where the strangers are.
	introductionTimeout = 200 * time.Millisecond
	// introducers is how many nodes are asked at once.
	introducers = 3
)

// introduce asks a node where others run. Records travel between nodes, so one can
// name a node that has just joined, and control may be away by then.
var introduce = rpc.NewMethod[[]quorum.NodeID, []quorum.Node]("member.introduce")

func (v *View) serveIntroduce(_ context.Context, ids *[]quorum.NodeID) (*[]quorum.Node, error) {
	nodes := slices.DeleteFunc(v.Nodes(), func(n quorum.Node) bool { return !slices.Contains(*ids, n.ID) })
	return &nodes, nil
}

// strangers returns the holders that the records name and whose addresses are unknown.
func (v *View) strangers() (ids []quorum.NodeID) {
	v.mu.RLock()
	defer v.mu.RUnlock()
	for _, r := range v.table {
		for _, id := range r.Holders() {
			if _, ok := v.nodes[id]; !ok && !slices.Contains(ids, id) {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// learn takes a peer's entries of nodes, where they are newer.
func (v *View) learn(nodes []quorum.Node) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.learnLocked(nodes)
}

// meet asks other nodes for the addresses that this one turns out to lack.
func (s *Session) meet(ctx context.Context) {
	v := s.View
	for s.rt.Wait(ctx, v.unmet, sched.Forever) && ctx.Err() == nil {
		if ids := v.strangers(); len(ids) > 0 {
			asking, cancel := s.rt.WithTimeout(ctx, introductionTimeout)
			s.askSome(v.Nodes(), func(addr string) { // the next miss asks again
				if nodes, err := introduce.Call(asking, v.endpoint, addr, &ids); err == nil {
					v.learn(*nodes)
				}
			})
			cancel()
		}
		sched.Sleep(ctx, s.rt, beatGap)
	}
}

// askSome runs ask for a few of the other nodes at once, chosen at random.
func (s *Session) askSome(nodes []quorum.Node, ask func(addr string)) {
	others := slices.DeleteFunc(slices.Clone(nodes), func(n quorum.Node) bool { return n.ID == s.Self.ID || n.Forgotten })
	if len(others) == 0 {
		return
	}
	first := int(s.rt.Uint64() % uint64(len(others)))
	_ = sched.Each(s.rt, min(introducers, len(others)), introducers, func(i int) error {
		ask(rpc.Address(others[(first+i)%len(others)]))
		return nil
	})
}
