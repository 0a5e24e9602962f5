package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/admin/ask"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

var (
	partsMethod = rpc.NewMethod[empty, []store.PartStatus]("admin.parts").On(rpc.Rows)
	jobMethod   = rpc.NewMethod[Job, Done]("admin.job")
)

// Parts returns a node's parts. The empty id names this node.
func (a *Admin) Parts(ctx context.Context, node quorum.NodeID) (Parts, error) {
	node, err := a.resolve(node)
	if err != nil {
		return Parts{}, err
	}
	listed, err := ask.One(ctx, a.peers, partsMethod, node, &empty{}, callTimeout)
	if err != nil {
		return Parts{}, fmt.Errorf("%s: %w", node, err)
	}
	parts := make([]Part, len(*listed))
	for i, p := range *listed {
		parts[i] = Part{
			ID: p.ID, State: stateOf(p), Cause: p.Cause, File: p.File, Day: p.Day, Keys: p.Keys, Extent: p.Extent,
			Rows: p.Rows, Series: p.Series, Bytes: p.Size,
		}
		if p.MinTime <= p.MaxTime {
			parts[i].MinTime, parts[i].MaxTime = timeAt(p.MinTime), timeAt(p.MaxTime)
		}
	}
	slices.SortStableFunc(parts, func(a, b Part) int {
		return cmp.Or(cmp.Compare(a.Day, b.Day), a.Keys.First.Compare(b.Keys.First))
	})
	return Parts{node, parts}, nil
}

func (a *Admin) serveParts(context.Context, *empty) (*[]store.PartStatus, error) {
	return new(a.cfg.Store.Parts()), nil
}

func stateOf(p store.PartStatus) PartState {
	if p.Quarantined {
		return Quarantined
	}
	return Live
}

func (a *Admin) quarantined() (ids []lineage.PartID) {
	for _, p := range a.cfg.Store.Parts() {
		if _, id, ok := part.ParseName(p.File); ok && p.Quarantined && len(ids) < maxListed {
			ids = append(ids, id)
		}
	}
	return ids
}

// Run has a node do a job, and returns when it is done, however long that takes.
// The empty id names this node.
func (a *Admin) Run(ctx context.Context, job Job, node quorum.NodeID) (Done, error) {
	node, err := a.resolve(node)
	if err != nil {
		return Done{}, err
	}
	done, err := ask.Endless(ctx, a.peers, jobMethod, node, &job, lonePatience)
	if err != nil {
		return Done{}, fmt.Errorf("%s on %s: %w", job, node, err)
	}
	return *done, nil
}

func (a *Admin) doJob(ctx context.Context, job *Job) (done *Done, err error) {
	if !a.cfg.View.Active() {
		return nil, errors.New("the node is still starting, or is stopping")
	}
	done = &Done{Node: a.cfg.View.Self()}
	before := a.cfg.Store.Stats()
	switch *job {
	case Flush:
		err = a.cfg.Store.Flush(ctx, extent.All)
	case Compact:
		a.cfg.Repairer.Resurvey(ctx)
		err = a.cfg.Compactor.AllWithinBarrier(ctx)
	case ForcedCompact:
		err = a.cfg.Compactor.All(ctx)
	case Scrub:
		found, err := a.cfg.Store.Scrub(ctx)
		done.Scrub = &found
		done.Message = fmt.Sprintf("%s read %s in %s: %d damaged, %d adopted", done.Node, size(found.Bytes), count(found.Parts, "part"), found.Damaged, found.Adopted)
		return done, err
	default:
		err = fmt.Errorf("%q is not a job", *job)
	}
	after := a.cfg.Store.Stats()
	done.Message = fmt.Sprintf("%s went from %s in %s to %s in %s", done.Node,
		size(before.Bytes), count(before.Parts, "part"), size(after.Bytes), count(after.Parts, "part"))
	return done, err
}
