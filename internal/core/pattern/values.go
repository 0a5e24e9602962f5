package pattern

import (
	"regexp/syntax"
	"slices"
	"strings"
)

// Prometheus lists all the values that a matcher takes, if they are few. So the ten characters of [a-p][a-p] take 20 kB.

const (
	// TermBytes is the memory of a compiled term.
	TermBytes = 64
	// mostValues is the longest such list, and valueBytes what each takes beside its text.
	mostValues, valueBytes = 256, 96
	// programTerms is what any compiled expression takes.
	programTerms = 20
)

// MatcherTerms bounds the memory that a matcher takes beyond its expression's own terms. It may parse the expression.
func MatcherTerms(expr string) int {
	if !strings.ContainsAny(expr, `[(\{.*+?^$`) { // a bare list is not compiled
		return 0
	}
	if strings.ContainsAny(expr, `[(\`) {
		if tree, err := syntax.Parse(expr, syntax.Perl); err == nil {
			return programTerms + listedBytes(tree)/TermBytes
		}
	}
	return programTerms
}

// listedBytes returns the memory of the lists of an expression, or else of its parts. Wildcards around a part do not keep it from being listed.
func listedBytes(re *syntax.Regexp) (bytes int) {
	switch re.Op {
	case syntax.OpConcat:
		re = &syntax.Regexp{Op: re.Op, Sub: slices.DeleteFunc(slices.Clone(re.Sub), isWildcard)}
	case syntax.OpAlternate, syntax.OpCapture, syntax.OpCharClass:
	default:
		return 0
	}
	if count, longest := valuesOf(re); count > 1 {
		return count * (valueBytes + longest)
	}
	for _, sub := range re.Sub {
		if sub.Op != syntax.OpCharClass {
			bytes += listedBytes(sub)
		}
	}
	return bytes
}

// valuesOf returns how many values an expression matches, and the length of the longest. The count is 0 if they are not listed.
func valuesOf(re *syntax.Regexp) (count, longest int) {
	switch re.Op {
	case syntax.OpLiteral, syntax.OpEmptyMatch, syntax.OpBeginText, syntax.OpEndText:
		count, longest = 1, len(string(re.Rune))
	case syntax.OpCharClass:
		for i := 0; i < len(re.Rune); i += 2 {
			count, longest = count+int(re.Rune[i+1]-re.Rune[i])+1, len(string(re.Rune[i+1]))
		}
	case syntax.OpConcat, syntax.OpCapture, syntax.OpAlternate:
		for _, sub := range re.Sub {
			switch n, length := valuesOf(sub); {
			case n == 0 || count > mostValues:
				return 0, 0
			case re.Op == syntax.OpAlternate:
				count, longest = count+n, max(longest, length)
			default:
				count, longest = max(count, 1)*n, longest+length
			}
		}
	}
	if count > mostValues {
		return 0, 0
	}
	return count, longest
}
