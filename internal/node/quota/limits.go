package quota

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"strings"

	"github.com/prometheus/common/model"
	"go.yaml.in/yaml/v3"
)

// Limits is what one tenant may do. A zero turns a write limit
// off, and leaves a limit on queries or rules at the node's default.
type Limits struct {
	ActiveSeries  uint32 `yaml:"active_series" json:"active_series"`
	RowsPerSecond uint32 `yaml:"rows_per_second" json:"rows_per_second"`
	// BurstRows is how many rows a tenant that was quiet may send at once. It
	// defaults to ten seconds' worth.
	BurstRows       uint32 `yaml:"burst_rows" json:"burst_rows"`
	SeriesPerMetric uint32 `yaml:"max_global_series_per_metric" json:"max_global_series_per_metric"`
	LabelLimits     `yaml:",inline"`
	Relabelling     `yaml:",inline"`

	QuerySamples      uint32         `yaml:"query_samples" json:"query_samples"`
	QuerySeries       uint32         `yaml:"query_series" json:"query_series"`
	ConcurrentQueries uint32         `yaml:"concurrent_queries" json:"concurrent_queries"`
	QueryTimeout      model.Duration `yaml:"query_timeout" json:"query_timeout"`
	BlockedQueries    Blocked        `yaml:"blocked_queries" json:"blocked_queries"`

	RuleGroups      uint32         `yaml:"rule_groups" json:"rule_groups"`
	RulesPerGroup   uint32         `yaml:"rules_per_group" json:"rules_per_group"`
	MinRuleInterval model.Duration `yaml:"min_rule_interval" json:"min_rule_interval"`
	RuleOutageWait  model.Duration `yaml:"rule_outage_wait" json:"rule_outage_wait"`

	// ReplicaLabel names the agent of a pair, if __replica__ does not. SeparateReplicas shows each agent's own series.
	// They decide what answers are, and a node answers before it has read what commands have set. So only a file has them.
	ReplicaLabel     LabelName `yaml:"replica_label" json:"replica_label" only:"file"`
	SeparateReplicas bool      `yaml:"separate_replicas" json:"separate_replicas" only:"file"`
}

// CountsSeries reports whether some limit needs the tenant's active series.
func (l *Limits) CountsSeries() bool { return l.ActiveSeries != 0 || l.SeriesPerMetric != 0 }

// LabelLimits limits the labels of one series.
type LabelLimits struct {
	LabelsPerSeries uint32 `yaml:"labels_per_series" json:"labels_per_series"`
	LabelNameBytes  uint32 `yaml:"label_name_bytes" json:"label_name_bytes"`
	LabelValueBytes uint32 `yaml:"label_value_bytes" json:"label_value_bytes"`
}

// LabelName is the name of a label other than the metric's.
type LabelName string

// UnmarshalYAML refuses what would quietly match no label, such as a list of names in one string.
func (l *LabelName) UnmarshalYAML(n *yaml.Node) error {
	if !model.LegacyValidation.IsValidLabelName(n.Value) || n.Value == model.MetricNameLabel {
		return fmt.Errorf("line %d: replica_label takes one label other than __name__, in letters, digits and _; "+
			"to join no series, write separate_replicas: true", n.Line)
	}
	*l = LabelName(n.Value)
	return nil
}

// Limit names one of the Limits, by its key in a limits file.
type Limit string

// The limits that the code names.
const (
	ActiveSeries   Limit = "active_series"
	RowsPerSecond  Limit = "rows_per_second"
	BurstRows      Limit = "burst_rows"
	DropSeries     Limit = "drop_series"
	RelabelRules   Limit = "metric_relabel_configs"
	BlockedQueries Limit = "blocked_queries"
)

// Names lists the limits that a command can set, and fieldOf has the place of each in Limits.
var Names, fieldOf = func() (names []Limit, fields map[Limit][]int) {
	fields = map[Limit][]int{}
	for _, f := range reflect.VisibleFields(reflect.TypeFor[Limits]()) {
		if name := Limit(f.Tag.Get("yaml")); !f.Anonymous && f.Tag.Get("only") != "file" {
			names, fields[name] = append(names, name), f.Index
		}
	}
	return names, fields
}()

// IsList reports whether l names a limit whose value is a list.
func (l Limit) IsList() bool { return fieldOf[l] != nil && l.None() == "[]" }

func (l *Limits) field(limit Limit) reflect.Value {
	return reflect.ValueOf(l).Elem().FieldByIndex(fieldOf[limit])
}

// Value is that of one limit, in JSON, which a limits file takes too. The empty Value leaves a limit unset.
type Value string

// maxValueBytes bounds one that a command sets, since every node holds them all.
const maxValueBytes = 32 << 10

var errLongValue = fmt.Errorf("it is over the limit of %d bytes", maxValueBytes)

// MarshalJSON implements json.Marshaler.
func (v Value) MarshalJSON() ([]byte, error) { return []byte(v), nil }

// UnmarshalJSON implements json.Unmarshaler.
func (v *Value) UnmarshalJSON(text []byte) error {
	var compact bytes.Buffer
	err := json.Compact(&compact, text)
	*v = Value(compact.String())
	return err
}

// Set gives a limit the value of some YAML. After an error the limit is as it was.
func (l *Limits) Set(limit Limit, text string) error {
	if fieldOf[limit] == nil {
		return fmt.Errorf("there is no limit %.40q", limit)
	}
	if list, ok := reflect.TypeAssert[interface{ reuse(string) bool }](l.field(limit).Addr()); ok && list.reuse(text) {
		return nil
	}
	if json.Valid([]byte(text)) {
		text = jsonAsYAML(text)
	}
	document, err := OnlyDocument([]byte(text))
	if err != nil {
		return err
	} else if document == nil {
		return errors.New("the value is empty")
	}
	entry := &yaml.Node{Kind: yaml.MappingNode, Content: []*yaml.Node{{Kind: yaml.ScalarNode, Value: string(limit)}, document.Content[0]}}
	var parsed Limits
	if value := entry.Content[1]; parsed.field(limit).CanUint() && value.Tag == "!!str" {
		return errNotPlain(value)
	} else if err := CheckNumbers(entry); err != nil {
		return err
	} else if err := entry.Decode(&parsed); err != nil {
		return err
	}
	l.field(limit).Set(parsed.field(limit))
	return nil
}

// ParseValue checks the YAML of a limit, and returns it as it is stored.
func ParseValue(limit Limit, text string) (Value, error) {
	var parsed Limits
	if err := parsed.Set(limit, text); err != nil {
		return "", err
	}
	encoded, err := json.Marshal(parsed.field(limit).Interface())
	if err == nil && len(encoded) > maxValueBytes {
		err = errLongValue
	}
	return Value(encoded), err
}

// None returns the value that turns a limit off, or leaves it at the node's own default.
func (l Limit) None() Value {
	encoded, _ := json.Marshal(new(Limits).field(l).Interface()) // no zero fails
	return Value(encoded)
}

// Text returns the value for a person.
func (v Value) Text() string {
	if v == "0" || v == "[]" {
		return "none"
	}
	return strings.Trim(string(v), `"`)
}
