package parse

import (
	"bytes"
	"iter"
	"math/big"
	"regexp"
	"slices"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/api/jsonl"
	"github.com/corvane-telemetry/stemma/internal/sys/fields"
)

var (
	integerFields  = []string{"as_int", "int_value", "count", "zero_count", "bucket_counts", "time_unix_nano", "start_time_unix_nano", "scale", "offset"}
	jsonNumber     = regexp.MustCompile(`"[^"]*"?|-?[0-9][0-9.eE+-]*`)
	standardBase64 = strings.NewReplacer("-", "+", "_", "/")
)

// respell rewrites what protobuf's JSON allows, but the decoder refuses or misreads. The text must be valid JSON.
func respell(text []byte) []byte {
	var out []byte
	copied := 0
	replace := func(from, to int, with []byte) {
		out, copied = append(append(out, text[copied:from]...), with...), to
	}
	for key, at := range keys(text) {
		name, value := fields.View(text[key[0]:key[1]]), text[at:]
		switch {
		case key[0] < copied:
		// A null is a field that is not set, and the decoder takes an empty key for the object's end. Both get a name that it skips.
		case value[0] == 'n' || name == "":
			replace(key[0], key[1], []byte("x"))
		case value[0] == '"' && spells(name, "bytes_value"):
			if encoded, _, _ := bytes.Cut(value[1:], []byte(`"`)); !bytes.Contains(encoded, []byte(`\`)) {
				replace(at+1, at+1+len(encoded), []byte(standardBase64.Replace(string(encoded))+"==="[:-len(encoded)&3]))
			}
		default:
			if numbers := leadingNumbers(value); isOddInteger(numbers) && slices.ContainsFunc(integerFields, func(f string) bool { return spells(name, f) }) {
				replace(at, at+len(numbers), jsonNumber.ReplaceAllFunc(numbers, respellInteger))
			}
		}
	}
	if out == nil {
		return text
	}
	return append(out, text[copied:]...)
}

// keys yields where each key of valid JSON begins and ends, and where its value begins.
func keys(text []byte) iter.Seq2[[2]int, int] {
	const space = " \t\r\n"
	return func(yield func([2]int, int) bool) {
		for end := -1; ; {
			next := bytes.IndexByte(text[end+1:], '"')
			if next < 0 {
				return
			}
			begin := end + next + 2
			for end = begin; text[end] != '"'; end++ {
				if text[end] == '\\' {
					end++
				}
			}
			value, isKey := bytes.CutPrefix(bytes.TrimLeft(text[end+1:], space), []byte(":"))
			if isKey && !yield([2]int{begin, end}, len(text)-len(bytes.TrimLeft(value, space))) {
				return
			}
		}
	}
}

// leadingNumbers returns the number, or the list of them, with which a text begins.
func leadingNumbers(text []byte) []byte {
	allowed := `0123456789.eE+-"`
	if text[0] == '[' {
		allowed += "[, \t\r\n"
	}
	return text[:len(text)-len(bytes.TrimLeft(text, allowed))]
}

// isOddInteger reports whether any of some numbers has a point, an exponent or so many digits that it may overflow.
func isOddInteger(numbers []byte) bool {
	const safeDigits = 19
	digits := 0
	for _, b := range numbers {
		if digits++; b < '0' || b > '9' {
			digits = 0
		}
		if digits > safeDigits || b == '.' || b == 'e' || b == 'E' {
			return true
		}
	}
	return false
}

// respellInteger gives a whole number in digits, and in quotes, since only then does the decoder see an overflow.
func respellInteger(text []byte) []byte {
	const longest, bits = 64, 256
	if bytes.Count(text, []byte(`"`)) == 1 { // the start of some other string
		return text
	}
	if len(text) <= longest {
		number, _, err := big.ParseFloat(string(bytes.Trim(text, `"`)), 10, bits, big.ToNearestEven)
		if err == nil && number.IsInt() && number.MantExp(nil) < bits {
			return []byte(`"` + number.Text('f', 0) + `"`)
		}
	}
	return slices.Concat([]byte(`"`), bytes.Trim(text, `"`), []byte(`"`))
}

// keepLoneSurrogates replaces each escape of half a character by the bytes that it stands for. They are not UTF-8, so
// only its series is rejected. The decoder would put U+FFFD for every one, which makes one series of several.
func keepLoneSurrogates(text []byte) []byte {
	var kept []byte
	from := 0
	for at, half := range jsonl.LoneSurrogates(text) {
		kept = append(append(kept, text[from:at]...), 0xed, 0x80|byte(half>>6)&0x3f, 0x80|byte(half)&0x3f)
		from = at + jsonl.EscapeBytes
	}
	if kept == nil {
		return text
	}
	return append(kept, text[from:]...)
}
