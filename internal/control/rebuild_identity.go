package control

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
)

// The envelope of each message keeps out the nodes of another cluster. This file has the cases
// in which one side has no identity: control is empty, or a release without identities wrote the data.

// testimonyLifetime is how long a testimony shields its node from a rival's. Witnesses repeat theirs more often.
const testimonyLifetime = 5 * time.Second

func drawCluster(random uint64) quorum.ClusterID { return quorum.ClusterID(max(random, 1)) }

// adoptRecords gives an identity to records that were written without one. It is derived from
// them, so that a backup from before the upgrade gets the identity that the nodes have by then.
func (s *state) adoptRecords() {
	if s.Cluster == 0 && len(s.table) > 0 {
		s.Cluster = drawCluster(xxh3.Hash(binary.LittleEndian.AppendUint64(nil, s.Generation)))
	}
}

// ClusterOf returns the identity in a copy of a KV, or 0 if that is damaged or its cluster has not formed.
func ClusterOf(entries []Entry) quorum.ClusterID {
	s, err := decodeState(entries)
	if err != nil {
		return 0
	}
	s.adoptRecords()
	return s.Cluster
}

// recognizes reports whether a disk that remembers a cluster, but no identity, is this cluster's.
// Its random id shows that, unless a rebuild has lost the id; the node's address must then do.
func (s *state) recognizes(id wire.Identity, disk uint64) bool {
	if id.Cluster != 0 || !id.Formed || s.Cluster == 0 {
		return true
	}
	entry := s.nodes[id.Node]
	return entry != nil && (entry.Disk == disk || (entry.Disk == 0 && entry.Node.Addr == id.Addr))
}

// checkCluster refuses a start that has what is another cluster's. It comes before
// the start's word can begin a rebuild, and again when the start is registered.
func (s *state) checkCluster(reg *wire.Registration) error {
	id := reg.Identity()
	switch {
	case s.Cluster.Differs(reg.Cluster), s.Cluster.Differs(reg.SealCluster):
		return fmt.Errorf("%w: control has the identity %v", rpc.ErrOtherCluster, s.Cluster)
	case !reg.Build.WorksAt(s.version()):
		return fmt.Errorf("%w: %w", wire.ErrRefused, s.outgrown(id.Node))
	case s.Rebuilding:
	case !s.recognizes(id, reg.NewDisk):
		return fmt.Errorf("%w: the data directory was written by an earlier release, and is not the disk that this cluster last saw as node %s",
			wire.ErrRefused, id.Node)
	case s.Cluster == 0 && !reg.Formed && (reg.Cluster != 0 || reg.UnlabelledParts):
		// Either control will be rebuilt, or this is a new cluster that has been given an old one's bucket.
		return fmt.Errorf("control has no cluster, but the bucket of %s is that of one: "+
			"start the nodes that remember it, or give a new cluster another --bucket or --cluster", id.Node)
	}
	return nil
}

// inbox has every testimony for a rebuild. An empty control cannot know its identity, so it
// believes the cluster that has the most witnesses.
type inbox struct {
	byCluster map[quorum.ClusterID]testimonies
	leading   quorum.ClusterID
	// heard is when the testimony that counts for each node arrived.
	heard map[quorum.NodeID]time.Duration
}

func newInbox() *inbox {
	return &inbox{byCluster: map[quorum.ClusterID]testimonies{0: {}}, heard: map[quorum.NodeID]time.Duration{}}
}

// file notes a testimony, and changes ts to have those that count. It reports whether this one does.
func (b *inbox) file(ts testimonies, t *wire.Testimony, now time.Duration) bool {
	if old := ts[t.Node]; old != nil && old.Disk != t.Disk && old.Weight() > t.Weight() && now-b.heard[t.Node] < testimonyLifetime {
		return false // a rival does not speak for a node whose holder is heard
	}
	if b.byCluster[t.Cluster] == nil {
		b.byCluster[t.Cluster] = testimonies{}
	}
	b.byCluster[t.Cluster][t.Node] = t
	if t.Cluster != 0 && (b.leading == 0 || len(b.byCluster[t.Cluster]) > len(b.byCluster[b.leading]) || b.leaderIsGone(t, now)) {
		b.follow(ts, t.Cluster)
	}
	if t.Cluster.Differs(b.leading) {
		return false
	}
	ts[t.Node], b.heard[t.Node] = t, now
	return true
}

// follow changes ts to have the testimonies of one cluster.
func (b *inbox) follow(ts testimonies, cluster quorum.ClusterID) {
	b.leading = cluster
	clear(ts)
	maps.Copy(ts, b.byCluster[0])
	maps.Copy(ts, b.byCluster[cluster])
}

// leaderIsGone reports whether t is of another cluster than the leading one, and that has a single disk which no longer calls.
func (b *inbox) leaderIsGone(t *wire.Testimony, now time.Duration) bool {
	leaders := b.byCluster[b.leading].witnesses()
	return t.Cluster != b.leading && len(leaders) == 1 && leaders[0].Start == 0 && now-b.heard[leaders[0].Node] >= testimonyLifetime
}

// loneDisk returns the testimony of a disk that waits to register, if nothing else says which cluster this is. It may
// be another cluster's, which looks just like the true one. So the empty nodes take its identity only from an operator.
func (ts testimonies) loneDisk(v verdict) *wire.Testimony {
	labelled := slices.DeleteFunc(ts.witnesses(), func(t *wire.Testimony) bool { return t.Cluster == 0 && !t.Formed })
	if v.named || len(labelled) != 1 || labelled[0].Start > 0 || labelled[0].Cluster == 0 {
		return nil
	}
	return labelled[0]
}

func (t *term) identify(ctx context.Context, id *quorum.ClusterID) (*wire.Empty, error) {
	_, err := t.transact(ctx, func(d *draft) error {
		switch {
		case d.Cluster.Differs(*id):
			return fmt.Errorf("%w: control already has the identity %v", wire.ErrRefused, d.Cluster)
		case d.Cluster != 0:
		case *id == 0 || t.testimonies == nil || len(t.inbox.byCluster[*id]) == 0:
			return fmt.Errorf("no disk of cluster %v has called; check the identity, and start that node", *id)
		default:
			d.Cluster = *id
			t.inbox.follow(t.testimonies, *id)
			t.replan.Notify()
		}
		return nil
	})
	return &wire.Empty{}, err
}

// cluster returns the identity that the witnesses have, or a new one if they are all from before identities.
func (ts testimonies) cluster(random uint64) quorum.ClusterID {
	witnesses := ts.witnesses()
	if i := slices.IndexFunc(witnesses, func(t *wire.Testimony) bool { return t.Cluster != 0 }); i >= 0 {
		return witnesses[i].Cluster
	}
	return drawCluster(random)
}
