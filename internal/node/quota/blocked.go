package quota

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"regexp"
	"strings"

	"github.com/prometheus/prometheus/promql/parser"
)

// Blocked is the queries that a tenant may not run.
type Blocked struct{ List[blockedQuery] }

// blockedKeys are Mimir's.
type blockedKeys struct {
	Pattern string `yaml:"pattern"`
	Regex   bool   `yaml:"regex"`
	Reason  string `yaml:"reason"`
}

type blockedQuery struct {
	reason string
	// A query is blocked if it has these words, or else matches this expression.
	words string
	regex *regexp.Regexp
}

func (blockedQuery) shape() reflect.Type { return reflect.TypeFor[blockedKeys]() }

// UnmarshalYAML has the older form, which passes on the refusal of unknown keys.
func (b *blockedQuery) UnmarshalYAML(unmarshal func(any) error) (err error) {
	var given blockedKeys
	if err := unmarshal(&given); err != nil {
		return err
	}
	switch b.reason, b.words = given.Reason, wordsOf(given.Pattern); {
	case strings.TrimSpace(given.Pattern) == "":
		return errors.New("a blocked query needs a pattern")
	case given.Regex:
		if _, err = regexp.Compile(given.Pattern); err == nil {
			b.regex, err = regexp.Compile(`^(?s:` + strings.TrimSpace(given.Pattern) + `)$`)
		}
	default:
		if _, err = parser.NewParser(parser.Options{EnableExperimentalFunctions: true}).ParseExpr(given.Pattern); err != nil {
			return fmt.Errorf("the pattern is no query, and lacks `regex: true`: %w", err)
		}
	}
	return err
}

// wordsOf returns PromQL without its spacing and comments. Unlike parsing, that takes time in proportion to any text.
func wordsOf(text string) string {
	var words strings.Builder
	for lexer, item := parser.Lex(text), new(parser.Item); item.Typ != parser.EOF && item.Typ != parser.ERROR; {
		if lexer.NextItem(item); item.Typ != parser.COMMENT {
			words.WriteString(item.Val + " ")
		}
	}
	return words.String()
}

// Check returns why a query may not run, if it is one of the blocked ones.
func (l Blocked) Check(text string) error {
	if len(l.items) == 0 {
		return nil
	}
	words := wordsOf(text)
	for _, b := range l.items {
		if b.words == words || b.regex != nil && b.regex.MatchString(strings.TrimSpace(text)) {
			return fmt.Errorf("an operator has blocked this query, by the limit blocked_queries: %s", cmp.Or(b.reason, "no reason was given"))
		}
	}
	return nil
}
