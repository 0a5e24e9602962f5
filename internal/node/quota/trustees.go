package quota

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// One shard stores the settings, and every tenant needs them. So a change is confirmed only when half of a few trustees have it on their
// disks too. While the shard cannot be read, a node that has merged the replicas of more than half of them knows every confirmed change.

const trusteesPerZone = 3

// trustees has equally many nodes of each zone, so that a zone's loss leaves enough.
func (s *Service) trustees() (all []quorum.NodeID) {
	zones, each := map[string][]quorum.NodeID{}, math.MaxInt
	for _, n := range s.cfg.View.Roster() {
		if !n.Forgotten {
			zones[n.Zone] = append(zones[n.Zone], n.ID)
		}
	}
	// The largest zones count, since one that is being added or emptied would leave the others few.
	largest := slices.Sorted(maps.Keys(zones))
	slices.SortStableFunc(largest, func(a, b string) int { return len(zones[b]) - len(zones[a]) })
	largest = largest[:min(len(largest), quorum.Replicas)]
	for _, zone := range largest {
		each = min(each, len(zones[zone]))
	}
	if len(largest) < quorum.Replicas {
		each = math.MaxInt
	}
	for _, zone := range largest {
		all = append(all, ranked(zones[zone], settingKeys.First)[:min(each, trusteesPerZone, len(zones[zone]))]...)
	}
	return all
}

// draining reports whether a node is being drained, or has been. It may be stopped, so changes do without it, and it vouches for none.
// It keeps its place among the trustees, so that a confirmation still meets the changes from before the drain.
func (s *Service) draining(n quorum.NodeID) bool {
	return slices.Contains(s.cfg.View.Orders().Draining, n)
}

func (s *Service) serveShare(ctx context.Context, req *shareRequest) (*shareReply, error) {
	if err := s.recall(ctx); err != nil {
		return nil, err
	}
	if err := s.adopt(req.Bytes); err != nil {
		return nil, err
	}
	r := s.replica.Load()
	reply := &shareReply{Own: r.own && !s.draining(s.cfg.View.Self()), Differs: r.digest != req.Digest || r.known != req.Known}
	var err error
	switch {
	case req.Keep && (!reply.Differs || len(req.Bytes) > 0):
		err = s.keep(ctx)
	case !req.Keep && reply.Differs:
		reply.Bytes, err = r.encode()
	}
	return reply, err
}

// adopt merges another node's replica, if there is one.
func (s *Service) adopt(encoded []byte) error {
	if len(encoded) == 0 {
		return nil
	}
	r, err := decodeReplica(encoded)
	if err == nil {
		r.own = false
		s.merge(r)
	}
	return err
}

// askEach calls nodes side by side, until enough have succeeded or all have ended. It returns how many succeeded.
func (s *Service) askEach(ctx context.Context, nodes []quorum.NodeID, enough int, ask func(context.Context, quorum.NodeID) bool) int {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var succeeded atomic.Int64
	_ = sched.Each(s.cfg.Runtime, len(nodes), len(nodes), func(i int) error {
		if ask(ctx, nodes[i]) && int(succeeded.Add(1)) >= enough {
			cancel()
		}
		return nil
	})
	return int(succeeded.Load())
}

// tellTrustees returns once half of those that are not draining have stored all that this node knows.
func (s *Service) tellTrustees(ctx context.Context) error {
	if s.cfg.View.ClusterVersion() < compat.V9 {
		return nil
	}
	ctx, cancel := s.cfg.Runtime.WithTimeout(ctx, loadTimeout)
	defer cancel()
	r, trustees := s.replica.Load(), slices.DeleteFunc(s.trustees(), s.draining)
	needed, encode := (len(trustees)+1)/2, sync.OnceValues(r.encode)
	stored := s.askEach(ctx, trustees, needed, func(ctx context.Context, n quorum.NodeID) bool {
		req := &shareRequest{Digest: r.digest, Known: r.known, Keep: true}
		reply, err := shareMethod.Call(ctx, s.cfg.Endpoint, s.cfg.View.Addr(n), req)
		if err == nil && reply.Differs {
			if req.Bytes, err = encode(); err == nil {
				_, err = shareMethod.Call(ctx, s.cfg.Endpoint, s.cfg.View.Addr(n), req)
			}
		}
		return err == nil
	})
	if stored < needed {
		return fmt.Errorf("%d of the nodes %v must keep a copy of it, and %d have", needed, trustees, stored)
	}
	return nil
}

var errTooFewTrustees = errors.New("too few nodes have given their copies of the limits")

// askTrustees merges their replicas, and returns how far the settings can then be relied on.
func (s *Service) askTrustees(ctx context.Context) (Standing, error) {
	ctx, cancel := s.cfg.Runtime.WithTimeout(ctx, callTimeout)
	defer cancel()
	trustees := s.trustees()
	hidden := s.cfg.View.ClusterVersion().Require(compat.V9, "confirming limits by their copies")
	var doubted []quorum.NodeID // their disks may have gone back in time
	var restored error          // lasts until an operator acts, and release 0.8.0 leaves no copy
	for _, rec := range s.cfg.View.Shards(settingKeys) {
		if restored = cmp.Or(restored, restoreMayHideChanges(rec)); len(rec.Doubts) != 0 {
			doubted = append(doubted, rec.Voters()...)
		}
	}
	upgradedInDoubt := hidden != nil && len(doubted) > 0
	hidden = cmp.Or(hidden, restored)
	var answered atomic.Int64
	needed := len(trustees)/2 + 1
	vouched := s.askEach(ctx, trustees, needed, func(ctx context.Context, n quorum.NodeID) bool {
		r := s.replica.Load()
		reply, err := shareMethod.Call(ctx, s.cfg.Endpoint, s.cfg.View.Addr(n), &shareRequest{Digest: r.digest, Known: r.known})
		if err != nil || s.adopt(reply.Bytes) != nil {
			return false
		}
		answered.Add(1)
		return reply.Own && !slices.Contains(doubted, n) && !s.draining(n)
	})
	switch noneHasIt := len(trustees) > 0 && int(answered.Load()) == len(trustees); {
	case vouched >= needed && hidden == nil:
		return Confirmed, nil
	case s.replica.Load().known || noneHasIt || restored != nil || upgradedInDoubt: // in all but the first case, waiting would bring none
		return Old, cmp.Or(hidden, errTooFewTrustees)
	default:
		return Unread, errTooFewTrustees
	}
}

// consult asks the trustees for as long as the shard cannot be read. It runs beside watch, whose looks may hang.
func (s *Service) consult(ctx context.Context) {
	rt := s.cfg.Runtime
	last := look{standing: Unread}
	for wait := watchAgain; ctx.Err() == nil; {
		if rt.Wait(ctx, s.consulted.hurry, sched.Jitter(rt, wait)); s.read.last.Load().err == nil {
			last.err, wait = nil, sweepEvery
			continue
		}
		if last.began = rt.Uptime(); last.err == nil {
			last.failingSince = last.began
		}
		last.standing, last.err = s.askTrustees(ctx)
		last.took, wait = rt.Uptime()-last.began, watchAgain
		if s.note(&s.consulted, last); last.err != nil {
			sched.Sleep(ctx, rt, watchAgain/10) // however many writes ask
		}
	}
}
