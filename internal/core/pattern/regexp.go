package pattern

import (
	"errors"
	"io"
	"regexp"
	"regexp/syntax"
	"strings"
	"sync"
	"unicode/utf8"
)

const (
	// batchSteps is how much work is paid for at a time. It takes about a millisecond at worst.
	batchSteps = 1 << 16
	// positionBytes is the memory of a group's two ends, at one character and at the next.
	positionBytes = 32
	// groupsPerStep is how many groups' places are copied in the time of one step.
	groupsPerStep = 16
)

// ErrTooLong refuses a replacement whose result may not fit.
var ErrTooLong = errors.New("the result of a replacement is too long")

// Pay is told of a match's work, in steps of one term on one byte. It may wait, and ends the match by failing.
type Pay func(steps int) error

// Regexp is a compiled expression. It is safe for concurrent use.
type Regexp struct {
	first *regexp.Regexp
	// next finds the same as its first group, but only after one character, which is there for ^ and \b to see.
	next  func() (*regexp.Regexp, error)
	terms int
}

// Compile takes Go's syntax. It fails with ErrRepeats or ErrGroups before it takes much memory.
func Compile(expr string) (*Regexp, error) {
	if RepeatedTerms(expr) > MaxRepeatedTerms {
		return nil, ErrRepeats
	}
	tree, err := syntax.Parse(expr, syntax.Perl)
	if err != nil {
		return nil, err
	}
	re := &Regexp{terms: spelledOut(tree)}
	if re.terms*tree.MaxCap() > MaxPositions {
		return nil, ErrGroups
	}
	re.next = sync.OnceValues(func() (*regexp.Regexp, error) { return compileWithin(`\A(?s:..*?)(`, expr, `)`) })
	re.first, err = regexp.Compile(expr)
	return re, err
}

// compileWithin compiles a valid expression as a part of a larger one.
func compileWithin(before, expr, after string) (*regexp.Regexp, error) {
	if re, err := regexp.Compile(before + expr + after); err == nil || !strings.Contains(expr, `\Q`) {
		return re, err
	}
	return regexp.Compile(before + expr + `\E` + after) // it ends within a quotation
}

// Whole returns an expression as PromQL reads it: it must match all of a text, and a dot matches a newline too.
func Whole(expr string) string { return "^(?s:" + expr + ")$" }

// Terms returns the expression's size, with its repetitions written in full.
func (re *Regexp) Terms() int { return re.terms }

// MatchBytes bounds the memory that one match takes for the places of groups.
func (re *Regexp) MatchBytes() int { return positionBytes * re.terms * re.first.NumSubexp() }

// Steps bounds the work of one match in a text of some length.
func (re *Regexp) Steps(length int) int {
	return re.terms * (1 + re.first.NumSubexp()/groupsPerStep) * (length + 1)
}

// Match reports whether a text has a match.
func (re *Regexp) Match(text string, pay Pay) (bool, error) {
	return match(re.first, &paidText{rest: text, each: re.terms, pay: pay})
}

func match(re *regexp.Regexp, text *paidText) (bool, error) {
	found := re.MatchReader(text)
	err := text.settle()
	return found && err == nil, err
}

// Find returns the places of the first match and of its groups, or nil.
func (re *Regexp) Find(text string, pay Pay) ([]int, error) { return re.find(re.first, text, pay) }

func (re *Regexp) find(with *regexp.Regexp, text string, pay Pay) ([]int, error) {
	paid := &paidText{rest: text, each: re.Steps(0), pay: pay}
	places := with.FindReaderSubmatchIndex(paid)
	if err := paid.settle(); err != nil {
		return nil, err
	}
	return places, nil
}

// findFrom is Find for the matches that begin at an offset or later.
func (re *Regexp) findFrom(text string, from int, pay Pay) ([]int, error) {
	if from == 0 {
		return re.Find(text, pay)
	}
	next, err := re.next()
	if err != nil {
		return nil, err
	}
	_, back := utf8.DecodeLastRuneInString(text[:from])
	places, err := re.find(next, text[from-back:], pay)
	if places == nil {
		return nil, err
	}
	for i, at := range places {
		if at >= 0 {
			places[i] += from - back
		}
	}
	return places[2:], nil
}

// Expand appends a template, with the groups that Find found in a text in the place of $1 and ${name}.
func (re *Regexp) Expand(out []byte, template, text string, places []int) []byte {
	return re.first.ExpandString(out, template, text, places)
}

// ReplaceAll expands a template in the place of each match. It fails with ErrTooLong before it writes much more than mostBytes.
func (re *Regexp) ReplaceAll(text, template string, mostBytes int, pay Pay) (string, error) {
	var out []byte
	copied, references := 0, strings.Count(template, "$")
	for from := 0; from <= len(text); {
		places, err := re.findFrom(text, from, pay)
		if err != nil {
			return "", err
		} else if places == nil {
			break
		}
		start, end := places[0], places[1]
		if end > copied || from == 0 { // an empty match does not count just after another
			if len(out)+start-copied+len(template)+references*(end-start) > mostBytes {
				return "", ErrTooLong
			} else if err := pay(len(template)); err != nil {
				return "", err
			}
			out, copied = re.Expand(append(out, text[copied:start]...), template, text, places), end
		}
		_, width := utf8.DecodeRuneInString(text[from:])
		from = max(end, from+max(width, 1))
	}
	return string(append(out, text[copied:]...)), nil
}

// paidText hands a matcher one character at a time, and ends early once a payment has failed.
type paidText struct {
	rest string
	// each is the steps for one character, and owed those that are not yet paid for.
	each, owed int
	pay        Pay
	err        error
}

func (t *paidText) ReadRune() (rune, int, error) {
	if t.owed += t.each; t.rest == "" || t.owed >= batchSteps && t.settle() != nil {
		return 0, 0, io.EOF
	}
	r, width := utf8.DecodeRuneInString(t.rest)
	t.rest = t.rest[width:]
	return r, width, nil
}

func (t *paidText) settle() error {
	if t.err == nil {
		t.err, t.owed = t.pay(t.owed), 0
	}
	return t.err
}
