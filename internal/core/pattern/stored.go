package pattern

import (
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/sys/lru"
)

// StoredBytes is the most that a process spends on the compiled expressions of stored matchers.
const StoredBytes = 16 << 20

// stored has the test of a value for each of the expressions that were used last.
var stored = lru.New[string, func(string) bool](StoredBytes)

// Stored is a label's matcher that is kept for long. It holds only its text, since a
// compiled expression can take a thousand times as much. Its expression must be valid.
type Stored struct {
	Type        labels.MatchType
	Name, Value string
}

// IsExpression reports whether its value is a regular expression.
func (m Stored) IsExpression() bool {
	return m.Type == labels.MatchRegexp || m.Type == labels.MatchNotRegexp
}

// Matches judges a label's value, with no chance to stop.
func (m Stored) Matches(value string) bool {
	if !m.IsExpression() {
		return (value == m.Value) == (m.Type == labels.MatchEqual)
	}
	test, ok := stored.Get(m.Value)
	if !ok {
		var terms int
		test, terms = compileLean(m.Value)
		stored.Put(m.Value, test, int64(terms)*TermBytes)
	}
	return test(value) == (m.Type == labels.MatchRegexp)
}

// compileLean takes Prometheus's shortcuts, unless they would list far more values than the expression spells out.
func compileLean(expr string) (test func(string) bool, terms int) {
	e := extrasOf(expr)
	own := e.program + len(expr) + RepeatedTerms(expr)
	if isBare(expr) {
		own = programTerms + 2*strings.Count(expr, "|") + 2*len(expr)/TermBytes
	} else if e.lists > 2*own || e.listing > max(peakTerms*own, FreeTerms) {
		if re, err := compileWithin(`^(?s:`, expr, `)$`); err == nil {
			return re.MatchString, own
		}
	}
	return labels.MustNewMatcher(labels.MatchRegexp, "", expr).Matches, own + e.lists
}
