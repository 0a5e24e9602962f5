package quota_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/node/quota"
)

func TestAValueIsStoredAsItIsMeant(t *testing.T) {
	for typed, want := range map[[2]string]quota.Value{
		{"active_series", "5e5"}:          "500000",
		{"drop_labels", "[\"a\u0085b\"]"}: `["a\u0085b"]`,
		{"query_timeout", "90s"}:          `"1m30s"`,
		{"drop_labels", "- a\n- 007"}:     `["a","007"]`,
		{"metric_relabel_configs", "- &r {target_label: a, replacement: ''}\n- *r\n- {action: hashmod, modulus: 3, target_label: b}"}: `[{"target_label":"a","replacement":""},` +
			`{"target_label":"a","replacement":""},{"action":"hashmod","modulus":3,"target_label":"b"}]`,
	} {
		value, err := quota.ParseValue(quota.Limit(typed[0]), typed[1])
		require.NoError(t, err, typed)
		require.Equal(t, want, value)
		again, err := quota.ParseValue(quota.Limit(typed[0]), string(value))
		require.NoError(t, err, typed)
		require.Equal(t, want, again)
	}
	for _, limit := range quota.Names {
		require.NoError(t, new(quota.Limits).Set(limit, string(limit.None())), limit)
	}
}

func TestABadValueNamesItsFault(t *testing.T) {
	for typed, phrase := range map[[2]string]string{
		{"active_series", "0.5"}:                                     "not a plain whole number",
		{"active_series", ""}:                                        "empty",
		{"drop_labels", "- a\n---\n- b"}:                             "second document",
		{"replica_label", "agent"}:                                   "no limit",
		{"separate_replicas", "true"}:                                "no limit",
		{"query_timeout", "30"}:                                      "30",
		{"drop_labels", "[__name__]"}:                                "other than __name__",
		{"drop_labels", "a"}:                                         "takes a list",
		{"drop_labels", "[" + strings.Repeat("a,", 20_000) + "a]"}:   "32768 bytes",
		{"drop_series", `['{a=""}']`}:                                "empty string",
		{"drop_series", `['{}']`}:                                    "empty string",
		{"drop_series", `['sum(a)']`}:                                "no selector",
		{"metric_relabel_configs", "[{action: drop, regexp: a}]"}:    "regexp",
		{"metric_relabel_configs", "[{action: drop, regex: '('}]"}:   "missing closing",
		{"metric_relabel_configs", "[{source_labels: [a]}]"}:         "target_label",
		{"metric_relabel_configs", "[{target_label: a, regex: ~ }]"}: "missing",
		{"metric_relabel_configs", "&loop [*loop]"}:                  "",
	} {
		_, err := quota.ParseValue(quota.Limit(typed[0]), typed[1])
		require.ErrorContains(t, err, phrase, "%.80s", typed)
	}
}
