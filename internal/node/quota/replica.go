package quota

import (
	"errors"
	"maps"
	"slices"

	"github.com/fxamacker/cbor/v2"
	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// change is one of a limit. The empty value unsets it.
type change struct {
	version uint64
	value   Value
}

func (c change) supersedes(old change) bool {
	return c.version > old.version || c.version == old.version && c.value > old.value
}

// changes has the latest of each limit, by tenant.
type changes map[string]map[Limit]change

func (cs changes) add(tenant string, limit Limit, c change) {
	if cs[tenant] == nil {
		cs[tenant] = map[Limit]change{}
	}
	if c.supersedes(cs[tenant][limit]) {
		cs[tenant][limit] = c
	}
}

// replica is all that a node knows of the settings' rows. It never changes. Any two can be merged, in either order.
type replica struct {
	changes changes
	// digest is a sum over changes.
	digest uint64
	// It has the changes of every write in covered, and may have those of the writes in seen.
	covered, seen extent.Extent
	// known says that some node has read it from the rows, and own that this node has, on this disk.
	known, own bool
}

func hashOf(tenant string, limit Limit, c change) uint64 {
	if c == (change{}) {
		return 0
	}
	return xxh3.HashStringSeed(string(c.value), xxh3.HashStringSeed(tenant+" "+string(limit), c.version))
}

// with returns the union of two replicas. It shares with r the tenants that stay the same.
func (r *replica) with(other *replica) *replica {
	all := &replica{r.changes, r.digest, r.covered.Union(other.covered), r.seen.Union(other.seen), r.known || other.known, r.own || other.own}
	shared := true
	for tenant, limits := range other.changes {
		var merged map[Limit]change
		for limit, c := range limits {
			old := r.changes[tenant][limit]
			if !c.supersedes(old) {
				continue
			}
			if merged == nil {
				merged = map[Limit]change{}
				maps.Copy(merged, r.changes[tenant])
			}
			merged[limit] = c
			all.digest += hashOf(tenant, limit, c) - hashOf(tenant, limit, old)
		}
		if merged == nil {
			continue
		}
		if shared {
			all.changes, shared = changes{}, false
			maps.Copy(all.changes, r.changes)
		}
		all.changes[tenant] = merged
	}
	return all
}

func (r *replica) settings() *Settings {
	settings := &Settings{Values: map[string]map[Limit]Value{}}
	for tenant, limits := range r.changes {
		for limit, c := range limits {
			if settings.version = max(settings.version, c.version); c.value == "" {
				continue
			}
			if settings.Values[tenant] == nil {
				settings.Values[tenant] = map[Limit]Value{}
			}
			settings.Values[tenant][limit] = c.value
		}
	}
	return settings
}

// encodedReplica is one in a file or a message. docs/formats/limits.md describes it.
type encodedReplica struct {
	// Texts has each name and value once, since many tenants may have one long list.
	Texts   []string        `cbor:"1,keyasint,omitempty"`
	Changes []encodedChange `cbor:"2,keyasint,omitempty"`
	Covered extent.Extent   `cbor:"3,keyasint"`
	Seen    extent.Extent   `cbor:"4,keyasint"`
	Known   bool            `cbor:"5,keyasint,omitempty"`
	Own     bool            `cbor:"6,keyasint,omitempty"`
}

type encodedChange struct {
	_                    struct{} `cbor:",toarray"`
	Tenant, Limit, Value uint32
	Version              uint64
}

func (r *replica) encode() ([]byte, error) {
	e, places := encodedReplica{Covered: r.covered, Seen: r.seen, Known: r.known, Own: r.own}, map[string]uint32{}
	place := func(text string) uint32 {
		at, ok := places[text]
		if !ok {
			at = uint32(len(e.Texts))
			places[text], e.Texts = at, append(e.Texts, text)
		}
		return at
	}
	for _, tenant := range slices.Sorted(maps.Keys(r.changes)) {
		for _, limit := range slices.Sorted(maps.Keys(r.changes[tenant])) {
			c := r.changes[tenant][limit]
			e.Changes = append(e.Changes, encodedChange{Tenant: place(tenant), Limit: place(string(limit)), Value: place(string(c.value)), Version: c.version})
		}
	}
	return cbor.Marshal(e)
}

var decoding, _ = cbor.DecOptions{MaxArrayElements: 1 << 26, UTF8: cbor.UTF8DecodeInvalid}.DecMode()

func decodeReplica(encoded []byte) (*replica, error) {
	var e encodedReplica
	if err := decoding.Unmarshal(encoded, &e); err != nil {
		return nil, err
	}
	r := &replica{changes: changes{}, covered: e.Covered, seen: e.Seen, known: e.Known, own: e.Own}
	for _, c := range e.Changes {
		if int(max(c.Tenant, c.Limit, c.Value)) >= len(e.Texts) {
			return nil, errors.New("a change of a limit names a text that is missing")
		}
		r.changes.add(e.Texts[c.Tenant], Limit(e.Texts[c.Limit]), change{c.Version, Value(e.Texts[c.Value])})
	}
	return new(replica).with(r), nil
}
