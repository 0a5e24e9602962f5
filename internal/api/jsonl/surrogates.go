package jsonl

import (
	"bytes"
	"iter"
	"strconv"
	"unicode"
	"unicode/utf16"
)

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
