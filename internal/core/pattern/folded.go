package pattern

import (
	"regexp"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// foldedPerTerm is how many characters of a range that ignores case count as one term.
const foldedPerTerm = 64

var (
	foldFlag  = regexp.MustCompile(`\(\?[msU]*i`)
	hexEscape = regexp.MustCompile(`^\\x\{([[:xdigit:]]+)\}`)
	lastCased = rune(unicode.CaseRanges[len(unicode.CaseRanges)-1].Hi)
)

// foldedRunes returns how many characters an expression's ranges span, if it may ignore case. Go's parser
// visits each of them, so this reads the text itself. It may count too many, and misses at most 511 of a range.
func foldedRunes(expr string) (count int) {
	if !foldFlag.MatchString(expr) {
		return 0
	}
	var low, last rune
	for inClass := false; expr != ""; {
		r, width := nextCharacter(expr)
		if inClass && last == '-' {
			count += int(max(min(r, lastCased)-low, 0))
		}
		if expr[0] == '[' {
			inClass = true
		} else if expr[0] == ']' && !strings.ContainsRune("[^:", last) { // after those, the class may go on
			inClass = false
		}
		low, last, expr = last, r, expr[width:]
	}
	return count
}

// nextCharacter returns the first character of an expression, and its length. Any escape but \x{…} gives what follows its backslash.
func nextCharacter(expr string) (r rune, width int) {
	if expr[0] != '\\' {
		return utf8.DecodeRuneInString(expr)
	}
	if found := hexEscape.FindStringSubmatch(expr); found != nil {
		code, _ := strconv.ParseInt(found[1], 16, 32) // too many digits give the greatest
		return rune(code), len(found[0])
	}
	r, width = utf8.DecodeRuneInString(expr[1:])
	return r, width + 1
}
