package rulefile

import (
	"errors"
	"fmt"
	"math"
	"reflect"
	"regexp"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/pattern"
)

// meter is the account of one expansion. It replaces the functions that can make much more than they are given.
type meter struct {
	spent, queries, depth int
	ended                 func() error
}

func (m *meter) spend(bytes int) error {
	if m.spent += bytes; m.spent > MaxExpansionBytes || m.depth > maxDepth {
		return ErrTooCostly
	}
	return m.ended()
}

func (m *meter) descend(nodes int) (string, error) {
	m.depth += nodes
	return "", m.spend(0)
}

func (m *meter) enter(bytes int) (string, error) { return "", m.spend(bytes) }

// pay passes a value on.
func (m *meter) pay(bytes int, v reflect.Value) (reflect.Value, error) {
	held := v
	if held.Kind() == reflect.Interface {
		held = held.Elem()
	}
	if kind := held.Kind(); kind == reflect.String || kind == reflect.Slice {
		bytes += held.Len()
	}
	return v, m.spend(bytes)
}

// show passes on a value that is about to be written.
func (m *meter) show(v reflect.Value) (reflect.Value, error) { return v, m.weigh(v, 1) }

// weigh pays for printing a value some times. A map that holds another twice, which does the same, prints far more than it takes.
func (m *meter) weigh(v reflect.Value, times int) (err error) {
	switch err = m.spend(times * stepBytes); v.Kind() {
	case reflect.String:
		return m.spend(times * v.Len())
	case reflect.Interface, reflect.Pointer:
		return m.weigh(v.Elem(), times)
	case reflect.Slice:
		for i := 0; i < v.Len() && err == nil; i++ {
			err = m.weigh(v.Index(i), times)
		}
	case reflect.Map:
		for entries := v.MapRange(); err == nil && entries.Next(); {
			err = errors.Join(m.weigh(entries.Key(), times), m.weigh(entries.Value(), times))
		}
	case reflect.Struct:
		for i := 0; i < v.NumField() && err == nil && v.Type() != reflect.TypeFor[time.Time](); i++ {
			err = m.weigh(v.Field(i), times)
		}
	}
	return err
}

func (m *meter) printing(render func(...any) string) func(...any) (string, error) {
	return func(args ...any) (string, error) {
		if err := m.weigh(reflect.ValueOf(args), 1); err != nil {
			return "", err
		}
		return render(args...), nil
	}
}

// wideVerb finds a width or a precision of 1,000 or more, and starVerb one that is an argument.
var wideVerb, starVerb = regexp.MustCompile(`%[-+# 0-9.*\[\]]*[1-9][0-9]{3}`), regexp.MustCompile(`%[-+# 0-9.\[\]]*\*`)

// widest returns the most that a star in a format can take from some arguments. Package fmt takes only integers up to a million.
func widest(args []any) (most int) {
	for _, arg := range args {
		if v := reflect.ValueOf(arg); v.CanInt() || v.CanUint() {
			if n := math.Abs(v.Convert(reflect.TypeFor[float64]()).Float()); n <= 1e6 {
				most = max(most, int(n))
			}
		}
	}
	return most
}

func (m *meter) printf(format string, args ...any) (string, error) {
	padding := len(starVerb.FindAllStringIndex(format, -1)) * widest(args)
	if wideVerb.MatchString(strings.ReplaceAll(format, "%%", "")) || padding > MaxExpansionBytes/4 {
		return "", ErrTooCostly
	}
	// An index such as %[1]s prints one argument again.
	if err := errors.Join(m.spend(len(format)), m.weigh(reflect.ValueOf(args), (1+padding/1000)*(1+strings.Count(format, "]")))); err != nil {
		return "", err
	}
	return fmt.Sprintf(format, args...), nil
}

func (m *meter) compile(expr string) (*pattern.Regexp, error) {
	if len(expr) > maxPatternBytes {
		return nil, ErrTooCostly
	}
	if err := m.spend(len(expr) + stepBytes*pattern.RepeatedTerms(expr)); err != nil {
		return nil, err
	}
	return pattern.Compile(expr)
}

func (m *meter) payMatch(steps int) error {
	return m.spend(1 + steps/(maxMatchSteps/MaxExpansionBytes))
}

func (m *meter) match(expr, text string) (bool, error) {
	re, err := m.compile(expr)
	if err != nil {
		return false, err
	}
	return re.Match(text, m.payMatch)
}

func (m *meter) replace(expr, replacement, text string) (string, error) {
	re, err := m.compile(expr)
	if err != nil {
		return "", err
	}
	if text, err = re.ReplaceAll(text, replacement, MaxExpansionBytes-m.spent, m.payMatch); errors.Is(err, pattern.ErrTooLong) {
		return "", ErrTooCostly
	}
	return text, err
}
