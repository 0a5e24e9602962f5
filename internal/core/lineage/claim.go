package lineage

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// PartID names a part. It is random, and unique in the cluster.
type PartID uint64

// ParsePartID reads what String writes.
func ParsePartID(s string) (PartID, error) {
	id, err := strconv.ParseUint(s, 16, 64)
	if err != nil || len(s) != 16 {
		return 0, fmt.Errorf("part id %q is not 16 hex digits", s)
	}
	return PartID(id), nil
}

// String returns 16 hex digits.
func (id PartID) String() string {
	return hex.EncodeToString(binary.BigEndian.AppendUint64(make([]byte, 0, 8), uint64(id)))
}

// MarshalText implements encoding.TextMarshaler.
func (id PartID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *PartID) UnmarshalText(text []byte) (err error) {
	*id, err = ParsePartID(string(text))
	return err
}

// Kind says why a claim was made. It never affects an extent.
type Kind uint8

// The kinds of claim. Their numbers are stored.
const (
	Flush   Kind = iota + 1 // writes in the log became parts
	Merge                   // parts became fewer
	Split                   // parts were cut by key
	Fetch                   // blocks of a peer's part were copied
	Damage                  // a part lost the keys of its bad blocks
	Adopt                   // a part was found in the bucket, and its footer believed
	Release                 // a part lost the keys of a shard that moved away
	Fold                    // an old chain was replaced by its roots
)

var kindNames = [...]string{"", "flush", "merge", "split", "fetch", "damage", "adopt", "release", "fold"}

// String returns the kind's name in lower case.
func (k Kind) String() string {
	if k < Flush || k > Fold {
		return fmt.Sprintf("kind(%d)", uint8(k))
	}
	return kindNames[k]
}

// MarshalText implements encoding.TextMarshaler.
func (k Kind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *Kind) UnmarshalText(text []byte) error {
	i := slices.Index(kindNames[:], string(text))
	if i < 0 {
		return fmt.Errorf("%q is not a kind of claim", text)
	}
	*k = Kind(i)
	return nil
}

// Output is a part that a claim made, and the keys that it was given.
type Output struct {
	Part PartID        `json:"part" cbor:"1,keyasint"`
	Keys extent.Ranges `json:"keys" cbor:"2,keyasint"`
}

// Claim says that some writes and parts became a group of parts:
//
//	extent(output) = (Roots ∪ extents of Inputs) clipped to output.Keys
//
// A part is the output of one claim, so its extent never changes: a part that
// loses a block goes on under a new id. A recorded claim is immutable.
type Claim struct {
	Kind    Kind          `json:"kind" cbor:"1,keyasint"`
	Roots   extent.Extent `json:"roots" cbor:"2,keyasint,omitempty"`
	Inputs  []PartID      `json:"inputs,omitempty" cbor:"3,keyasint,omitempty"`
	Outputs []Output      `json:"outputs" cbor:"4,keyasint"`
	Node    string        `json:"node" cbor:"5,keyasint,omitempty"` // where it was made
	At      int64         `json:"at" cbor:"6,keyasint,omitempty"`   // Unix milliseconds, for people only
}

// String returns the claim on one line.
func (c Claim) String() string {
	words := []string{c.Kind.String()}
	if !c.Roots.IsEmpty() {
		words = append(words, c.Roots.String())
	}
	for _, id := range c.Inputs {
		words = append(words, id.String())
	}
	words = append(words, "->")
	for _, out := range c.Outputs {
		words = append(words, out.Part.String()+out.Keys.String())
	}
	return strings.Join(words, " ")
}

// sameLinks reports whether c and o derive the same parts in the same way.
func (c Claim) sameLinks(o Claim) bool {
	return c.Roots.Equal(o.Roots) && slices.Equal(c.Inputs, o.Inputs) &&
		slices.EqualFunc(c.Outputs, o.Outputs, func(a, b Output) bool {
			return a.Part == b.Part && slices.Equal(a.Keys, b.Keys)
		})
}

// validate checks what can be checked without a catalog.
func (c Claim) validate() error {
	if c.Kind < Flush || c.Kind > Fold {
		return fmt.Errorf("%w: unknown %v", ErrInvalid, c.Kind)
	}
	if len(c.Outputs) == 0 {
		return fmt.Errorf("%w: %v has no output", ErrInvalid, c.Kind)
	}
	made := make(map[PartID]bool, len(c.Outputs))
	for _, out := range c.Outputs {
		if made[out.Part] {
			return fmt.Errorf("%w: %v makes part %v twice", ErrInvalid, c.Kind, out.Part)
		}
		if !slices.Equal(out.Keys, extent.RangesOf(out.Keys...)) {
			return fmt.Errorf("%w: keys of part %v are out of order or touch", ErrInvalid, out.Part)
		}
		made[out.Part] = true
	}
	for _, id := range c.Inputs {
		if made[id] {
			return fmt.Errorf("%w: part %v is made from itself", ErrInvalid, id)
		}
	}
	return nil
}
