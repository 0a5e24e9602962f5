package control

import (
	"maps"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/calendar"
	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
)

// head is the cluster-wide entry. Every transaction rewrites it and is guarded by its last value.
type head struct {
	// Writer is drawn by each controller that takes over.
	Writer uint64 `cbor:"1,keyasint"`
	// Serial rises by one at a takeover and by two at any other transaction. So a copy
	// of the KV that ends in a transaction that never committed, whose only rival is a
	// takeover, cannot outrank a copy that has something a caller was told.
	Serial uint64 `cbor:"2,keyasint"`
	// Epoch is at least that of every record and node.
	Epoch      quorum.Epoch `cbor:"3,keyasint"`
	Generation uint64       `cbor:"4,keyasint"`
	// Founded is the epoch at which the cluster formed or was last rebuilt.
	Founded    quorum.Epoch `cbor:"5,keyasint"`
	Rebuilding bool         `cbor:"6,keyasint,omitempty"`
	// Calendar has keys 7, 8 and 20 to 28.
	calendar.Calendar
	// BulkBytesPerSecond is the operator's throttle, or 0 for the default.
	BulkBytesPerSecond int64 `cbor:"9,keyasint,omitempty"`
	// Version is the cluster version, or 0 until the cluster has formed, and in records from before version 7.
	Version compat.Version `cbor:"50,keyasint,omitempty"`
	// Cluster is 0 until the cluster has formed.
	Cluster quorum.ClusterID `cbor:"10,keyasint,omitempty"`
	// Open is the first day that is not closed, and Shelved the highest version of any shelf.
	Open    extent.Day   `cbor:"11,keyasint,omitempty"`
	Shelved quorum.Epoch `cbor:"12,keyasint,omitempty"`
	// TenantsVersion and TenantsBase are those of the table of tenants' policies.
	TenantsVersion quorum.Epoch `cbor:"30,keyasint,omitempty"`
	TenantsBase    quorum.Epoch `cbor:"31,keyasint,omitempty"`
	// TenantsAncestry is its Ancestry.
	TenantsAncestry tenant.Ancestry `cbor:"34,keyasint,omitzero"`
	// Waited counts the time for which most machines have confirmed the time, while any tenant had a policy.
	Waited time.Duration `cbor:"32,keyasint,omitempty"`
	// Tenure is the current one, and Inherited the epoch at which it began or was last rebuilt.
	Tenure    wire.Tenure  `cbor:"13,keyasint,omitzero"`
	Inherited quorum.Epoch `cbor:"14,keyasint,omitempty"`
	// Successor is the tenure that has replaced it, if a node has told of one.
	Successor *wire.Tenure `cbor:"15,keyasint,omitempty"`
	// Resumed counts the tenures that began without a founding of the KV, once a Successor had gone.
	Resumed uint64 `cbor:"60,keyasint,omitempty"`
	// MovedBy is the ID of the last tenure that took other addresses. Unfollowed says that no node has followed control since.
	MovedBy    uint64 `cbor:"61,keyasint,omitempty"`
	Unfollowed bool   `cbor:"62,keyasint,omitempty"`
	// Ordered is the version of the Orders. DrainOnReturn has the draining nodes for which a rebuild had no entry.
	Ordered       quorum.Epoch    `cbor:"16,keyasint,omitempty"`
	DrainOnReturn []quorum.NodeID `cbor:"17,keyasint,omitempty"`
	// OrderLog is the Log of the Orders, and Throttled their version when the throttle was last set.
	OrderLog  wire.OrderLog `cbor:"18,keyasint,omitempty"`
	Throttled quorum.Epoch  `cbor:"19,keyasint,omitempty"`
	// UndoneAfter is only read. Before cluster version 7 it was the version of the policies before an early undo.
	UndoneAfter *quorum.Epoch `cbor:"33,keyasint,omitempty"`
	// Lifted is the epoch at which marks of a restore were last lifted or abandoned.
	Lifted quorum.Epoch `cbor:"63,keyasint,omitempty"`
	// Ended has the gaps of the cluster's backups for which its own records answer. A rollback takes these back along with those.
	Ended quorum.Endings `cbor:"70,keyasint,omitempty"`
	// Digest covers every other entry. See checksums.
	Digest uint64 `cbor:"40,keyasint,omitempty"`
}

// nodeEntry is what control keeps of a node and its latest start.
type nodeEntry struct {
	Node  quorum.Node `cbor:"1,keyasint"`
	Start uint64      `cbor:"2,keyasint"`
	// Nonces are those of the last few starts, the latest first. There are none if
	// the entry comes from a rebuild, and the node has not started since.
	Nonces []uint64 `cbor:"3,keyasint"`
	Clock  int64    `cbor:"4,keyasint"`
	// Disk is 0 after a rebuild to which the node did not testify.
	Disk    uint64 `cbor:"5,keyasint"`
	Commits uint64 `cbor:"6,keyasint"`
	// Proofs and UseSeal are the answer that the start was given.
	Proofs  []quorum.Proof `cbor:"7,keyasint,omitempty"`
	UseSeal bool           `cbor:"8,keyasint,omitempty"`
	// Stop is set if the start stopped cleanly.
	Stop     *cleanStop `cbor:"9,keyasint,omitempty"`
	Draining bool       `cbor:"10,keyasint,omitempty"`
	// Successor, after a rebuild, is the nonce of the start that registered with the empty control, if one did.
	Successor uint64 `cbor:"11,keyasint,omitempty"`
	// Fence, after a rebuild, is the highest that a start of the node had put on its seats.
	Fence uint64 `cbor:"12,keyasint,omitempty"`
	// Home is that of the latest start, or 0 if it is not known.
	Home uint64 `cbor:"13,keyasint,omitempty"`
	// Build is that of the latest start, or zero if it is not known.
	Build compat.Build `cbor:"50,keyasint,omitzero"`
	// Drained is the version of the Orders when Draining was last set or cleared.
	Drained quorum.Epoch `cbor:"14,keyasint,omitempty"`
	// Ahead is the epoch that the node's disk had seen when it alone was found to be ahead of control.
	Ahead quorum.Epoch `cbor:"20,keyasint,omitempty"`
	// Unlisted, after a rebuild, says that the node may have rows on shelves that do not name it.
	Unlisted bool `cbor:"30,keyasint,omitempty"`
	// Wiped says that the node has come back with an empty disk, and that what it held has yet to be dealt out.
	Wiped bool `cbor:"31,keyasint,omitempty"`
	// Lapsed and Unchecked are the answer that the start was given. After a rebuild, Lapsed is that for the next.
	Lapsed    bool `cbor:"32,keyasint,omitempty"`
	Unchecked bool `cbor:"40,keyasint,omitempty"`
	// Key 33 is taken.
	// HeardBy is the ID of the last tenure that admitted the start, or heard it run. Its seal is proof only for that one.
	HeardBy uint64 `cbor:"41,keyasint,omitempty"`
	// Unsealed is the epoch of the node's last start with no seal, other than its first.
	Unsealed quorum.Epoch `cbor:"42,keyasint,omitempty"`
	// Open has those of such starts for which a witness is still to be heard.
	Open []wire.OpenStart `cbor:"43,keyasint,omitempty"`
	// Postponed has the keys of the records that the start has yet to change. It needs cluster version 9.
	Postponed extent.Ranges `cbor:"44,keyasint,omitempty"`
	// GivenUp says that shelves were taken from it because it was away, and that control has yet to decide which it gets back.
	GivenUp bool `cbor:"70,keyasint,omitempty"`
	// Away is how long it had been waited for when that was last stored.
	Away storedWait `cbor:"71,keyasint,omitzero"`
	// Unseated has the keys of the seats that its stand-ins have kept. It is awaited in those again if it returns with its disk.
	Unseated extent.Ranges `cbor:"72,keyasint,omitempty"`
	// New says that the node's first start was the first of its id in the cluster. Its registration may be repeated.
	New bool `cbor:"80,keyasint,omitempty"`
}

// cleanStop is evidence against a disk that comes back with another digest. Key 2 is retired.
type cleanStop struct {
	Digest extent.Digest `cbor:"1,keyasint"`
}

func (n *nodeEntry) rebuilt() bool { return len(n.Nonces) == 0 }

// state is the KV's content after one transaction. It never changes; a draft makes the next.
type state struct {
	head
	// guard is head as it is stored.
	guard []byte
	// nodes has every node that a record names, and ids lists them in order.
	nodes map[quorum.NodeID]*nodeEntry
	ids   []quorum.NodeID
	// table is empty until the cluster forms, and complete afterwards.
	table quorum.Table
	// shelves tile the keys, from soon after that.
	shelves quorum.Shelves
	tenants tenant.Policies
	// audit is never changed in place.
	audit []wire.HeldEntry
	// involving lists the records that involve each node, in key order.
	involving map[quorum.NodeID][]*quorum.Record
}

func (s *state) index(table quorum.Table) {
	s.table, s.involving = table, map[quorum.NodeID][]*quorum.Record{}
	for _, r := range table {
		for _, id := range r.Involved() {
			s.involving[id] = append(s.involving[id], r)
		}
	}
}

// current returns the record that ref names, or nil if it has been replaced.
func (s *state) current(ref quorum.Ref) *quorum.Record {
	if r := s.table.At(ref.Keys.First); r != nil && r.Ref() == ref {
		return r
	}
	return nil
}

// roster returns every node, in the order of their ids.
func (s *state) roster() []quorum.Node {
	nodes := make([]quorum.Node, len(s.ids))
	for i, id := range s.ids {
		nodes[i] = s.nodes[id].Node
	}
	return nodes
}

// nodesSince returns the nodes that changed after an epoch.
func (s *state) nodesSince(epoch quorum.Epoch) []quorum.Node {
	var nodes []quorum.Node
	if epoch < s.Epoch {
		for _, id := range s.ids {
			if n := s.nodes[id].Node; n.Epoch > epoch {
				nodes = append(nodes, n)
			}
		}
	}
	return nodes
}

// draft is the next state while it is being decided. A method that fails changes nothing.
type draft struct {
	state
	// term knows which records may change. Its lock is held while the draft is decided.
	term *term
	// latest is a time, in Unix milliseconds, that is not before the true one. It may be undated.
	latest int64
	// writes maps each key that has changed to its new value, or to nil.
	writes map[string]any
	// told has the nodes that a changed record involves, or did.
	told map[quorum.NodeID]bool
}

func (s *state) draft(latest int64) *draft {
	d := &draft{state: *s, latest: latest, writes: map[string]any{}, told: map[quorum.NodeID]bool{}}
	d.nodes, d.ids = maps.Clone(s.nodes), slices.Clone(s.ids)
	d.table, d.involving = slices.Clone(s.table), maps.Clone(s.involving)
	return d
}

func (d *draft) nextEpoch() quorum.Epoch {
	d.Epoch++
	return d.Epoch
}

// editNode returns a node's entry for changing, after creating it if needed.
func (d *draft) editNode(id quorum.NodeID) *nodeEntry {
	entry := &nodeEntry{Node: quorum.Node{ID: id}}
	if i, found := slices.BinarySearch(d.ids, id); found {
		*entry = *d.nodes[id]
	} else {
		d.ids = slices.Insert(d.ids, i, id)
	}
	d.nodes[id], d.writes[nodeKey(id)] = entry, entry
	return entry
}

// edit replaces a current record with a copy at a new epoch, after change has been applied to that.
func (d *draft) edit(old *quorum.Record, change func(*quorum.Record)) {
	r := old.Clone()
	r.Epoch = d.nextEpoch()
	change(r)
	d.replace(old, r)
}

// replace puts records that tile old's keys, and involve the same nodes as each other, in its place.
func (d *draft) replace(old *quorum.Record, with ...*quorum.Record) {
	position := func(records []*quorum.Record) int {
		i, _ := slices.BinarySearchFunc(records, old.Keys.First, func(r *quorum.Record, k extent.Key) int { return r.Keys.First.Compare(k) })
		return i
	}
	at := position(d.table)
	d.table = slices.Replace(d.table, at, at+1, with...)
	for _, id := range old.Involved() {
		list := d.involving[id]
		at := position(list)
		d.involving[id], d.told[id] = slices.Concat(list[:at], list[at+1:]), true
	}
	for _, id := range with[0].Involved() {
		list := d.involving[id]
		at := position(list)
		d.involving[id], d.told[id] = slices.Concat(list[:at], with, list[at:]), true
	}
	for _, r := range with {
		r.Era, d.writes[shardKey(r)] = d.Tenure.Era, r
	}
}

// found replaces every record, with ones that the draft then owns, at a new epoch.
func (d *draft) found(records []*quorum.Record) {
	for _, r := range d.table {
		d.writes[shardKey(r)] = nil
	}
	d.Founded = d.nextEpoch()
	for _, r := range records {
		r.Epoch, r.Era, d.writes[shardKey(r)] = d.Founded, d.Tenure.Era, r
	}
	d.index(records)
	for _, id := range d.ids {
		d.told[id] = true
	}
}
