package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi/phrase"
	"github.com/corvane-telemetry/stemma/internal/node/ask"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

var (
	partsMethod = rpc.NewMethod[empty, []store.PartStatus]("admin.parts").On(rpc.Rows)
	jobMethod   = rpc.NewMethod[adminapi.Job, adminapi.Done]("admin.job")
)

// Parts returns a node's parts. The empty id names this node.
func (a *Admin) Parts(ctx context.Context, node quorum.NodeID) (adminapi.Parts, error) {
	node, err := a.resolve(node)
	if err != nil {
		return adminapi.Parts{}, err
	}
	listed, err := ask.One(ctx, a.peers, partsMethod, node, &empty{}, ask.Timeout)
	if err != nil {
		return adminapi.Parts{}, fmt.Errorf("%s: %w", node, err)
	}
	parts := make([]adminapi.Part, len(*listed))
	for i, p := range *listed {
		parts[i] = adminapi.Part{
			ID: p.ID, State: stateOf(p), Cause: p.Cause, File: p.File, Day: p.Day, Keys: p.Keys, Extent: p.Extent,
			Rows: p.Rows, Series: p.Series, Bytes: p.Size,
		}
		if p.MinTime <= p.MaxTime {
			parts[i].MinTime, parts[i].MaxTime = adminapi.TimeAt(p.MinTime), adminapi.TimeAt(p.MaxTime)
		}
	}
	slices.SortStableFunc(parts, func(a, b adminapi.Part) int {
		return cmp.Or(cmp.Compare(a.Day, b.Day), a.Keys.First.Compare(b.Keys.First))
	})
	return adminapi.Parts{Node: node, Parts: parts}, nil
}

func (a *Admin) serveParts(context.Context, *empty) (*[]store.PartStatus, error) {
	return new(a.cfg.Store.Parts()), nil
}

func stateOf(p store.PartStatus) adminapi.PartState {
	if p.Quarantined {
		return adminapi.Quarantined
	}
	return adminapi.Live
}

// Run has a node do a job, and returns when it is done, however long that takes.
// The empty id names this node.
func (a *Admin) Run(ctx context.Context, job adminapi.Job, node quorum.NodeID) (adminapi.Done, error) {
	node, err := a.resolve(node)
	if err != nil {
		return adminapi.Done{}, err
	}
	done, err := ask.Endless(ctx, a.peers, jobMethod, node, &job, adminapi.LonePatience)
	if err != nil {
		return adminapi.Done{}, fmt.Errorf("%s on %s: %w", job, node, err)
	}
	return *done, nil
}

func (a *Admin) doJob(ctx context.Context, job *adminapi.Job) (done *adminapi.Done, err error) {
	if !a.cfg.View.Active() {
		return nil, errors.New("the node is still starting, or is stopping")
	}
	done = &adminapi.Done{Node: a.cfg.View.Self()}
	before := a.cfg.Store.Stats()
	switch *job {
	case adminapi.Flush:
		err = a.cfg.Store.Flush(ctx, extent.All)
	case adminapi.Compact:
		a.cfg.Repairer.Resurvey(ctx)
		err = a.cfg.Compactor.AllWithinBarrier(ctx)
	case adminapi.ForcedCompact:
		err = a.cfg.Compactor.All(ctx)
	case adminapi.Scrub:
		found, err := a.cfg.Store.Scrub(ctx)
		done.Scrub = &found
		done.Message = fmt.Sprintf("%s read %s in %s: %d damaged, %d adopted", done.Node, phrase.Size(found.Bytes), phrase.Count(found.Parts, "part"), found.Damaged, found.Adopted)
		return done, err
	default:
		err = fmt.Errorf("%q is not a job", *job)
	}
	after := a.cfg.Store.Stats()
	done.Message = fmt.Sprintf("%s went from %s in %s to %s in %s", done.Node,
		phrase.Size(before.Bytes), phrase.Count(before.Parts, "part"), phrase.Size(after.Bytes), phrase.Count(after.Parts, "part"))
	return done, err
}
