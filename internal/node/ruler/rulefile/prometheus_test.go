package rulefile_test

import (
	"bytes"
	"log/slog"
	"regexp"
	"strings"
	"testing"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/rulefmt"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/node/ruler/rulefile"
)

func oneRule(fields string) string { return "groups:\n- name: g\n  rules:\n  - {" + fields + "}\n" }

// oddFiles are all taken by promtool. Each has the warning that it gets here, if any.
var oddFiles = map[string]string{
	"": "", "\n": "", "# nothing\n": "", "---": "", "---\n...\n": "", "null\n": "", "~": "", "\ufeff": "", "---\n---\n": "",
	"{}": "", "groups:": "", "groups: []": "", "groups:\n-\n- name: g\n- null\n": "",
	"groups: [{name: 1, interval: 0s, limit: -1, query_offset: , labels: , rules: }]": "",
	"groups:\n- name: g\n  rules:\n  - &none\n  - {record: r, expr: up}\n  - *none\n": "",

	oneRule("record: 1, expr: 1.50, for: 0, labels: {1: 010, b: , c: yes, d: 2026-01-01}"): "",
	oneRule("alert: A, record: , expr: up, for: , labels: {a: !!binary aGk=}"):             "",

	oneRule("record: r, expr: 'up[5m]'"): `line 4: group "g", rule "r": expr gives a range vector`,
	oneRule(`alert: A, expr: '"text"'`):  "expr gives a string",
	ordinary + "---\n" + ordinary:        "line 20: a second document begins",
	ordinary + "---\n[":                  "the rest of the file is left out",

	"groups: [{name: g, labels: {a: '{{'}, rules: [{record: r, expr: up}, {alert: A, expr: up}]}]": `rule "A": the group's label a is`,
}

// asPromtool reads a file with the code behind `promtool check rules`.
func asPromtool(text []byte) (*rulefmt.RuleGroups, []error) {
	return rulefmt.Parse(text, false, model.UTF8Validation, rulefile.Parser, slog.New(slog.DiscardHandler))
}

func requireSameRules(t *testing.T, want *rulefmt.RuleGroups, got *rulefile.File) {
	require.Len(t, got.Groups, len(want.Groups))
	for i, theirs := range want.Groups {
		g := got.Groups[i]
		require.Equal(t, []any{theirs.Name, theirs.Interval, theirs.QueryOffset, max(theirs.Limit, 0), len(theirs.Rules), len(theirs.Labels)},
			[]any{string(g.Name), g.Interval, g.QueryOffset, g.Limit, len(g.Rules), len(g.Labels)})
		for j, rule := range theirs.Rules {
			r := g.Rules[j]
			require.Equal(t, []any{rule.Record, rule.Alert, rule.Expr, rule.For, rule.KeepFiringFor, len(rule.Annotations)},
				[]any{string(r.Record), string(r.Alert), string(r.Expr), r.For, r.KeepFiringFor, len(r.Annotations)})
			require.Subset(t, g.LabelsOf(&r), rule.Labels)
			require.Subset(t, rulefile.Strings(r.Annotations), rule.Annotations)
			for _, text := range g.LabelsOf(&r) {
				_, err := rulefile.NewTemplate(text)
				require.True(t, err == nil || r.Alert == "", "the group would not run: %v", err)
			}
		}
	}
}

func TestOddFilesLoadAsInPrometheus(t *testing.T) {
	for text, warning := range oddFiles {
		want, mistakes := asPromtool([]byte(text))
		require.Empty(t, mistakes, text)
		got, err := rulefile.Parse([]byte(text), rulefile.Limits{})
		require.NoError(t, err, text)
		requireSameRules(t, want, got)
		require.Equal(t, warning == "", len(got.Warnings) == 0, "%s: %v", text, got.Warnings)
		require.Contains(t, strings.Join(got.Warnings, "\n"), warning)
	}
}

// FuzzAsPromtool checks that only a limit in the manual refuses a file that promtool takes.
func FuzzAsPromtool(f *testing.F) {
	overALimit := regexp.MustCompile(`over the limit|the interval must be from|part of a URL|control character|not UTF-8`)
	f.Add([]byte(ordinary))
	for text := range oddFiles {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		want, mistakes := asPromtool(text)
		if len(mistakes) > 0 {
			return
		}
		got, err := rulefile.Parse(text, rulefile.Limits{})
		switch {
		case len(want.Groups) == 0 && (bytes.Contains(text, []byte("---")) || bytes.Contains(text, []byte("..."))):
			// After an empty first document, Prometheus reads no other.
		case err != nil:
			require.Regexp(t, overALimit, err)
		default:
			requireSameRules(t, want, got)
		}
	})
}
