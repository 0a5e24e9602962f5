package quota

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/relabel"
	"github.com/prometheus/prometheus/promql/parser"
	"go.yaml.in/yaml/v3"
)

// Relabelling is what is done to each series that a client sends, in the order of its fields.
type Relabelling struct {
	DropSeries List[selector]     `yaml:"drop_series" json:"drop_series"`
	Rules      List[relabelRule]  `yaml:"metric_relabel_configs" json:"metric_relabel_configs"`
	DropLabels List[droppedLabel] `yaml:"drop_labels" json:"drop_labels"`
}

// Relabels reports whether it does anything.
func (r *Relabelling) Relabels() bool {
	return len(r.DropSeries.items)+len(r.Rules.items)+len(r.DropLabels.items) > 0
}

// MayMerge reports whether it changes labels, and so may make two series equal.
func (r *Relabelling) MayMerge() bool {
	return len(r.DropLabels.items) > 0 || slices.ContainsFunc(r.Rules.items, func(rule relabelRule) bool {
		return !slices.Contains([]relabel.Action{relabel.Keep, relabel.Drop, relabel.KeepEqual, relabel.DropEqual}, rule.config.Action)
	})
}

// Same reports whether another has the same text.
func (r *Relabelling) Same(o *Relabelling) bool {
	return r.DropSeries.text == o.DropSeries.text && r.Rules.text == o.Rules.text && r.DropLabels.text == o.DropLabels.text
}

// Apply changes the labels in a builder, and reports whether their series is kept.
func (r *Relabelling) Apply(series *labels.Builder) (keep bool) {
	for _, matchers := range r.DropSeries.items {
		if !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches(series.Get(m.Name)) }) {
			return false
		}
	}
	for _, rule := range r.Rules.items {
		if !relabel.ProcessBuilder(series, rule.config) {
			return false
		}
	}
	for _, name := range r.DropLabels.items {
		series.Del(string(name))
	}
	return true
}

// List is a limit that has several items. It keeps their text, since Prometheus prints a relabelling rule without its empty strings.
type List[T any] struct {
	items []T
	text  string
}

// MarshalJSON implements json.Marshaler.
func (l List[T]) MarshalJSON() ([]byte, error) {
	if len(l.items) == 0 {
		return []byte("[]"), nil
	}
	return []byte(l.text), nil
}

// UnmarshalYAML decodes the items from their JSON, so that a stored list means what the one that was typed did.
func (l *List[T]) UnmarshalYAML(n *yaml.Node) error {
	if n.Kind != yaml.SequenceNode {
		return fmt.Errorf("line %d: this limit takes a list, as in [a, b]", n.Line)
	}
	text, err := appendJSON(nil, n)
	var items []T
	if err == nil {
		decoder := yaml.NewDecoder(bytes.NewReader(text))
		decoder.KnownFields(true)
		err = decoder.Decode(&items)
	}
	if err != nil {
		return fmt.Errorf("the list at line %d: %s", n.Line, strings.ReplaceAll(err.Error(), "line 1: ", ""))
	}
	*l = List[T]{items, string(text)}
	return nil
}

// appendJSON keeps each scalar as it was typed, where decoding would turn a replacement of 1.0 into 1.
func appendJSON(to []byte, n *yaml.Node) (_ []byte, err error) {
	switch {
	case len(to) > maxValueBytes:
		return nil, errLongValue
	case n.Kind == yaml.AliasNode:
		return appendJSON(to, n.Alias)
	case n.Tag == "!!null":
		return nil, errors.New(`a value is missing; write "" for an empty one`)
	case (n.Tag == "!!int" || n.Tag == "!!bool") && json.Valid([]byte(n.Value)):
		return append(to, n.Value...), nil
	case n.Kind == yaml.ScalarNode:
		quoted, err := json.Marshal(n.Value)
		return append(to, quoted...), err
	}
	brackets, separators := "[]", ",,"
	if n.Kind == yaml.MappingNode {
		brackets, separators = "{}", ",:"
	}
	to = append(to, brackets[0])
	for i, child := range n.Content {
		if i > 0 {
			to = append(to, separators[i%2])
		}
		if to, err = appendJSON(to, child); err != nil {
			return nil, err
		}
	}
	return append(to, brackets[1]), nil
}

type selector []*labels.Matcher

// UnmarshalText refuses a selector that would drop series for lacking labels, as one that matches all does.
func (s *selector) UnmarshalText(text []byte) error {
	matchers, err := parser.NewParser(parser.Options{}).ParseMetricSelector(string(text))
	if err != nil {
		return fmt.Errorf("%.80q is no selector: %w", text, err)
	} else if !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches("") }) {
		return fmt.Errorf("the selector %.80q needs a matcher that does not match the empty string", text)
	}
	*s = matchers
	return nil
}

type relabelRule struct{ config *relabel.Config }

// UnmarshalYAML has the older form, which passes on the refusal of unknown keys.
func (r *relabelRule) UnmarshalYAML(unmarshal func(any) error) error {
	r.config = new(relabel.Config)
	if err := unmarshal(r.config); err != nil {
		return err
	}
	return r.config.Validate(model.UTF8Validation)
}

type droppedLabel string

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *droppedLabel) UnmarshalText(text []byte) error {
	if name := string(text); !model.UTF8Validation.IsValidLabelName(name) || name == model.MetricNameLabel || strings.Contains(name, ",") {
		return fmt.Errorf("drop_labels takes the name of one label in each item, other than __name__, and not %.60q", name)
	}
	*d = droppedLabel(text)
	return nil
}
