package pattern

import (
	"regexp/syntax"
	"strings"
)

const (
	// TermBytes is the memory of a compiled term.
	TermBytes = 64
	// FreeTerms of a request are not charged for, so that ordinary ones never wait.
	FreeTerms = 4096
	// While it is compiled, a term takes the memory of up to peakTerms, for two trees and a program that grows.
	// A character within a word takes half of that.
	peakTerms = 8
	// programTerms is what any compiled expression takes.
	programTerms = 20
	// shortBytes of an expression with no class, group or repetition have only small lists and tables.
	shortBytes = 128
	// special characters have an expression compiled.
	special = `\.+*?()[]{}^$`
)

// Tally adds up the most memory that a request's expressions take, while they are compiled and afterwards.
// Parsing takes much of that itself. So whoever pays Reads them all, pays, Parses them all, and pays the rest.
type Tally struct {
	// Repeated is the sum of RepeatedTerms. Parse stops counting once that is over MaxRepeatedTerms.
	Repeated int
	// written counts the characters that are compiled, kept what the matchers hold besides, and listing the largest attempt at a list.
	written, kept, listing int
}

// Read counts what the text of a matcher's expression shows.
func (t *Tally) Read(expr string) {
	if !isBare(expr) {
		t.readCompiled(expr)
	}
}

func (t *Tally) readCompiled(expr string) {
	operators := 0
	for i := range len(expr) {
		if expr[i] == '|' || strings.IndexByte(special, expr[i]) >= 0 {
			operators++
		}
	}
	t.written += min(len(expr)/2+operators, len(expr))
}

// Parse counts the rest.
func (t *Tally) Parse(expr string) {
	if t.Repeated > MaxRepeatedTerms {
		return
	}
	if t.Repeated += RepeatedTerms(expr); t.Repeated <= MaxRepeatedTerms {
		e := extrasOf(expr)
		t.kept, t.listing = t.kept+e.program+e.lists, max(t.listing, e.listing-e.lists)
	}
}

// Terms returns the memory that has been counted, beyond a term for each character of the expressions.
func (t *Tally) Terms() int {
	return t.Repeated + t.kept + t.listing + (peakTerms-1)*max(t.written+t.Repeated-FreeTerms, 0)
}

// KeptTerms returns the share of that which stays once they are compiled.
func (t *Tally) KeptTerms() int { return t.Repeated + t.kept }

// isBare reports whether an expression is words with no special character, which a matcher keeps as a set and does not compile.
func isBare(expr string) bool { return !strings.ContainsAny(expr, special) }

// extras is the memory that a matcher takes beyond its expression's own terms, in terms. Listing is the peak on the way to its lists.
type extras struct{ program, lists, listing int }

// extrasOf may parse the expression.
func extrasOf(expr string) extras {
	if isBare(expr) {
		return extras{}
	}
	if len(expr) > shortBytes || strings.ContainsAny(expr, `[(\{`) {
		if tree, err := syntax.Parse(expr, syntax.Perl); err == nil {
			kept, peak := listedBytes(tree)
			return extras{programTerms + tableBytes(tree)/TermBytes, kept / TermBytes, peak / TermBytes}
		}
	}
	return extras{program: programTerms}
}
