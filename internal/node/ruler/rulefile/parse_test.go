package rulefile_test

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-telemetry/stemma/internal/node/ruler/rulefile"
)

const ordinary = `groups:
  - name: api
    interval: 30s
    query_offset: 1m
    limit: 10
    labels: {team: pay}
    rules:
      - record: job:up:sum
        expr: sum by (job) (up)
      - &down
        alert: Down
        expr: up == 0
        for: 5m
        keep_firing_for: 1m
        labels: {severity: page, code: 500}
        annotations:
          summary: "{{ $labels.job }} is down"
      - <<: *down
        alert: StillDown
`

func TestAFileIsReadAsPeopleSaveIt(t *testing.T) {
	want, err := rulefile.Parse([]byte(ordinary), rulefile.Limits{})
	require.NoError(t, err)
	g := want.Groups[0]
	require.Equal(t, []time.Duration{30 * time.Second, time.Minute}, []time.Duration{g.Every(), g.Offset()})
	require.Equal(t, map[string]string{"team": "pay", "severity": "page", "code": "500"}, g.LabelsOf(&g.Rules[2]))

	alone, err := rulefile.Marshal(g)
	require.NoError(t, err)
	for name, text := range map[string]string{
		"Windows":       "\ufeff" + strings.ReplaceAll(ordinary, "\n", "\r\n"),
		"marks":         "---\n# rules\n" + ordinary + "---\n",
		"a single one":  string(alone),
		"Mimir's delay": strings.Replace(ordinary, "query_offset: 1m", "evaluation_delay: 1m\n    source_tenants: []", 1),
	} {
		got, err := rulefile.Parse([]byte(text), rulefile.Limits{})
		require.NoError(t, err, name)
		require.Equal(t, want, got, name)
	}
}

func TestAMistakeIsNamedWithItsLine(t *testing.T) {
	for _, c := range []struct{ old, new, want string }{
		{"interval: 30s", "interval: 30", "line 3: interval: "},
		{"interval: 30s", "interval: 10ms", "line 3: group \"api\": the interval must be from 5s"},
		{"interval: 30s", "intervall: 30s", `line 3: a group has no field "intervall"`},
		{"limit: 10", "limit: many", "line 5: limit: a whole number is expected"},
		{"limit: 10", "source_tenants: [other]", "line 5: group \"api\": source_tenants is not supported"},
		{"limit: 10", "interval: 1m", `line 5: "interval" is given twice`},
		{"name: api", "name: ''", "line 2: group \"\": the name is missing"},
		{"team: pay", "__name__: pay", "line 6: "},
		{"sum by (job) (up)", "sum by (job (up)", `line 9: group "api", rule "job:up:sum": expr: `},
		{"sum by (job) (up)", "up\n        for: 1m", "line 8: group \"api\", rule \"job:up:sum\": invalid field 'for'"},
		{"sum by (job) (up)", `{job="a"}`, "line 9: expr: text is expected; put quotes"},
		{"record: job:up:sum", "labels: {}", "line 8: group \"api\", rule \"\": one of 'record' or 'alert' must be set"},
		{"$labels.job }}", "$label.job }}", "line 17: group \"api\", rule \"Down\": summary: "},
		{`"{{ $labels.job }} is down"`, "{{ $labels.job }}", "line 17: put quotes"},
		{"        for: 5m", "\tfor: 5m", "line 1"},
		{"      - <<", "      - *down\n      - <<", "line 7: group \"api\": 4 rules are over the limit rules_per_group=3"},
		{"StillDown\n", "StillDown\n  - name: api\n", "line 20: group \"api\": the group on line 2 has that name too"},
		{"groups:", "kind: PrometheusRule\ngroups:", `line 1: a rule file has no field "kind"`},
		{"is down", strings.Repeat("x", rulefile.MaxTemplateBytes), "line 17: group \"api\", rule \"Down\": summary: its 16402 bytes are over the limit"},
		{"is down", strings.Repeat("x", rulefile.MaxGroupBytes), "the group is over the limit of 256 KiB"},
		{ordinary, "- a\n", "line 1: a rule file is expected here"},
	} {
		_, err := rulefile.Parse([]byte(strings.Replace(ordinary, c.old, c.new, 1)), rulefile.Limits{RulesPerGroup: 3, MinInterval: 5 * time.Second})
		require.ErrorContains(t, err, c.want, "%.100s", c.new)
	}
}

func TestAliasesCannotMultiplyAFile(t *testing.T) {
	text := "groups:\n- name: g\n  rules: &rules\n  - &r {record: r, expr: up, labels: {a: " + strings.Repeat("x", 2000) + "}}\n" + strings.Repeat("  - *r\n", 100)
	var more strings.Builder
	for i := range 40 {
		fmt.Fprintf(&more, "- {name: g%d, rules: *rules}\n", i)
	}
	_, err := rulefile.Parse([]byte(text+more.String()), rulefile.Limits{})
	require.Regexp(t, "over the limit of 4 MiB|excessive aliasing", err)
}

func TestAnyTextComesBackAsItWentIn(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		text := rulefile.Text(rapid.OneOf(rapid.StringMatching(`[ \t\n\r:#<a\x{85}\x{2028}\x{feff}-]{1,6}`), rapid.SampledFrom([]string{"null", "~", "1", "<<", "yes"})).Draw(t, "text"))
		g := rulefile.Group{Name: "g", Rules: []rulefile.Rule{{Alert: text, Expr: "up", Annotations: map[rulefile.Text]rulefile.Text{text: text}}}}
		encoded, err := rulefile.Marshal(rulefile.File{Groups: []rulefile.Group{g}})
		require.NoError(t, err)
		file, err := rulefile.Parse(encoded, rulefile.Limits{})
		require.NoError(t, err, "%q", encoded)
		require.Equal(t, g, file.Groups[0], "%q", encoded)
	})
}

// FuzzParse checks that whatever is taken is stored, and given back, without a change.
func FuzzParse(f *testing.F) {
	f.Add([]byte(ordinary))
	f.Fuzz(func(t *testing.T, text []byte) {
		file, err := rulefile.Parse(text, rulefile.Limits{})
		if err != nil {
			require.Regexp(t, `^line \d+: `, err)
			return
		}
		stored, err := json.Marshal(file.Groups)
		require.NoError(t, err)
		var loaded rulefile.File
		require.NoError(t, json.Unmarshal(stored, &loaded.Groups))
		shown, err := rulefile.Marshal(loaded)
		require.NoError(t, err)
		again, err := rulefile.Parse(shown, rulefile.Limits{})
		require.NoError(t, err, "%q", shown)
		storedAgain, err := json.Marshal(again.Groups)
		require.NoError(t, err)
		require.JSONEq(t, string(stored), string(storedAgain))
	})
}

func TestARulesOwnLabelBeatsAMergedOne(t *testing.T) {
	file, err := rulefile.Parse([]byte(`
name: g
rules:
  - {alert: A, expr: up, labels: &common {severity: ticket, team: db}}
  - {alert: B, expr: up, labels: {<<: *common, severity: page}, annotations: {team: web, <<: *common}}
`), rulefile.Limits{})
	require.NoError(t, err)
	rule := file.Groups[0].Rules[1]
	require.Equal(t, map[string]string{"severity": "page", "team": "db"}, rulefile.Strings(rule.Labels))
	require.Equal(t, map[string]string{"severity": "ticket", "team": "web"}, rulefile.Strings(rule.Annotations))
}

func TestATemplatePaysForCompilingItsExpressions(t *testing.T) {
	for text, want := range map[string]error{
		`{{ match "` + strings.Repeat("a", 1024) + `" "" }}`: nil,
		`{{ match "` + strings.Repeat("a", 1025) + `" "" }}`: rulefile.ErrTooCostly,
		`{{ range 100 }}{{ match "a{10}" "" }}{{ end }}`:     nil,
		`{{ range 100 }}{{ match "a{1000}" "" }}{{ end }}`:   rulefile.ErrTooCostly,
	} {
		_, err := expand(t, text)
		require.ErrorIs(t, err, want, "%.100s", text)
	}
}

func TestAReplacementPaysForEachSearch(t *testing.T) {
	text := strings.Repeat("a", 8000)
	_, err := expand(t, `{{ reReplaceAll "b|a" "" "`+text+`" }}`)
	require.NoError(t, err)
	_, err = expand(t, `{{ reReplaceAll "a*b|a" "" "`+text+`" }}`)
	require.ErrorIs(t, err, rulefile.ErrTooCostly)
}

func TestATemplateEndsWithItsContext(t *testing.T) {
	compiled, err := rulefile.NewTemplate(`{{ range 100 }}{{ . }}{{ end }}`)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, _, err = compiled.Expand(ctx, scope)
	require.ErrorIs(t, err, context.Canceled)
}

func TestATemplatesDepthIsBounded(t *testing.T) {
	const shorten = `{{ define "a" }}{{ if . }}{{ template "a" slice . 1 }}{{ end }}{{ end }}`
	for text, want := range map[string]error{
		shorten + `{{ range 9 }}{{ template "a" "` + strings.Repeat("x", 100) + `" }}{{ end }}`: nil,
		shorten + `{{ template "a" "` + strings.Repeat("x", 300) + `" }}`:                       rulefile.ErrTooCostly,
		`{{ if 0 }}` + strings.Repeat(`{{ else if 0 }}`, 400) + `{{ end }}`:                     nil,
		`{{ ` + strings.Repeat("(", 2000) + "1" + strings.Repeat(")", 2000) + ` }}`:             rulefile.ErrTooCostly,
	} {
		_, err := expand(t, text)
		require.ErrorIs(t, err, want, "%.100s", text)
	}
}
