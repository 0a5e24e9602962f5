package member

import (
	"context"
	"errors"
	"fmt"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

// declare checks that the disk, the bucket and the seal go together, and tells control in req whose they are.
func (s *Session) declare(ctx context.Context, req *wire.Registration) (err error) {
	if err := s.Places.Recall(s.remembered.Cluster, s.remembered.Node); err != nil {
		return err
	}
	s.emptiedBucket = s.Places.BucketWasEmptied()
	var listed []disk.Entry
	for _, p := range s.Store.Parts() {
		if !p.Quarantined {
			listed = append(listed, disk.Entry{Name: p.File, Size: p.Size})
		}
	}
	if req.UnlabelledParts, err = s.Places.CheckBucket(ctx, listed); err != nil {
		return err
	}
	req.Cluster, req.SealCluster = s.Places.Clusters()
	s.View.endpoint.SetCluster(req.Cluster)
	return nil
}

// explain adds to control's refusal of a stranger what it is that belongs to another cluster.
func (s *Session) explain(err error) error {
	if errors.Is(err, rpc.ErrOtherCluster) {
		return fmt.Errorf("%w; %s", err, s.Places.Describe())
	}
	return err
}

// takeOwnership labels the disk, the bucket and the seal with the cluster's identity, as far as that is known.
func (s *Session) takeOwnership(ctx context.Context) error {
	return s.Places.TakeOwnership(ctx, s.View.endpoint.Cluster(), s.disk)
}

// watchBucket stops a node whose bucket another disk has taken.
func (s *Session) watchBucket(ctx context.Context) {
	if err := s.Places.AwaitLoss(ctx); err != nil {
		s.Log.Error("stopping", "error", err)
		s.View.end()
	}
}

func (s *Session) serveHello(context.Context, *wire.Empty) (*wire.Occupant, error) {
	return &wire.Occupant{Disk: s.disk, Active: s.View.Active(), Build: s.View.endpoint.Build}, nil
}

func (s *Session) serveInquire(ctx context.Context, n *quorum.Node) (*wire.Occupant, error) {
	ctx, cancel := s.rt.WithTimeout(ctx, wire.HelloTimeout)
	defer cancel()
	return wire.Hello.Call(ctx, s.View.endpoint, rpc.Address(*n), &wire.Empty{})
}
