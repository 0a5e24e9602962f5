package rulesapi

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/prometheus/common/model"

	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

// Client calls a node about one tenant's rules.
type Client struct {
	Node   *adminapi.Client
	Tenant string
}

func (c Client) call(ctx context.Context, method, path string, body []byte) (reply []byte, warnings []string, _ error) {
	resp, err := c.Node.AsTenant(ctx, c.Tenant, method, path, "", bytes.NewReader(body))
	if err != nil {
		return nil, nil, err
	}
	defer resp.Body.Close()
	for _, header := range resp.Header.Values("Warning") {
		warnings = append(warnings, strings.Trim(strings.TrimPrefix(header, warningCode), `"`))
	}
	reply, err = io.ReadAll(resp.Body)
	return reply, warnings, err
}

func pathOf(names ...string) string {
	path := []string{Prefix}
	for _, name := range names {
		if name != "" {
			path = append(path, url.PathEscape(name))
		}
	}
	return strings.Join(path, "/")
}

// Load creates or replaces the groups of a file.
func (c Client) Load(ctx context.Context, namespace string, file []byte) error {
	return c.change(ctx, http.MethodPost, pathOf(namespace), file)
}

// Get returns the YAML of a group. With an empty name it is that of a namespace, and with two that of all.
// The warnings name losses that may have undone changes.
func (c Client) Get(ctx context.Context, namespace, group string) (text []byte, warnings []string, _ error) {
	return c.call(ctx, http.MethodGet, pathOf(namespace, group), nil)
}

// Delete removes a group, or with an empty name all those of a namespace.
func (c Client) Delete(ctx context.Context, namespace, group string) error {
	return c.change(ctx, http.MethodDelete, pathOf(namespace, group), nil)
}

// State is every group of a tenant, with the outcome of its last evaluation.
type State struct{ Reply[Groups] }

// State returns the tenant's.
func (c Client) State(ctx context.Context) (state State, _ error) {
	text, _, err := c.call(ctx, http.MethodGet, "/api/v1/rules", nil)
	if err != nil {
		return state, err
	}
	return state, json.Unmarshal(text, &state)
}

// Print writes a line for each group, and then each rule's error.
func (s State) Print(w io.Writer) {
	table, notes := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0), s.Warnings
	if len(s.Data.Groups) > 0 {
		fmt.Fprintln(table, "NAMESPACE\tGROUP\tRULES\tEVERY\tHEALTH\tFIRING\tPENDING\tNODE\tEVALUATED")
	} else if !s.Partial {
		fmt.Fprintln(table, "The tenant has no rule groups.")
	}
	for _, g := range s.Data.Groups {
		health, alerts, evaluated := "ok", map[string]int{}, "not yet"
		for _, r := range g.Rules {
			if r.Health != "ok" && health != "err" {
				health = r.Health
			}
			for i := 0; r.Alerting != nil && i < len(r.Alerts); i++ {
				alerts[r.Alerts[i].State]++
			}
			for _, note := range append(r.Warnings, r.LastError) {
				if note != "" {
					notes = append(notes, fmt.Sprintf("%s/%s, rule %s: %s", g.File, g.Name, r.Name, note))
				}
			}
		}
		if !g.LastEvaluation.IsZero() {
			evaluated = g.LastEvaluation.Format(time.RFC3339)
		}
		every := model.Duration(g.Interval * float64(time.Second))
		fmt.Fprintf(table, "%s\t%s\t%d\t%v\t%s\t%d\t%d\t%s\t%s\n", g.File, g.Name, len(g.Rules), every, health, alerts["firing"], alerts["pending"], g.Evaluator, evaluated)
	}
	_ = table.Flush() // it is for a person
	for _, note := range notes {
		fmt.Fprintln(w, note)
	}
}
