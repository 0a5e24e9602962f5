package pattern

import (
	"regexp/syntax"
	"slices"
)

// Go gives each instruction of a short program a table of the characters that may come next. So the eight characters of \pL{990} take 8 MB.

// onePassLength is the length from which a program gets no tables, and rangeBytes what a range of characters takes in one.
const onePassLength, rangeBytes = 1000, 24

// program is about what an expression compiles to.
type program struct {
	// reading instructions take a character, and have ownRanges between them. Any other may have all the ranges.
	reading, ownRanges, other int
	ranges                    [][2]rune
}

// tableBytes bounds the memory of an expression's tables.
func tableBytes(re *syntax.Regexp) int {
	var p program
	if p.add(re, 1); p.reading >= 2*onePassLength { // the margin is for what compiling leaves out
		return 0
	}
	slices.SortFunc(p.ranges, func(a, b [2]rune) int { return slices.Compare(a[:], b[:]) })
	return rangeBytes * (p.ownRanges + min(p.other, onePassLength)*len(slices.Compact(p.ranges)))
}

// add counts an expression that is spelled out so many times.
func (p *program) add(re *syntax.Regexp, times int) {
	if times == 0 || p.reading >= 2*onePassLength {
		return
	}
	switch re.Op {
	case syntax.OpLiteral:
		p.reading, p.ownRanges = p.reading+times*len(re.Rune), p.ownRanges+times*len(re.Rune)
		for _, r := range re.Rune[:min(len(re.Rune), 2*onePassLength)] {
			p.ranges = append(p.ranges, [2]rune{r, r})
		}
	case syntax.OpCharClass:
		p.reading, p.ownRanges = p.reading+times, p.ownRanges+times*len(re.Rune)/2
		for pair := range slices.Chunk(re.Rune, 2) {
			p.ranges = append(p.ranges, [2]rune(pair))
		}
	case syntax.OpAnyChar, syntax.OpAnyCharNotNL:
		p.reading += times
	case syntax.OpRepeat:
		p.other += times * max(re.Max-re.Min, 1)
		if re.Max == 0 {
			return
		}
		times *= max(re.Min, re.Max, 1)
	case syntax.OpAlternate:
		p.other += times * len(re.Sub)
	case syntax.OpCapture:
		p.other += 2 * times
	case syntax.OpConcat:
	default:
		p.other += times
	}
	for _, sub := range re.Sub {
		p.add(sub, times)
	}
}
