package extent

import (
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"strconv"
	"time"
)

// JSON is for people and for the admin API. 64-bit values are hex strings,
// because JavaScript would round them as numbers.

// MarshalText implements encoding.TextMarshaler.
func (k Key) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *Key) UnmarshalText(text []byte) error {
	b, err := hex.AppendDecode(nil, text)
	if err != nil {
		return fmt.Errorf("%w: key: %w", ErrMalformed, err)
	}
	return k.UnmarshalBinary(b)
}

// MarshalText implements encoding.TextMarshaler.
func (s StreamID) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *StreamID) UnmarshalText(text []byte) error {
	v, err := strconv.ParseUint(string(text), 16, 64)
	if err != nil {
		return fmt.Errorf("%w: stream: %w", ErrMalformed, err)
	}
	*s = StreamID(v)
	return nil
}

// MarshalJSON writes the date, or the day's number if its year does not have four digits.
func (d Day) MarshalJSON() ([]byte, error) {
	if date := d.String(); len(date) == len(time.DateOnly) {
		return json.Marshal(date)
	}
	return json.Marshal(int32(d))
}

// UnmarshalJSON reads a date or a day's number.
func (d *Day) UnmarshalJSON(b []byte) error {
	var date string
	if json.Unmarshal(b, &date) != nil {
		return json.Unmarshal(b, (*int32)(d))
	}
	t, err := time.Parse(time.DateOnly, date)
	if err != nil {
		return fmt.Errorf("%w: day: %w", ErrMalformed, err)
	}
	*d = DayOf(t.UnixMilli())
	return nil
}

// MarshalJSON writes the list of runs.
func (s IDs) MarshalJSON() ([]byte, error) { return json.Marshal(append([]Run{}, s.runs...)) }

// UnmarshalJSON reads a list of runs, in any order.
func (s *IDs) UnmarshalJSON(b []byte) error {
	var runs []Run
	if err := json.Unmarshal(b, &runs); err != nil {
		return err
	}
	*s = IDsOf(runs...)
	return nil
}

// MarshalJSON writes the list of spans.
func (e Extent) MarshalJSON() ([]byte, error) { return json.Marshal(append([]Span{}, e.spans...)) }

// UnmarshalJSON reads a list of spans, in any order.
func (e *Extent) UnmarshalJSON(b []byte) error {
	var spans []Span
	if err := json.Unmarshal(b, &spans); err != nil {
		return err
	}
	extents := make([]Extent, len(spans))
	for i, s := range spans {
		extents[i] = Of(s.Keys, s.IDs)
	}
	*e = UnionAll(extents...)
	return nil
}

// MarshalText writes the binary encoding in base64.
func (t Times) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, t.Append(nil)), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *Times) UnmarshalText(text []byte) error {
	b, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil {
		return fmt.Errorf("%w: times: %w", ErrMalformed, err)
	}
	return t.UnmarshalBinary(b)
}
