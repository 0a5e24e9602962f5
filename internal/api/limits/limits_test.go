package limits_test

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/api/limits"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/node/quota"
)

func load(t *testing.T, text string) (registry *limits.Registry, path string, err error) {
	path = filepath.Join(t.TempDir(), "limits.yml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	registry, err = limits.Load(path, slog.New(slog.DiscardHandler), nil)
	return registry, path, err
}

func TestATenantOverridesTheDefaultKeyByKey(t *testing.T) {
	registry, _, err := load(t, `
default: {rows_per_second: 10, active_series: 20, label_value_bytes: 30}
tenants:
  big: {rows_per_second: 1_000_000, active_series: 0, query_timeout: 2m}
  42:
`)
	require.NoError(t, err)
	usual := quota.Limits{RowsPerSecond: 10, ActiveSeries: 20, LabelLimits: quota.LabelLimits{LabelValueBytes: 30}}
	require.Equal(t, usual, registry.Of("small"))
	require.Equal(t, usual, registry.Of("42"))
	require.Equal(t, quota.Limits{RowsPerSecond: 1_000_000, LabelLimits: usual.LabelLimits, QueryTimeout: model.Duration(2 * time.Minute)}, registry.Of("big"))
}

func TestAFileIsReadHoweverItWasSaved(t *testing.T) {
	for _, text := range []string{
		"\ufeff---\r\ntenants:\r\n  007: {active_series: 1500}\r\n---\r\n",
		"tenants: {007: {active_series: 1.5e3}}",
	} {
		registry, _, err := load(t, text)
		require.NoError(t, err, text)
		require.EqualValues(t, 1500, registry.Of("007").ActiveSeries, text)
	}
}

func TestATenantsNameIsTextHoweverItLooks(t *testing.T) {
	registry, _, err := load(t, "tenants: {<<: {1001: {active_series: 1}}, 1001: {active_series: 2}, null: {active_series: 2}, true: {active_series: 2}}")
	require.NoError(t, err)
	for _, name := range []string{"1001", "null", "true"} {
		require.EqualValues(t, 2, registry.Of(name).ActiveSeries, name)
	}
}

func TestBadFilesNameTheFault(t *testing.T) {
	for text, phrase := range map[string]string{
		"":                                   "empty",
		"---\n":                              "empty",
		"default: {}\n---\ntenants: {a: {}}": "line 2: a second document",
		"default: {active_series: 500.000}":  "line 1: 500.000 is not a plain whole number",
		"default: {rows_per_second: 0.5}":    "0.5 is not",
		"default: {rows_per_second: 1.25e1}": "1.25e1 is not",
		"tenants:\n  a: {burst_rows: 010}":   "line 2: 010 is not",
		"defaults: {}":                       "defaults",
		"tenants:\n  a: {active_serie: 1}":   "line 2: field active_serie",
		"default: {active_series: -1}":       "-1",
		"default: {query_timeout: soon}":     "soon",
		"tenants: {a|b: {}}":                 "one tenant",
		"tenants: {a: {}, a: {}}":            "already defined",
		"default: {rows_per_second: plenty}": "plenty",
	} {
		_, path, err := load(t, text)
		require.ErrorContains(t, err, phrase, text)
		require.ErrorContains(t, err, path)
	}
}

func TestEditsTakeEffectAndBadOnesDoNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		registry, path, err := load(t, "default: {active_series: 1}")
		require.NoError(t, err)
		go registry.Run(t.Context())
		for _, edit := range []struct {
			text string
			want uint32
		}{{"default: {active_series: 2}", 2}, {"default: {active_ser", 2}, {"", 2}, {"default: {}", 0}} {
			require.NoError(t, os.WriteFile(path, []byte(edit.text), 0o600))
			time.Sleep(3 * time.Second)
			require.Equal(t, edit.want, registry.Of("a").ActiveSeries, edit.text)
		}
	})
}

type settings map[string]map[quota.Limit]quota.Value

func (settings) Standing() quota.Standing                  { return quota.Confirmed }
func (settings) Confirm(context.Context) bool              { return true }
func (s settings) Settings() *quota.Settings               { return &quota.Settings{Values: s} }
func (settings) LimitsChanged()                            {}
func (settings) Warnings(context.Context, string) []string { return nil }
func (settings) Client() *quota.Client                     { return nil }

func TestATenantsOwnLimitGoesBeforeADefaultAndTheClustersBeforeTheFiles(t *testing.T) {
	registry, _, err := load(t, "default: {active_series: 1}\ntenants: {filed: {active_series: 2}, both: {active_series: 2}, other: {burst_rows: 9}}")
	require.NoError(t, err)
	registry.Cluster = settings{quota.Defaults: {quota.ActiveSeries: "3"}, "both": {quota.ActiveSeries: "0"}}
	for tenant, want := range map[string]uint32{"filed": 2, "both": 0, "other": 3, "unnamed": 3} {
		require.Equal(t, want, registry.Of(tenant).ActiveSeries, tenant)
	}
}

func TestTenantsShareOneCompiledList(t *testing.T) {
	var selectors []string
	for i := range 100 {
		selectors = append(selectors, fmt.Sprintf(`{job=~\"a%d-(b|c)[0-9]+\"}`, i))
	}
	list := `["` + strings.Join(selectors, `","`) + `"]`
	file, set := "tenants:\n  first: {drop_series: &list "+list+"}\n", settings{quota.Defaults: {quota.DropSeries: quota.Value(list)}}
	for i := range 100 {
		file += fmt.Sprintf("  filed%d: {drop_series: *list}\n", i)
		set[fmt.Sprint("set", i)] = map[quota.Limit]quota.Value{quota.ActiveSeries: "1"}
	}
	before := liveBytes()
	registry, _, err := load(t, file)
	require.NoError(t, err)
	registry.Cluster = set
	var all []quota.Limits
	for tenant := range set {
		all = append(all, registry.Of(tenant))
	}
	require.Less(t, liveBytes()-before, int64(4<<20))
	for _, one := range append(all, registry.Of("filed0")) {
		require.True(t, one.Relabels())
	}
}

func liveBytes() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}

func TestALargeRequestPassesAndIsPaidForAfterwards(t *testing.T) {
	registry, _, err := load(t, "default: {rows_per_second: 100}")
	require.NoError(t, err)
	start := time.Now()
	at := func(d time.Duration) limits.Quota { return registry.Quota("a", start.Add(d)) }

	require.Zero(t, at(0).Admit(t.Context(), 3000, nil, nil))
	require.InDelta(t, 20, at(0).Admit(t.Context(), 1, nil, nil).Wait.Seconds(), 0.1)
	require.InDelta(t, 5, at(15*time.Second).Admit(t.Context(), 1, nil, nil).Wait.Seconds(), 0.1)
	at(15*time.Second).ReturnRows(t.Context(), 3000)
	require.Zero(t, at(15*time.Second).Admit(t.Context(), 1, nil, nil).Wait)
}

func TestNoFileMeansNoLimits(t *testing.T) {
	registry, err := limits.Load("", nil, nil)
	require.NoError(t, err)
	require.Zero(t, registry.Quota("a", time.Now()).Admit(t.Context(), 1<<40, quota.AppendSeries(nil, extent.Key{}), nil))
}
