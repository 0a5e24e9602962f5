package pattern

import (
	"regexp/syntax"
	"slices"
)

// Prometheus lists all the values that a matcher takes, if they are few. So the ten characters of [a-p][a-p] take 20 kB.

// mostValues is the longest such list, and valueBytes what each takes beside its text.
const mostValues, valueBytes = 256, 96

// listedBytes returns the memory of the lists of an expression, or else of its parts, and the most that is held
// while one is attempted. Wildcards around a part do not keep it from being listed.
func listedBytes(re *syntax.Regexp) (kept, peak int) {
	switch re.Op {
	case syntax.OpConcat:
		re = &syntax.Regexp{Op: re.Op, Sub: slices.DeleteFunc(slices.Clone(re.Sub), isWildcard)}
	case syntax.OpAlternate, syntax.OpCapture, syntax.OpCharClass:
	default:
		return 0, 0
	}
	all, peak := valuesOf(re, 0)
	if all.count > 1 {
		return all.bytes(), peak
	}
	for _, sub := range re.Sub {
		if sub.Op != syntax.OpCharClass {
			own, attempt := listedBytes(sub)
			kept, peak = kept+own, max(peak, attempt)
		}
	}
	return kept, peak
}

// values are how many an expression matches, and the length of the longest. The count is 0 if they are not listed.
type values struct{ count, longest int }

// bytes allows for the allocator's rounding.
func (v values) bytes() int { return min(v.count, mostValues) * (valueBytes + v.longest*9/8) }

// valuesOf returns those of an expression that follows a prefix of some length, and the most that is held on the way.
// Each level of nesting holds its list so far, and each value of that has a copy of the prefix.
func valuesOf(re *syntax.Regexp, prefix int) (all values, peak int) {
	switch re.Op {
	case syntax.OpLiteral, syntax.OpEmptyMatch, syntax.OpBeginText, syntax.OpEndText:
		all = values{1, prefix + len(string(re.Rune))}
	case syntax.OpCharClass:
		for i := 0; i < len(re.Rune); i += 2 {
			all = values{all.count + int(re.Rune[i+1]-re.Rune[i]) + 1, prefix + len(string(re.Rune[i+1]))}
		}
	case syntax.OpConcat, syntax.OpCapture, syntax.OpAlternate:
		for _, sub := range re.Sub {
			own, within := valuesOf(sub, prefix)
			next := values{all.count + own.count, max(all.longest, own.longest)}
			if re.Op != syntax.OpAlternate {
				next, prefix = values{max(all.count, 1) * own.count, own.longest}, own.longest
			}
			if peak = max(peak, all.bytes()+within+next.bytes()); own.count == 0 || next.count > mostValues {
				return values{}, peak
			}
			all = next
		}
	}
	if all.count > mostValues {
		return values{}, 0
	}
	return all, max(peak, all.bytes())
}
