package tenant

import (
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/pattern"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

const (
	// MaxSelectorBytes bounds the selectors of one deletion, as they are stored.
	MaxSelectorBytes = 64 << 10
	// maxScopeTerms bounds its regular expressions, which writes and erasures run with no chance to stop.
	maxScopeTerms = 1024
	// MaxExpressions bounds the regular expressions of all of a tenant's deletions, since each new series may meet every one.
	MaxExpressions = 1000
	// longestValue is that of any label.
	longestValue = 64 << 10
	// redactedBytes of a value's hash are kept.
	redactedBytes = 18
)

// DeletionID names a deletion of series. It is random, so that no other control, site or cluster can give it to another.
type DeletionID uint64

func (id DeletionID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// MarshalText implements encoding.TextMarshaler.
func (id DeletionID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *DeletionID) UnmarshalText(text []byte) error {
	n, err := strconv.ParseUint(string(text), 16, 64)
	if *id = DeletionID(n); err != nil || id.String() != string(text) {
		return errors.New("the id of a deletion has 16 hexadecimal digits")
	}
	return nil
}

// Scope is the rows that a deletion of series takes: those of the selected series, from MinTime to MaxTime inclusive, that are not
// exempt from it. It never changes, and one ID always means one Scope. Selectors may be the leaked data, so log only the ID.
type Scope struct {
	ID DeletionID `cbor:"1,keyasint" json:"id"`
	// Selectors are alternatives, in PromQL. A backup's file leaves them out, and such a Scope selects nothing.
	Selectors []string `cbor:"2,keyasint,omitempty" json:"selectors,omitempty"`
	MinTime   int64    `cbor:"3,keyasint" json:"min_time"`
	MaxTime   int64    `cbor:"4,keyasint" json:"max_time"`
	// Blocks says that such rows are rejected from then on, in place of being exempt.
	Blocks bool `cbor:"5,keyasint,omitempty" json:"blocks,omitempty"`
	// Salt, unless it is 0, says that the selectors are redacted: they have hashes in place of their values.
	// A tenant's deletions share one as a rule, so that a query hashes each value once.
	Salt uint64 `cbor:"6,keyasint,omitempty" json:"salt,omitempty,string"`

	compiling sync.Once
	compiled  compiled
}

// compiled is a Scope's selectors, ready for use.
type compiled struct {
	selectors [][]pattern.Stored
	byLabel   postings[[]pattern.Stored]
	// names are those of the labels that they test.
	names []string
	// metrics has all that they can select, unless it is nil.
	metrics []string
}

var selectorParser = parser.NewParser(parser.Options{})

// Select gives a Scope that has its ID and is not yet in use its selectors, or says what is wrong with them. No error quotes a value.
func (s *Scope) Select(selectors [][]*labels.Matcher) error {
	if len(selectors) == 0 {
		return errors.New("a deletion needs a selector")
	}
	var terms int
	for _, matchers := range selectors {
		if !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches("") }) {
			return errors.New("each selector needs a matcher that an empty label does not satisfy")
		}
		texts := make([]string, len(matchers))
		for i, m := range matchers {
			switch guarded := pattern.Guard(m); {
			case m.Type == labels.MatchEqual || m.Type == labels.MatchNotEqual:
				m = &labels.Matcher{Type: m.Type, Name: m.Name, Value: redact(s.Salt, m.Value)}
			case s.Salt != 0:
				return errors.New("a regular expression cannot be redacted: give a selector for each value")
			default:
				if terms += guarded.Terms(); terms > maxScopeTerms || !guarded.IsQuick(longestValue) {
					return fmt.Errorf("the regular expressions are too costly for a deletion: keep each under 256 characters and all under %d, "+
						"and put no wildcard inside a group that has one beside it", maxScopeTerms)
				}
			}
			texts[i] = strings.ReplaceAll(m.String(), "\ufffd", `\ufffd`) // PromQL's lexer takes the bare character for bad UTF-8
		}
		s.Selectors = append(s.Selectors, "{"+strings.Join(texts, ",")+"}")
	}
	if s.Bytes() > MaxSelectorBytes {
		return fmt.Errorf("the selectors take %d bytes, over the limit of %d for one deletion", s.Bytes(), MaxSelectorBytes)
	}
	if !s.Valid() {
		return errors.New("a selector cannot be stored as it was given")
	}
	return nil
}

// Valid reports whether the Scope can be applied.
func (s *Scope) Valid() bool {
	return s != nil && s.ID != 0 && s.MinTime <= s.MaxTime && s.Bytes() <= MaxSelectorBytes && len(s.ready().selectors) > 0
}

// Bytes returns the size of its selectors.
func (s *Scope) Bytes() (n int) {
	for _, text := range s.Selectors {
		n += len(text)
	}
	return n
}

// Until returns the Scope with an end no later than a time. It is for one that has not been stored yet.
func (s *Scope) Until(maxT int64) *Scope {
	return &Scope{ID: s.ID, Selectors: s.Selectors, MinTime: s.MinTime, MaxTime: min(s.MaxTime, maxT), Blocks: s.Blocks, Salt: s.Salt}
}

// Unnamed returns the Scope without its selectors.
func (s *Scope) Unnamed() *Scope { return &Scope{ID: s.ID, MinTime: s.MinTime, MaxTime: s.MaxTime} }

// redact returns a label's value as the selectors with a salt have it.
func redact(salt uint64, value string) string {
	if salt == 0 || value == "" {
		return value
	}
	var scratch [128]byte
	sum := sha256.Sum256(append(binary.LittleEndian.AppendUint64(scratch[:0], salt), value...))
	return "#" + base64.RawURLEncoding.EncodeToString(sum[:redactedBytes])
}

// redactLabels returns at least the named ones of some encoded labels, with such values.
func redactLabels(salt uint64, encoded string, names []string) string {
	if salt == 0 {
		return encoded
	}
	var hashed []byte
	for name, value := range rows.AllLabels(encoded) {
		if slices.Contains(names, name) {
			hashed = rows.AppendLabel(hashed, name, redact(salt, value))
		}
	}
	return string(hashed)
}

// ready parses the selectors at their first use. If it cannot, they select nothing, so that no row is erased in doubt.
func (s *Scope) ready() *compiled {
	s.compiling.Do(func() {
		c, named := &s.compiled, s.Salt == 0
		c.selectors = parseStored(s.Selectors)
		for _, matchers := range c.selectors {
			c.byLabel.add(keyOf(matchers), matchers)
			metric := ""
			for _, m := range matchers {
				if c.names = append(c.names, m.Name); m.Name == rows.MetricName && m.Type == labels.MatchEqual {
					metric = m.Value
				}
			}
			c.metrics, named = append(c.metrics, metric), named && metric != ""
		}
		c.names, c.metrics = slices.Compact(slices.Sorted(slices.Values(c.names))), slices.Compact(slices.Sorted(slices.Values(c.metrics)))
		if !named {
			c.metrics = nil
		}
	})
	return &s.compiled
}

// parseStored returns nil unless all the selectors parse. It holds one's compiled expressions at a time.
func parseStored(texts []string) [][]pattern.Stored {
	selectors := make([][]pattern.Stored, len(texts))
	for i, text := range texts {
		matchers, err := selectorParser.ParseMetricSelector(text)
		if err != nil {
			return nil
		}
		for _, m := range matchers {
			selectors[i] = append(selectors[i], pattern.Stored{Type: m.Type, Name: m.Name, Value: m.Value})
		}
	}
	return selectors
}

// Expressions counts the regular expressions in its selectors.
func (s *Scope) Expressions() (n int) {
	for _, m := range slices.Concat(s.ready().selectors...) {
		if m.IsExpression() {
			n++
		}
	}
	return n
}

// Selects reports whether the Scope has the series with some encoded labels.
func (s *Scope) Selects(encoded string) bool {
	c := s.ready()
	return c.selects(redactLabels(s.Salt, encoded, c.names))
}

// selects is Selects for labels whose values are as the selectors have them.
func (c *compiled) selects(encoded string) bool {
	for matchers := range c.byLabel.candidates(encoded) {
		if !slices.ContainsFunc(matchers, func(m pattern.Stored) bool { return !m.Matches(rows.LabelValue(encoded, m.Name)) }) {
			return true
		}
	}
	return false
}

// Matchers returns the selectors for a search among some series, given all the values that those have of each label.
func (s *Scope) Matchers(valuesOf func(name string) iter.Seq[string]) [][]*labels.Matcher {
	c, plain := s.ready(), map[string]string{}
	if s.Salt != 0 {
		for _, name := range c.names {
			for value := range valuesOf(name) {
				plain[redact(s.Salt, value)] = strings.Clone(value)
			}
		}
	}
	all := make([][]*labels.Matcher, len(c.selectors))
	for i, matchers := range c.selectors {
		for _, m := range matchers {
			all[i] = append(all[i], labels.MustNewMatcher(m.Type, m.Name, cmp.Or(plain[m.Value], m.Value)))
		}
	}
	return all
}

// During reports whether the Scope has any time from minT to maxT, inclusive.
func (s *Scope) During(minT, maxT int64) bool { return minT <= s.MaxTime && s.MinTime <= maxT }

// MayLieIn reports whether a tenant's selected series can have any of some keys.
func (s *Scope) MayLieIn(tenant string, keys extent.Ranges) bool {
	metrics := s.ready().metrics
	if metrics == nil {
		return keys.Overlaps(rows.TenantRange(tenant))
	}
	return slices.ContainsFunc(metrics, func(name string) bool { return keys.Overlaps(rows.MetricRange(tenant, name)) })
}

// Takes reports whether the Scope has a row of a series that it selects.
func (s *Scope) Takes(time int64, extra string) bool {
	return s.During(time, time) && !rows.IsExempt(extra, uint64(s.ID))
}

// Drop removes those rows from the sorted samples of such a series.
func (s *Scope) Drop(samples *rows.Samples) {
	samples.RemoveUnlessExempt(s.MinTime, s.MaxTime, uint64(s.ID))
}
