package member

import (
	"context"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
)

// A node hears of other nodes' shards from control, or from a member that it calls. If control
// is away and all the members that it knows of have gone, only its other peers can tell it.

// tellRecords asks a node for the records and the nodes' addresses that it has from after an epoch.
var tellRecords = rpc.NewMethod[quorum.Epoch, newerRoutes]("member.records")

type newerRoutes struct {
	Records wire.Records  `cbor:"1,keyasint"`
	Nodes   []quorum.Node `cbor:"2,keyasint,omitempty"`
}

func (v *View) serveRecords(_ context.Context, since *quorum.Epoch) (*newerRoutes, error) {
	return &newerRoutes{
		Records: wire.Records(slices.DeleteFunc(slices.Clone(v.Table()), func(r *quorum.Record) bool { return r.Epoch <= *since })),
		Nodes:   slices.DeleteFunc(v.Nodes(), func(n quorum.Node) bool { return n.Epoch <= *since }),
	}, nil
}

// askPeersForRoutes takes the newer addresses of other nodes, and records of their shards, from a few peers.
func (s *Session) askPeersForRoutes(ctx context.Context, since quorum.Epoch) {
	if len(s.View.Table()) == 0 {
		return // only control can give a node its first records
	}
	ctx, cancel := s.rt.WithTimeout(ctx, borrowTimeout)
	defer cancel()
	s.askSome(s.View.Nodes(), func(addr string) {
		if newer, err := tellRecords.Call(ctx, s.View.endpoint, addr, &since); err == nil {
			s.View.learn(slices.DeleteFunc(newer.Nodes, func(n quorum.Node) bool { return n.ID == s.Self.ID }))
			s.View.Adopt(slices.DeleteFunc(newer.Records, func(r *quorum.Record) bool { return r == nil || r.Involves(s.Self.ID) })...)
		}
	})
}
