package member

import (
	"context"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/control"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
)

// A node hears of other nodes' shards from control, or from a member that it calls. If control
// is away and all the members that it knows of have gone, only its other peers can tell it.

// tellRecords asks a node for the records that it has from after an epoch.
var tellRecords = rpc.NewMethod[quorum.Epoch, control.Records]("member.records")

func (v *View) serveRecords(_ context.Context, since *quorum.Epoch) (*control.Records, error) {
	return new(control.Records(slices.DeleteFunc(slices.Clone(v.Table()), func(r *quorum.Record) bool { return r.Epoch <= *since }))), nil
}

// askPeersForRoutes takes the newer records of other nodes' shards from a few peers.
func (s *Session) askPeersForRoutes(ctx context.Context, since quorum.Epoch) {
	if len(s.View.Table()) == 0 {
		return // only control can give a node its first records
	}
	ctx, cancel := s.rt.WithTimeout(ctx, borrowTimeout)
	defer cancel()
	s.askSome(s.View.Nodes(), func(addr string) {
		if records, err := tellRecords.Call(ctx, s.View.endpoint, addr, &since); err == nil {
			s.View.Adopt(slices.DeleteFunc(*records, func(r *quorum.Record) bool { return r == nil || r.Involves(s.Self.ID) })...)
		}
	})
}
