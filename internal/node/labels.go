package node

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/storage/labelfile"
	"github.com/corvane-telemetry/stemma/internal/storage/labelindex"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
)

// defaultIndexBytes is the default of Tuning.IndexBytes.
const defaultIndexBytes = 256 << 20

const (
	// labelPatience is how long a peer may be silent before its label files are done without.
	labelPatience = 5 * time.Second
	// labelReadBytes is the most of a label file that one call returns.
	labelReadBytes = 1 << 20
)

var (
	offerLabels = rpc.NewMethod[labelWant, []labelindex.Offered]("labels.offer").UntilSilentFor(labelPatience)
	readLabels  = rpc.NewMethod[labelRead, labelBytes]("labels.read").On(rpc.Bulk).UntilSilentFor(labelPatience)
)

type (
	labelWant struct {
		Day    extent.Day    `cbor:"1,keyasint"`
		Extent extent.Extent `cbor:"2,keyasint"`
	}
	labelRead struct {
		Day    extent.Day   `cbor:"1,keyasint"`
		File   labelfile.ID `cbor:"2,keyasint"`
		Offset int64        `cbor:"3,keyasint"`
		Size   int          `cbor:"4,keyasint"`
		// Awaited says that queries wait for the file.
		Awaited bool `cbor:"5,keyasint,omitempty"`
	}
	labelBytes struct {
		rpc.Payload `cbor:"-"`
	}
)

var errLabelRead = errors.New("malformed read of a label file")

// openLabels sets up the node's label index, and returns the memory that is left for what scans take from it.
func (n *Node) openLabels(cfg Config, log *slog.Logger) (keyBytes int64) {
	eighth := cmp.Or(cfg.IndexBytes, defaultIndexBytes) / 8
	// A head's index takes up to a third as much as the head. Large heads cannot do without it, since checking their series takes too long.
	const smallHeadBytes = 128 << 20
	headBytes := max(3*eighth, (cmp.Or(cfg.MaxHeadBytes, store.DefaultMaxHeadBytes)-smallHeadBytes)/2)
	n.labels = labelindex.New(labelindex.Config{
		Runtime: n.rt, Dir: cfg.Dir, Log: log, Metrics: cfg.Metrics, CacheBytes: 3 * eighth, HeadBytes: headBytes, Memory: n.Memory,
	})
	n.labeller = labelindex.NewBuilder(labelindex.BuilderConfig{
		Index: n.labels, Store: n.Store, Budget: n.Budget, Interval: cfg.CompactInterval, MinBytes: cfg.BlockBytes,
		Tenants: n.View.ToldTenants, Peers: n.labelPeers, Unread: n.readElsewhere,
		Closed: func(day extent.Day) bool { return n.View.PastDays().Closed(day) },
		Owned:  func(day extent.Day) extent.Ranges { return extent.RangesOf(n.ownedKeys(day)...) },
		Healing: func() bool {
			return n.Fetcher.Pending(extent.All, extent.MaxDay) || n.Store.Backfilling(n.View.PastDays().Open)
		},
	})
	offerLabels.Handle(n.Endpoint, func(ctx context.Context, req *labelWant) (*[]labelindex.Offered, error) {
		return new(n.labels.Offer(ctx, req.Day, req.Extent)), nil
	})
	readLabels.Handle(n.Endpoint, func(ctx context.Context, req *labelRead) (*labelBytes, error) {
		if req.Offset < 0 || req.Size < 0 || req.Size > labelReadBytes {
			return nil, errLabelRead
		}
		reply := &labelBytes{rpc.Payload{Bytes: rpc.NewBuffer(req.Size), Recycle: true}}
		class := pace.Balance
		if req.Awaited {
			class = pace.Blocking
		}
		return reply, n.labels.Read(n.Budget.For(ctx, class), req.Day, req.File, reply.Bytes, req.Offset)
	})
	return max(2*eighth, 1)
}

// IndexedSeries returns how many series of heads the node has indexed since it started.
func (n *Node) IndexedSeries() int64 { return n.labeller.Followed() }

// flushed gives a flush its label file, unless the node has left those shards. It then flushes only to hand the rows over, or to drop them.
func (n *Node) flushed(ctx context.Context, f store.Flush) {
	self := n.View.Self()
	stays := func(rec *quorum.Record) bool { return rec.Member(self) != nil || rec.Joining(self) || rec.Awaits(self) }
	if !f.Extent.IsEmpty() && (len(n.View.Table()) == 0 || slices.ContainsFunc(n.View.Shards(f.Extent.Hull()), stays)) {
		n.labeller.Flushed(ctx, f)
	}
}

// readElsewhere reports whether the node only stands in for the keys, or follows them and has yet to heal.
// After the heal a follower gets ready for its seat.
func (n *Node) readElsewhere(keys extent.Range) bool {
	self, shards := n.View.Self(), n.View.Shards(keys)
	return len(shards) > 0 && !slices.ContainsFunc(shards, func(rec *quorum.Record) bool {
		switch seat := rec.Member(self); {
		case seat != nil:
			return seat.For == ""
		case rec.Move != nil && rec.Move.Joining == self:
			return rec.Move.For == ""
		}
		return rec.MayFollow(self) && !n.Endpoint.Healing(self)
	})
}

// labelPeers returns the other owners of the node's keys on a day. Each node begins with those after itself, which spreads their work.
func (n *Node) labelPeers(day extent.Day) (peers []labelindex.Peer) {
	shared, self := map[quorum.NodeID][]extent.Range{}, n.View.Self()
	add := func(keys extent.Range, owners []quorum.NodeID) {
		for _, owner := range owners {
			if owner != self && !n.View.Suspect(owner) {
				shared[owner] = append(shared[owner], keys)
			}
		}
	}
	if n.View.PastDays().Closed(day) {
		for _, shelf := range n.View.MyShelves() {
			add(shelf.Keys, shelf.Owners())
		}
	} else {
		for _, rec := range n.View.Mine() {
			add(rec.Keys, rec.Voters())
		}
	}
	ids := slices.Sorted(maps.Keys(shared))
	next, _ := slices.BinarySearch(ids, self)
	for _, id := range slices.Concat(ids[next:], ids[:next]) {
		peers = append(peers, &labelPeer{n.Endpoint, n.View.Addr(id), day, extent.RangesOf(shared[id]...)})
	}
	return peers
}

// labelPeer implements labelindex.Peer.
type labelPeer struct {
	endpoint *rpc.Endpoint
	addr     string
	day      extent.Day
	keys     extent.Ranges
}

func (p *labelPeer) Keys() extent.Ranges { return p.keys }

func (p *labelPeer) Offer(ctx context.Context, want extent.Extent) ([]labelindex.Offered, error) {
	offered, err := offerLabels.Call(ctx, p.endpoint, p.addr, &labelWant{p.day, want})
	if err != nil {
		return nil, err
	}
	return *offered, nil
}

func (p *labelPeer) Read(ctx context.Context, id labelfile.ID, into []byte, offset int64) error {
	for piece := range slices.Chunk(into, labelReadBytes) {
		class, _ := pace.ClassOf(ctx)
		reply, err := readLabels.Call(ctx, p.endpoint, p.addr, &labelRead{p.day, id, offset, len(piece), class == pace.Blocking})
		if err != nil {
			return err
		}
		n := copy(piece, reply.Bytes)
		if rpc.FreeBuffer(reply.Bytes); n < len(piece) {
			return errLabelRead
		}
		offset += int64(n)
	}
	return nil
}
