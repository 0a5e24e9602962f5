// Package alertnote encodes the alerts of a rule, for the other members of its group's shard and for the disk.
// docs/formats/alerts.md gives the bytes.
package alertnote

import (
	"errors"
	"math"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/klauspost/compress/s2"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/rules"
)

// maxAlertsBytes bounds the alerts of one note, before they are compressed.
const maxAlertsBytes = 128 << 20

var errTooLarge = errors.New("the alerts are too large for a note")

// Texts carry users' bytes.
var decoding, _ = cbor.DecOptions{MaxArrayElements: math.MaxInt32, UTF8: cbor.UTF8DecodeInvalid}.DecMode()

// Note has the alerts that one evaluation has left a rule with. Times are Unix milliseconds.
type Note struct {
	Tenant string `cbor:"1,keyasint"`
	// Rule is a hash of the rule's group, name and labels. Version is the group's.
	Rule    uint64 `cbor:"2,keyasint"`
	Version uint64 `cbor:"3,keyasint"`
	// Slot is the time of the evaluation. After Until, the note is of no use.
	Slot  int64 `cbor:"4,keyasint"`
	Until int64 `cbor:"5,keyasint"`
	// Alerts is the result of Pack.
	Alerts []byte `cbor:"6,keyasint,omitempty"`
}

type alert struct {
	Labels          pairs   `cbor:"1,keyasint"`
	Annotations     pairs   `cbor:"2,keyasint,omitempty"`
	Value           float64 `cbor:"3,keyasint"`
	ActiveAt        instant `cbor:"4,keyasint"`
	FiredAt         instant `cbor:"5,keyasint,omitempty"`
	KeepFiringSince instant `cbor:"6,keyasint,omitempty"`
	ResolvedAt      instant `cbor:"7,keyasint,omitempty"`
}

// Pack encodes alerts, less the record of their sending. No alerts give no bytes.
func Pack(alerts []*rules.Alert) ([]byte, error) {
	if len(alerts) == 0 {
		return nil, nil
	}
	list := make([]alert, len(alerts))
	for i, a := range alerts {
		list[i] = alert{
			pairsOf(a.Labels), pairsOf(a.Annotations), a.Value,
			instantOf(a.ActiveAt), instantOf(a.FiredAt), instantOf(a.KeepFiringSince), instantOf(a.ResolvedAt),
		}
	}
	plain, err := cbor.Marshal(list)
	if len(plain) > maxAlertsBytes {
		return nil, errTooLarge
	}
	return append([]byte(nil), s2.Encode(nil, plain)...), err // the copy has no spare room
}

// Unpack is the reverse of Pack.
func Unpack(packed []byte) ([]*rules.Alert, error) {
	if len(packed) == 0 {
		return nil, nil
	}
	if size, _ := s2.DecodedLen(packed); size > maxAlertsBytes { // Decode gives the same error
		return nil, errTooLarge
	}
	plain, err := s2.Decode(nil, packed)
	if err != nil {
		return nil, err
	}
	var list []alert
	if err := decoding.Unmarshal(plain, &list); err != nil {
		return nil, err
	}
	alerts := make([]*rules.Alert, len(list))
	for i, a := range list {
		alerts[i] = &rules.Alert{
			State: a.state(), Labels: a.Labels.set(), Annotations: a.Annotations.set(), Value: a.Value,
			ActiveAt: a.ActiveAt.time(), FiredAt: a.FiredAt.time(), KeepFiringSince: a.KeepFiringSince.time(), ResolvedAt: a.ResolvedAt.time(),
		}
	}
	return alerts, nil
}

func (a alert) state() rules.AlertState {
	switch {
	case a.ResolvedAt != 0:
		return rules.StateInactive
	case a.FiredAt != 0:
		return rules.StateFiring
	}
	return rules.StatePending
}

// pairs are names and values, in order.
type pairs [][2]string

func pairsOf(set labels.Labels) (p pairs) {
	set.Range(func(l labels.Label) { p = append(p, [2]string{l.Name, l.Value}) })
	return p
}

func (p pairs) set() labels.Labels {
	built := labels.NewScratchBuilder(len(p))
	for _, pair := range p {
		built.Add(pair[0], pair[1])
	}
	return built.Labels()
}

// instant is Unix milliseconds, or 0 for never.
type instant int64

func instantOf(t time.Time) instant {
	if t.IsZero() {
		return 0
	}
	return instant(t.UnixMilli())
}

func (i instant) time() time.Time {
	if i == 0 {
		return time.Time{}
	}
	return time.UnixMilli(int64(i)).UTC()
}
