// Package rulefile reads, checks and writes Prometheus's rule files, and expands their templates within bounds. It does no I/O.
package rulefile

import (
	"bytes"
	"cmp"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"go.yaml.in/yaml/v3"
)

// DefaultInterval is that of a group which names none.
const DefaultInterval = time.Minute

// Group is rules that are evaluated in order, at one time. Its JSON is a stored format: docs/formats/rule-groups.md.
type Group struct {
	Name        Text            `yaml:"name" json:"name"`
	Interval    model.Duration  `yaml:"interval,omitempty" json:"interval,omitempty"`
	QueryOffset *model.Duration `yaml:"query_offset,omitempty" json:"query_offset,omitempty"`
	Limit       int             `yaml:"limit,omitempty" json:"limit,omitempty"`
	Labels      map[Text]Text   `yaml:"labels,omitempty" json:"labels,omitempty"`
	Rules       []Rule          `yaml:"rules" json:"rules"`
}

// Rule is a recording rule or an alerting rule.
type Rule struct {
	Record        Text           `yaml:"record,omitempty" json:"record,omitempty"`
	Alert         Text           `yaml:"alert,omitempty" json:"alert,omitempty"`
	Expr          Text           `yaml:"expr" json:"expr"`
	For           model.Duration `yaml:"for,omitempty" json:"for,omitempty"`
	KeepFiringFor model.Duration `yaml:"keep_firing_for,omitempty" json:"keep_firing_for,omitempty"`
	Labels        map[Text]Text  `yaml:"labels,omitempty" json:"labels,omitempty"`
	Annotations   map[Text]Text  `yaml:"annotations,omitempty" json:"annotations,omitempty"`
}

// Text is a string that comes back from YAML as it went in.
type Text string

// MarshalYAML quotes what the library would write as a block that it cannot read, or as a merge key.
func (t Text) MarshalYAML() (any, error) {
	if s := string(t); s == "<<" || strings.TrimSpace(s) == "" || !strings.HasPrefix(s, strings.TrimSpace(s)) {
		return &yaml.Node{Kind: yaml.ScalarNode, Tag: "!!str", Style: yaml.DoubleQuotedStyle, Value: s}, nil
	}
	return string(t), nil
}

// Every returns the time between two evaluations.
func (g *Group) Every() time.Duration { return cmp.Or(time.Duration(g.Interval), DefaultInterval) }

// Offset returns how long before an evaluation its queries and rows are dated.
func (g *Group) Offset() time.Duration {
	if g.QueryOffset == nil {
		return 0
	}
	return time.Duration(*g.QueryOffset)
}

// LabelsOf returns a rule's labels, over those of the group.
func (g *Group) LabelsOf(r *Rule) map[string]string { return Strings(g.Labels, r.Labels) }

// Strings merges maps. The later ones win.
func Strings(sets ...map[Text]Text) map[string]string {
	merged := map[string]string{}
	for _, set := range sets {
		for name, value := range set {
			merged[string(name)] = string(value)
		}
	}
	return merged
}

// Marshal writes groups, or anything made of them, as YAML.
func Marshal(v any) ([]byte, error) {
	var out bytes.Buffer
	encoder := yaml.NewEncoder(&out)
	encoder.SetIndent(2)
	err := cmp.Or(encoder.Encode(v), encoder.Close())
	return out.Bytes(), err
}
