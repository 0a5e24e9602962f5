package pattern

import (
	"regexp/syntax"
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
			count, longest := valuesOf(tree)
			return programTerms + count*(valueBytes+longest)/TermBytes
		}
	}
	return programTerms
}

// MostMatcherTerms takes the place of MatcherTerms for an expression that would take much memory to parse.
func MostMatcherTerms(expr string) int {
	if isList(expr) && strings.Count(expr, "|")-strings.Count(expr, `\|`) > mostValues {
		return 0
	}
	return programTerms + mostValues*(valueBytes+len(expr))/TermBytes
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
