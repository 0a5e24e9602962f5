package scan

import (
	"github.com/fxamacker/cbor/v2"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/core/pattern"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// matchers is a conjunction that can cross the network.
type matchers []*labels.Matcher

// MatchGuarded reports whether a series' encoded labels satisfy a selector.
func MatchGuarded(selector pattern.Selector, encoded string, pay pattern.Pay) (bool, error) {
	return selector.Matches(func(name string) string { return rows.LabelValue(encoded, name) }, pay)
}

// Match is MatchGuarded for matchers that are known to be quick.
func Match(ms []*labels.Matcher, encoded string) bool {
	for _, m := range ms {
		if !m.Matches(rows.LabelValue(encoded, m.Name)) {
			return false
		}
	}
	return true
}

type wireMatcher struct {
	_           struct{} `cbor:",toarray"`
	Type        uint8
	Name, Value []byte // a query may hold bytes that are not UTF-8
}

// MarshalCBOR implements cbor.Marshaler.
func (ms matchers) MarshalCBOR() ([]byte, error) {
	wire := make([]wireMatcher, len(ms))
	for i, m := range ms {
		wire[i] = wireMatcher{Type: uint8(m.Type), Name: []byte(m.Name), Value: []byte(m.Value)}
	}
	return cbor.Marshal(wire)
}

// UnmarshalCBOR implements cbor.Unmarshaler. The matchers are of no use until Scanner.Compile.
func (ms *matchers) UnmarshalCBOR(b []byte) error {
	var wire []wireMatcher
	if err := cbor.Unmarshal(b, &wire); err != nil {
		return err
	}
	*ms = make(matchers, len(wire))
	for i, m := range wire {
		if labels.MatchType(m.Type) > labels.MatchNotRegexp {
			return ErrMalformed
		}
		(*ms)[i] = &labels.Matcher{Type: labels.MatchType(m.Type), Name: string(m.Name), Value: string(m.Value)}
	}
	return nil
}
