package quota

import (
	"fmt"
	"strings"
	"testing"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/relabel"
	"github.com/stretchr/testify/require"
	prometheusyaml "go.yaml.in/yaml/v2"
	mimiryaml "go.yaml.in/yaml/v3"
	"pgregory.net/rapid"
)

var (
	spelledTexts = []string{
		"a", `''`, `"a b"`, "1.0", "007", "0x10", "1_000", "1e3", "yes", "True", "2001-01-01", "!!str 1", "!!binary YQ==", `'<<'`,
		`"\N"`, `"\x7f"`, `"\uFEFF\t"`, `"\U0001F600"`, `'\d+<é>'`, "$1", "*text", "~",
	}
	spelledValues = map[string][]string{
		"source_labels": {"[a, b]", "[]", "[*text, 1]", "*names", "null"},
		"modulus":       {"8", "010", "0x10", "1_000", "+8", "1e3", "8.0", "!!int '8'", "~"},
		"action":        {"replace", "DROP", "'keep'", "hashmod", "labeldrop"},
		"separator":     spelledTexts, "regex": spelledTexts, "replacement": spelledTexts, "target_label": spelledTexts,
	}
)

// drawRules spells a list whose later rules may merge the earlier ones.
func drawRules(t *rapid.T) string {
	text := "- &r0 {target_label: &text t, source_labels: &names [n]}\n"
	for i := range rapid.IntRange(1, 3).Draw(t, "rules") {
		earlier := func() string { return fmt.Sprint("*r", rapid.IntRange(0, i).Draw(t, "earlier")) }
		keys := rapid.Permutation([]string{"<<", "source_labels", "modulus", "action", "separator", "regex", "replacement", "target_label"}).Draw(t, "keys")
		keys = keys[:rapid.IntRange(1, 4).Draw(t, "count")]
		if !strings.Contains(fmt.Sprint(keys), "<<") {
			keys = append([]string{"<<"}, keys...)
		}
		for k, key := range keys {
			values := spelledValues[key]
			if key == "<<" {
				values = []string{earlier(), "[" + earlier() + ", " + earlier() + "]", "{target_label: inline}"}
			}
			keys[k] = key + ": " + rapid.SampledFrom(values).Draw(t, key)
		}
		if text += fmt.Sprint("- &r", i+1); rapid.Bool().Draw(t, "flow") {
			text += " {" + strings.Join(keys, ", ") + " }\n"
		} else {
			text += "\n  " + strings.Join(keys, " # a comment\r\n  ") + "\n"
		}
	}
	return text
}

func describeRule(c *relabel.Config) string {
	return fmt.Sprintf("%q %q %q %d %q %q %s", []model.LabelName(c.SourceLabels), c.Separator, c.Regex, c.Modulus, c.TargetLabel, c.Replacement, c.Action)
}

// loadRules does what Prometheus and Mimir do with their files, each with its own version of YAML. It returns nil if they refuse.
func loadRules(unmarshal func([]byte, any) error, text string) (rules []string) {
	var configs []*relabel.Config
	if unmarshal([]byte(text), &configs) != nil {
		return nil
	}
	for _, c := range configs {
		if c.Validate(model.UTF8Validation) != nil {
			return nil
		}
		rules = append(rules, describeRule(c))
	}
	return rules
}

func TestADrawnSpellingMeansWhatItDoesToPrometheusAndMimir(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		for range 20 {
			text := drawRules(t)
			prometheus, mimir := loadRules(prometheusyaml.UnmarshalStrict, text), loadRules(mimiryaml.Unmarshal, text)
			stored, err := ParseValue(RelabelRules, text)
			if err != nil {
				if prometheus != nil {
					require.Regexp(t, "put << first|(regex|separator|replacement): a value is missing", err, text)
				}
				continue
			}
			var limits Limits
			require.NoError(t, limits.Set(RelabelRules, string(stored)), text)
			var rules []string
			for _, rule := range limits.Rules.items {
				rules = append(rules, describeRule(rule.config))
			}
			require.Equal(t, mimir, rules, text)
			if prometheus != nil { // it refuses some keys that are both merged and given
				require.Equal(t, prometheus, rules, text)
			}
		}
	})
}

func TestAnEntryBlocksItsOwnTextWhateverItsRegexSays(t *testing.T) {
	var limits Limits
	require.NoError(t, limits.Set(BlockedQueries, "[{pattern: 'sum(rate(a[30d]))', regex: true}, {pattern: '.*y', regex: true}]"))
	require.Error(t, limits.BlockedQueries.Check("sum(rate(a[30d]))"))
	require.NoError(t, limits.BlockedQueries.Check("sum(rate(a[3d]))"))
}

func TestBlockedQueriesMayMergeKeys(t *testing.T) {
	stored, err := ParseValue(BlockedQueries, "- &b {pattern: a.*, regex: True, reason: 1.0}\n- {<<: *b, pattern: b.*}")
	require.NoError(t, err)
	require.JSONEq(t, `[{"pattern":"a.*","regex":true,"reason":"1.0"},{"pattern":"b.*","regex":true,"reason":"1.0"}]`, string(stored))
	_, err = ParseValue(BlockedQueries, "- &loop {<<: *loop}")
	require.ErrorContains(t, err, "into itself")
}
