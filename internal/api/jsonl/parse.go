package jsonl

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"math"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// Line is one parsed line. Its labels are as written: perhaps unsorted, empty
// or repeated. Its histograms have not been validated.
type Line struct {
	Labels []labels.Label
	rows.Samples
}

// ErrPartial is the error for the line that [AppendPartial] writes.
var ErrPartial = errors.New("the export that wrote this stream is partial, so rows may be missing")

// Parse reads one line. Those that [AppendError] and [AppendPartial] write are errors.
func Parse(text []byte) (Line, error) {
	if !utf8.Valid(text) {
		return Line{}, errors.New("not valid UTF-8")
	}
	var in struct {
		Error      *string       `json:"error"`
		IsPartial  bool          `json:"isPartial"`
		Warnings   []string      `json:"warnings"`
		Metric     labelList     `json:"metric"`
		Values     []sampleValue `json:"values"`
		Timestamps []int64       `json:"timestamps"`
		further
	}
	err := json.Unmarshal(text, &in)
	if _, misspelt := errors.AsType[*json.SyntaxError](err); misspelt {
		if respelt := fromVmctl(text); json.Valid(respelt) {
			err = json.Unmarshal(respelt, &in)
		}
	}
	if err != nil {
		return Line{}, explain(err)
	}
	count := len(in.Values)
	switch {
	case in.Error != nil:
		return Line{}, fmt.Errorf("the export that wrote this stream failed, so rows are missing: %.200s", *in.Error)
	case in.IsPartial && in.Metric == nil && count == 0:
		return Line{}, fmt.Errorf("%w: %.500s", ErrPartial, strings.Join(in.Warnings, "; "))
	case in.Metric == nil || count == 0:
		return Line{}, errors.New(`a line needs "metric", "values" and "timestamps"`)
	case count != len(in.Timestamps):
		return Line{}, fmt.Errorf("%d values for %d timestamps", count, len(in.Timestamps))
	case !within(in.NaNBits, count) || !within(in.Starts, count) || !within(in.Histograms, count):
		return Line{}, fmt.Errorf("nan_bits, start_timestamps or histograms names a sample beyond the line's %d", count)
	}

	line := Line{Labels: in.Metric, Samples: rows.Samples{Times: in.Timestamps[:0], Values: make([]uint64, 0, count)}}
	for i, v := range in.Values {
		if nan, ok := in.NaNBits[i]; ok {
			v = sampleValue(nan)
		}
		bits := math.Float64bits(float64(v))
		var extra rows.Extra
		if text, ok := in.Histograms[i]; ok {
			var err error
			if extra, err = parseHistogram(text); err != nil {
				return Line{}, fmt.Errorf("histogram %d: %w", i, explain(err))
			}
			bits = extra.Value()
		}
		extra.Start = in.Starts[i]
		line.Append(in.Timestamps[i], bits, rows.EncodeExtra(extra))
	}
	return line, nil
}

// explain rewords the JSON decoder's errors, which speak of Go's types.
func explain(err error) error {
	if wrong, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		switch wrong.Field {
		case "":
			return fmt.Errorf("want one JSON object on each line, found %s", wrong.Value)
		case "timestamps":
			return fmt.Errorf("timestamps must be an array of whole milliseconds, found %.40s", wrong.Value)
		}
		return fmt.Errorf("%s cannot be %.40s", wrong.Field, wrong.Value)
	}
	if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
		return fmt.Errorf("want one JSON object on each line, but at byte %d: %w", syntax.Offset, err)
	}
	return err
}

func within[T any](byIndex map[int]T, count int) bool {
	for index := range byIndex {
		if index < 0 || index >= count {
			return false
		}
	}
	return true
}

// labelList is a JSON object of strings. Unlike a map, it keeps a repeated name
// for validation to find.
type labelList []labels.Label

// UnmarshalJSON implements [json.Unmarshaler].
func (list *labelList) UnmarshalJSON(text []byte) error {
	for _, half := range LoneSurrogates(text) { // the decoder would make U+FFFD of any of them
		return fmt.Errorf(`a label is not valid UTF-8: \u%04x is half of a character`, half)
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	if open, _ := decoder.Token(); open != json.Delim('{') {
		return errors.New(`"metric" must be an object of labels`)
	}
	for decoder.More() {
		// The outer decoder has checked the syntax.
		name, _ := decoder.Token()
		token, _ := decoder.Token()
		value, ok := token.(string)
		if !ok {
			return fmt.Errorf("the value of label %.40q must be a string", name)
		}
		*list = append(*list, labels.Label{Name: fmt.Sprint(name), Value: value})
	}
	return nil
}

// EscapeBytes is the length of an escape such as \udce9.
const EscapeBytes = len(`\udce9`)

// LoneSurrogates yields the offset and value of each escape in valid JSON that is half of a character without the other half.
func LoneSurrogates(text []byte) iter.Seq2[int, rune] {
	return func(yield func(int, rune) bool) {
		for at := 0; at < len(text); {
			skip := bytes.IndexByte(text[at:], '\\')
			if skip < 0 {
				return
			}
			at += skip
			switch half := escaped(text[at:]); {
			case !utf16.IsSurrogate(half):
				at += len(`\\`)
			case utf16.DecodeRune(half, escaped(text[at+EscapeBytes:])) != unicode.ReplacementChar:
				at += 2 * EscapeBytes
			case yield(at, half):
				at += EscapeBytes
			default:
				return
			}
		}
	}
}

// escaped returns the value of the \u escape that text begins with, or 0.
func escaped(text []byte) rune {
	if len(text) < EscapeBytes || text[0] != '\\' || text[1] != 'u' {
		return 0
	}
	value, _ := strconv.ParseUint(string(text[2:EscapeBytes]), 16, 16) // 0 after an error
	return rune(value)
}

// bareValues has the JSON for what vmctl prints. It prints a stale marker as NaN too, and those are far more common.
// Taken for a value, one would turn every sum and rate around the end of its series into NaN.
var bareValues = strings.NewReplacer("NaN", "null", "+Inf", `"Infinity"`, "-Inf", `"-Infinity"`)

// fromVmctl returns the JSON for a line whose numbers and strings are spelled as in Go, which is how vmctl writes them.
func fromVmctl(line []byte) []byte {
	var out bytes.Buffer
	for rest := string(line); ; {
		bare, _, found := strings.Cut(rest, `"`)
		out.WriteString(bareValues.Replace(bare))
		if rest = rest[len(bare):]; !found {
			return out.Bytes()
		}
		quoted, err := strconv.QuotedPrefix(rest)
		text, _ := strconv.Unquote(quoted)
		if err != nil || !utf8.ValidString(text) {
			return line
		}
		encoded, _ := json.Marshal(text) // a string always can be
		out.Write(encoded)
		rest = rest[len(quoted):]
	}
}
