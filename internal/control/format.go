package control

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"
	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
)

// The keys and values of the KV, as docs/formats/control.md gives them.
const (
	headKey      = "head"
	nodePrefix   = "node/"
	shardPrefix  = "shard/"
	shelfPrefix  = "shelf/"
	tenantPrefix = "tenant/"
	auditPrefix  = "audit/"

	valueMagic = "STMC"
	// Version 1 lacks the shelves and the committed time, and version 2 the digest. Their other fields mean the same.
	// Versions 4, 5 and 6 are those of cluster versions 7, 8 and 9. Each only keeps earlier releases out.
	digestVersion, formatV8, formatVersion = 3, 5, 6

	headerBytes   = len(valueMagic) + 1
	checksumBytes = 8
)

// ErrLaterVersion says that a value is intact, and was written by a later release.
var ErrLaterVersion = errors.New("a later release wrote it")

func nodeKey(id quorum.NodeID) string  { return nodePrefix + string(id) }
func shardKey(r *quorum.Record) string { return shardPrefix + r.Keys.First.String() }
func shelfKey(s *quorum.Shelf) string  { return shelfPrefix + s.Keys.First.String() }

func encodeEntry(format byte, key string, v any) Entry {
	body, err := cbor.Marshal(v)
	if err != nil {
		panic(fmt.Sprintf("control: %T does not encode: %v", v, err))
	}
	value := append(append([]byte(valueMagic), format), body...)
	return Entry{key, binary.LittleEndian.AppendUint64(value, xxh3.HashSeed(value, xxh3.HashString(key)))}
}

func versionOf(e Entry) byte { return e.Value[len(valueMagic)] }

// decodeEntry returns a *head, a *nodeEntry, a *quorum.Record, a *quorum.Shelf, a *tenant.Policy or a *wire.HeldEntry.
func decodeEntry(e Entry) (any, error) {
	end := len(e.Value) - checksumBytes
	switch {
	case end < headerBytes || string(e.Value[:len(valueMagic)]) != valueMagic:
		return nil, errors.New("bad magic")
	case binary.LittleEndian.Uint64(e.Value[end:]) != xxh3.HashSeed(e.Value[:end], xxh3.HashString(e.Key)):
		return nil, errors.New("bad checksum")
	case versionOf(e) > formatVersion:
		return nil, fmt.Errorf("%w, in version %d; this one reads up to %d", ErrLaterVersion, versionOf(e), formatVersion)
	}
	var v any
	switch {
	case e.Key == headKey:
		v = new(head)
	case strings.HasPrefix(e.Key, nodePrefix):
		v = new(nodeEntry)
	case strings.HasPrefix(e.Key, shardPrefix):
		v = new(quorum.Record)
	case strings.HasPrefix(e.Key, shelfPrefix):
		v = new(quorum.Shelf)
	case strings.HasPrefix(e.Key, tenantPrefix):
		v = new(tenant.Policy)
	case strings.HasPrefix(e.Key, auditPrefix):
		v = new(wire.HeldEntry)
	default:
		return nil, errors.New("unknown key")
	}
	return v, wire.Decoding.Unmarshal(e.Value[headerBytes:end], v)
}

// finish returns the entries to commit and the state that they make. It brings sums up to date with them.
func (d *draft) finish(sums *checksums) ([]Entry, *state) {
	format := byte(formatVersion)
	if d.version() < compat.V9 {
		format = formatV8
	}
	var entries []Entry
	for _, key := range slices.Sorted(maps.Keys(d.writes)) {
		if v := d.writes[key]; v != nil {
			entries = append(entries, encodeEntry(format, key, v))
		} else {
			entries = append(entries, Entry{Key: key})
		}
	}
	sums.apply(entries)
	d.Digest = sums.digest
	first := encodeEntry(format, headKey, d.head)
	d.guard = first.Value
	return slices.Insert(entries, 0, first), new(d.state)
}

// decodeState rebuilds the state from all of a KV's entries, which are sorted by key.
func decodeState(entries []Entry) (*state, error) {
	s := &state{nodes: map[quorum.NodeID]*nodeEntry{}}
	var table quorum.Table
	for _, e := range entries {
		v, err := decodeEntry(e)
		if err != nil {
			return nil, fmt.Errorf("control entry %q: %w", e.Key, err)
		}
		switch v := v.(type) {
		case *head:
			s.head, s.guard = *v, e.Value
			if s.Time == 0 { // an earlier release stored only the purge line
				s.Horizon, s.Purgeable = s.PurgeLine, s.PurgeLine
			}
		case *nodeEntry:
			s.nodes[v.Node.ID], s.ids = v, append(s.ids, v.Node.ID)
		case *quorum.Record:
			table = append(table, v)
		case *quorum.Shelf:
			s.shelves = append(s.shelves, v)
		case *tenant.Policy:
			s.tenants.List = append(s.tenants.List, v)
		case *wire.HeldEntry:
			s.audit = append(s.audit, *v)
		}
	}
	s.tenants.Version, s.tenants.Base, s.tenants.Ancestry = s.TenantsVersion, s.TenantsBase, s.TenantsAncestry
	if len(table) > 0 && !table.Complete() {
		return nil, errors.New("control's records do not tile the keys")
	}
	if len(s.shelves) > 0 && !s.shelves.Keys().Covers(extent.All) {
		return nil, errors.New("control's shelves do not tile the keys")
	}
	hasDigest := slices.ContainsFunc(entries, func(e Entry) bool { return versionOf(e) >= digestVersion })
	if hasDigest && checksumsOf(entries).digest != s.Digest {
		return nil, errors.New("control's entries are not those that its head was written with")
	}
	s.index(table)
	return s, nil
}

// Serial checks a copy of a KV and returns how advanced it is. Among copies of
// one KV, that with the highest has every transaction that any of them has acknowledged.
func Serial(entries []Entry) (uint64, error) {
	s, err := decodeState(entries)
	if err != nil {
		return 0, err
	}
	return s.Serial, nil
}

// StoredCommits returns the count of a node's commits in a copy of a KV, or 0 if it has none.
func StoredCommits(entries []Entry, id quorum.NodeID) (uint64, error) {
	s, err := decodeState(entries)
	if err != nil || s.nodes[id] == nil {
		return 0, err
	}
	return s.nodes[id].Commits, nil
}

// Dump prints a KV's entries, one to a line. It goes on past those that are damaged.
func Dump(w io.Writer, entries []Entry) error {
	var damage error
	for _, e := range entries {
		v, err := decodeEntry(e)
		var text []byte
		if err == nil {
			text, err = json.Marshal(v)
		}
		if err != nil {
			damage = errors.Join(damage, fmt.Errorf("%s: %w", e.Key, err))
		} else if _, err := fmt.Fprintf(w, "%s %s\n", e.Key, text); err != nil {
			return err
		}
	}
	if damage == nil {
		_, damage = decodeState(entries)
	}
	return damage
}

// checksums follows the checksum of each entry but the head. Their XOR is the digest that the head stores, which
// shows an entry that has vanished, or gone back to an earlier value whose own checksum is good.
type checksums struct {
	of     map[string]uint64
	digest uint64
}

// checksumsOf takes entries that decodeEntry has accepted.
func checksumsOf(entries []Entry) *checksums {
	c := &checksums{of: map[string]uint64{}}
	c.apply(entries)
	return c
}

func (c *checksums) apply(entries []Entry) {
	for _, e := range entries {
		c.digest ^= c.of[e.Key]
		delete(c.of, e.Key)
		if e.Key != headKey && e.Value != nil {
			c.of[e.Key] = binary.LittleEndian.Uint64(e.Value[len(e.Value)-checksumBytes:])
			c.digest ^= c.of[e.Key]
		}
	}
}

// StoredStart returns a node's start count in a copy of a KV, or 0 if it has none.
func StoredStart(entries []Entry, id quorum.NodeID) (uint64, error) {
	s, err := decodeState(entries)
	if err != nil || s.nodes[id] == nil {
		return 0, err
	}
	return s.nodes[id].Start, nil
}
