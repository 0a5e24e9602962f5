// Package limits holds each tenant's limits: those of the node's file, which it reloads,
// and those that are set for the whole cluster. Package quota keeps the counts.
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
	"github.com/corvane-telemetry/stemma/internal/node/quota"
)

// Limits is what one tenant may do. A zero turns a write limit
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
	RuleOutageWait  model.Duration `yaml:"rule_outage_wait" json:"rule_outage_wait"`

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
	tenants  map[string]entry
}

// entry is a tenant's limits in a file. own has the keys that it gives, and does not take from the default.
type entry struct {
	Limits
	own map[quota.Limit]any
}

// of returns a tenant's limits, and whether its rate counts across the cluster. A tenant's own limit goes
// before a default, and one that is set for the cluster before the file's.
func (c *config) of(tenant string, set map[quota.Setting]uint32) (_ Limits, sharedRate bool) {
	e, ok := c.tenants[tenant]
	if !ok {
		e.Limits = c.fallback
	}
	apply := func(limit quota.Limit, to *uint32) bool {
		value, ok := set[quota.Setting{Tenant: tenant, Limit: limit}]
		if !ok && e.own[limit] == nil {
			value, ok = set[quota.Setting{Tenant: quota.Defaults, Limit: limit}]
		}
		if ok {
			*to = value
		}
		return ok
	}
	apply(quota.ActiveSeries, &e.ActiveSeries)
	apply(quota.BurstRows, &e.BurstRows)
	sharedRate = apply(quota.RowsPerSecond, &e.RowsPerSecond)
	return e.Limits, sharedRate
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

	c := &config{fallback: strict.Default, tenants: map[string]entry{}}
	for _, name := range slices.Sorted(maps.Keys(entries.Tenants)) {
		e, node := entry{Limits: c.fallback}, entries.Tenants[name]
		if err := errors.Join(tenant.Check(name), node.Decode(&e.Limits), node.Decode(&e.own)); err != nil {
			return nil, fmt.Errorf("line %d: %w", node.Line, err)
		}
		c.tenants[name] = e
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
