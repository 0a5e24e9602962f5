package jsonl

import (
	"bytes"
	"encoding/json"
	"strconv"
	"strings"
	"unicode/utf8"
)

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
