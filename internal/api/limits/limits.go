// Package limits holds each tenant's limits, reloads them from a file, and
// keeps the counts that the write limits need.
//
// Each node enforces the limits on the requests that it receives. Nodes share
// no counts, so no limit adds a dependency to the write path.
package limits

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/prometheus/common/model"
	"go.yaml.in/yaml/v3"

	"github.com/corvane-telemetry/stemma/internal/core/tenant"
)

// Limits is what one tenant may do on one node. A zero turns a write limit
// off, and leaves a limit on queries or rules at the node's default.
type Limits struct {
	RowsPerSecond uint32 `yaml:"rows_per_second" json:"rows_per_second"`
	// BurstRows is how many rows a tenant that was quiet may send at once. It
	// defaults to ten seconds' worth.
	BurstRows    uint32 `yaml:"burst_rows" json:"burst_rows"`
	ActiveSeries uint32 `yaml:"active_series" json:"active_series"`
	Labels       `yaml:",inline"`

	QuerySamples      uint32         `yaml:"query_samples" json:"query_samples"`
	QuerySeries       uint32         `yaml:"query_series" json:"query_series"`
	ConcurrentQueries uint32         `yaml:"concurrent_queries" json:"concurrent_queries"`
	QueryTimeout      model.Duration `yaml:"query_timeout" json:"query_timeout"`

	RuleGroups      uint32         `yaml:"rule_groups" json:"rule_groups"`
	RulesPerGroup   uint32         `yaml:"rules_per_group" json:"rules_per_group"`
	MinRuleInterval model.Duration `yaml:"min_rule_interval" json:"min_rule_interval"`

	// ReplicaLabel names the agent of a pair, if __replica__ does not. SeparateReplicas shows each agent's own series.
	ReplicaLabel     LabelName `yaml:"replica_label" json:"replica_label"`
	SeparateReplicas bool      `yaml:"separate_replicas" json:"separate_replicas"`
}

// Labels limits the labels of one series.
type Labels struct {
	LabelsPerSeries uint32 `yaml:"labels_per_series" json:"labels_per_series"`
	LabelNameBytes  uint32 `yaml:"label_name_bytes" json:"label_name_bytes"`
	LabelValueBytes uint32 `yaml:"label_value_bytes" json:"label_value_bytes"`
}

// config is a parsed limits file. It is immutable.
type config struct {
	fallback Limits
	tenants  map[string]Limits
}

func (c *config) of(tenant string) Limits {
	if limits, ok := c.tenants[tenant]; ok {
		return limits
	}
	return c.fallback
}

// parse reads a limits file. A tenant's entry overrides the default key by key.
func parse(text []byte) (*config, error) {
	document, err := onlyDocument(text)
	if err != nil {
		return nil, err
	}
	if err := checkNumbers(document); err != nil {
		return nil, err
	}
	// This pass finds misspelt keys, which decoding a Node would let by.
	var strict struct {
		Default Limits            `yaml:"default"`
		Tenants map[string]Limits `yaml:"tenants"`
	}
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	if err := decoder.Decode(&strict); err != nil {
		return nil, err
	}
	var entries struct {
		Tenants map[string]yaml.Node `yaml:"tenants"`
	}
	if err := document.Decode(&entries); err != nil {
		return nil, err
	}

	c := &config{fallback: strict.Default, tenants: map[string]Limits{}}
	for _, name := range slices.Sorted(maps.Keys(entries.Tenants)) {
		limits, entry := c.fallback, entries.Tenants[name]
		if err := errors.Join(tenant.Check(name), entry.Decode(&limits)); err != nil {
			return nil, fmt.Errorf("line %d: %w", entry.Line, err)
		}
		c.tenants[name] = limits
	}
	return c, nil
}

// onlyDocument returns a file's first YAML document, and refuses one after it, which would be ignored.
func onlyDocument(text []byte) (*yaml.Node, error) {
	var documents []*yaml.Node
	for decoder := yaml.NewDecoder(bytes.NewReader(text)); ; {
		document := new(yaml.Node)
		if err := decoder.Decode(document); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		if len(documents) > 0 && !isEmpty(document) {
			return nil, fmt.Errorf(`line %d: a second document begins; remove the "---" and merge the two`, document.Line)
		}
		documents = append(documents, document)
	}
	if len(documents) == 0 || isEmpty(documents[0]) {
		// A file caught while it is being rewritten must not lift every limit.
		return nil, errors.New(`the file is empty: write "default: {}" for no limits`)
	}
	return documents[0], nil
}

func isEmpty(document *yaml.Node) bool { return document.Content[0].Tag == "!!null" }
