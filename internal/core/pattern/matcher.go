package pattern

import (
	"math"
	"regexp"
	"regexp/syntax"
	"strings"
	"sync"
	"unicode"

	"github.com/prometheus/prometheus/model/labels"
)

// QuickSteps is the most work that may be done with no chance to stop. Few expressions come near their bound, and then it takes a fifth of a second.
const QuickSteps = 1 << 24

// Matcher is a label's matcher whose slow matches can be stopped. It is safe for concurrent use.
type Matcher struct {
	plain *labels.Matcher
	// shape and compiled are nil if plain only compares strings.
	shape    func() shape
	compiled func() (*regexp.Regexp, error)
	judge    Judge
}

// Judge is asked in place of Matcher.MatchSlowly, and may know the verdict already.
type Judge func(m Matcher, value string, pay Pay) (bool, error)

// JudgedBy returns a Matcher that leaves the values which may be slow to judge, unless that is nil.
func (m Matcher) JudgedBy(judge Judge) Matcher {
	m.judge = judge
	return m
}

// Plain returns the matcher that m agrees with.
func (m Matcher) Plain() *labels.Matcher { return m.plain }

// shape has an expression's terms, and the length of the longest value that it surely matches within QuickSteps.
type shape struct{ terms, quickBytes int }

// Guard returns a Matcher that agrees with m.
func Guard(m *labels.Matcher) Matcher {
	if m.Type == labels.MatchEqual || m.Type == labels.MatchNotEqual || isList(m.Value) {
		return Matcher{plain: m}
	}
	return Matcher{
		plain:    m,
		shape:    sync.OnceValue(func() shape { return shapeOf(m.Value) }),
		compiled: sync.OnceValues(func() (*regexp.Regexp, error) { return compileWithin(`^(?s:`, m.Value, `)$`) }),
	}
}

// isList reports whether an expression is at most one choice among words, so that no value takes it long.
func isList(expr string) bool {
	expr = strings.TrimSuffix(strings.TrimPrefix(expr, "^"), "$")
	for i := 0; i < len(expr); i++ {
		if expr[i] == '\\' {
			if i++; i < len(expr) && unicode.IsLetter(rune(expr[i])) {
				return false
			}
		} else if strings.IndexByte(".[^$", expr[i]) >= 0 {
			return false
		}
	}
	return !strings.ContainsAny(expr, "*+?{") && strings.Count(expr, "(") <= 1
}

func shapeOf(expr string) shape {
	terms, depth := len(expr)+RepeatedTerms(expr), 1
	if first, last := strings.Index(expr, "("), strings.LastIndex(expr, ")"); 0 <= first && first < last && strings.ContainsAny(expr[first:last], "*+?") {
		if tree, err := syntax.Parse(expr, syntax.Perl); err == nil {
			depth = max(depth, searchDepth(tree))
		}
	}
	return shape{terms, int(math.Pow(QuickSteps/float64(terms), 1/float64(depth)))}
}

// searchDepth returns how deeply sequences with a wildcard lie within each other. Prometheus's
// shortcuts try the inner one at each place of the outer, so their time is the value's length to that power.
func searchDepth(re *syntax.Regexp) (depth int) {
	own := 0
	for _, sub := range re.Sub {
		depth = max(depth, searchDepth(sub))
		if re.Op == syntax.OpConcat && isWildcard(sub) {
			own = 1
		}
	}
	return depth + own
}

func isWildcard(re *syntax.Regexp) bool {
	for re.Op == syntax.OpCapture {
		re = re.Sub[0]
	}
	return re.Op == syntax.OpStar || re.Op == syntax.OpPlus || re.Op == syntax.OpQuest
}

// IsQuick reports whether the plain matcher judges any value of some length within QuickSteps.
func (m Matcher) IsQuick(length int) bool { return m.shape == nil || length <= m.shape().quickBytes }

// Terms returns the size of the expression, or 1 for a string or a bare list of them. Any other list may be tried word by word.
func (m Matcher) Terms() int {
	const wordsPerTerm = 4
	switch {
	case m.shape != nil:
		return m.shape().terms
	case strings.ContainsAny(m.plain.GetRegexString(), `^$()\]}`):
		return 1 + strings.Count(m.plain.Value, "|")/wordsPerTerm
	}
	return 1
}

// Matches judges a label's value. It calls pay only in a match that may be slow.
func (m Matcher) Matches(value string, pay Pay) (bool, error) {
	if m.IsQuick(len(value)) {
		return m.plain.Matches(value), nil
	}
	if m.judge != nil {
		return m.judge(m, value, pay)
	}
	return m.MatchSlowly(value, pay)
}

// MatchSlowly is Matches for a value that is not IsQuick.
func (m Matcher) MatchSlowly(value string, pay Pay) (bool, error) {
	re, err := m.compiled()
	if err != nil {
		return false, err
	}
	found, err := match(re, &paidText{rest: value, each: m.shape().terms, pay: pay})
	return err == nil && found == (m.plain.Type == labels.MatchRegexp), err
}

// Selector is matchers that must all hold.
type Selector []Matcher

// GuardAll is Guard for each of some matchers.
func GuardAll(matchers []*labels.Matcher) Selector {
	all := make(Selector, len(matchers))
	for i, m := range matchers {
		all[i] = Guard(m)
	}
	return all
}

// Matches judges a series, given the value of each label. Quick matches add up, so it pays for those too once they come to much.
func (s Selector) Matches(valueOf func(name string) string, pay Pay) (bool, error) {
	owed := 0
	for _, m := range s {
		value := valueOf(m.plain.Name)
		if m.shape != nil {
			owed += m.shape().terms * min(len(value)+1, m.shape().quickBytes)
		}
		if owed >= batchSteps {
			if err := pay(owed); err != nil {
				return false, err
			}
			owed = 0
		}
		if ok, err := m.Matches(value, pay); !ok {
			return false, err
		}
	}
	return true, nil
}
