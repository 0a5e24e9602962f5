package scan

import (
	"github.com/fxamacker/cbor/v2"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// matchers is a conjunction that can cross the network.
type matchers []*labels.Matcher

// Match reports whether a series' encoded labels satisfy every matcher.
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

// UnmarshalCBOR implements cbor.Unmarshaler.
func (ms *matchers) UnmarshalCBOR(b []byte) (err error) {
	var wire []wireMatcher
	if err := cbor.Unmarshal(b, &wire); err != nil {
		return err
	}
	*ms = make(matchers, len(wire))
	for i, m := range wire {
		if labels.MatchType(m.Type) > labels.MatchNotRegexp {
			return ErrMalformed
		}
		if (*ms)[i], err = labels.NewMatcher(labels.MatchType(m.Type), string(m.Name), string(m.Value)); err != nil {
			return err
		}
	}
	return nil
}
