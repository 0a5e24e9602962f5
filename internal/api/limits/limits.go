// Package limits holds each tenant's limits: those of the node's file, which it reloads,
// and those that are set for the whole cluster. Package quota keeps the counts.
package limits

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"go.yaml.in/yaml/v3"

	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/quota"
)

// config is a parsed limits file. It is immutable.
type config struct {
	fallback quota.Limits
	tenants  map[string]entry
}

// entry is a tenant's limits in a file. own has the keys that it gives, and does not take from the default.
type entry struct {
	quota.Limits
	own map[quota.Limit]any
}

// parse reads a limits file. A tenant's entry overrides the default key by key.
func parse(text []byte) (*config, error) {
	document, err := quota.OnlyDocument(text)
	if err != nil {
		return nil, err
	} else if document == nil { // a file caught while it is being rewritten must not lift every limit
		return nil, errors.New(`the file is empty: write "default: {}" for no limits`)
	}
	if err := quota.CheckNumbers(document); err != nil {
		return nil, err
	}
	// This pass finds misspelt keys, which decoding a Node would let by.
	var strict struct {
		Default quota.Limits            `yaml:"default"`
		Tenants map[string]quota.Limits `yaml:"tenants"`
	}
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	if err := decoder.Decode(&strict); err != nil {
		return nil, err
	}
	var entries struct {
		Tenants map[string]yaml.Node `yaml:"tenants"`
	}
	quoteKeys(document)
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

// quoteKeys makes each key under n a string. YAML would skip a tenant named null, and would let a merged 1001 override the file's own.
func quoteKeys(n *yaml.Node) {
	for i, child := range n.Content {
		if n.Kind == yaml.MappingNode && i%2 == 0 && child.Kind == yaml.ScalarNode && child.Tag != "!!merge" {
			child.Tag = "!!str"
		}
		quoteKeys(child)
	}
}
