package salvage

import (
	"context"
	"fmt"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/node/member"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Marked says on how many shards marks were set or lifted.
type Marked struct {
	Shards int `json:"shards"`
}

// Mark has control change the marks of restores. It returns once two members of each of the
// shards have the new record, so that no query can find a quorum for the old one.
func (r *Receiver) Mark(ctx context.Context, req *wire.MarkRequest) (*Marked, error) {
	marked, err := member.CallControl(ctx, r.session, wire.Mark, req)
	if err != nil {
		return nil, fmt.Errorf("have control mark the rows that are not restored: %w", err)
	}
	records := marked.Records
	r.view.Adopt(records...)
	var failure sched.FirstError
	return &Marked{len(records)}, failure.Each(r.peers.Runtime, len(records), shardsAtOnce, func(i int) error {
		return r.tellMembers(ctx, &inheritance{Record: records[i]})
	})
}

// EndGaps has control note some ended gaps, and returns all that it has.
func (r *Receiver) EndGaps(ctx context.Context, req *wire.EndedGaps) (*wire.EndedGaps, error) {
	return member.CallControl(ctx, r.session, wire.EndGaps, req)
}
