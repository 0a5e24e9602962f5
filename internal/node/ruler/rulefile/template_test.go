package rulefile_test

import (
	"context"
	"net/url"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/template"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/node/ruler/rulefile"
)

var scope = rulefile.Scope{
	Sample: promql.Sample{Metric: labels.FromStrings("job", "api", "instance", "db.example.com:9100"), F: 1234.5678},
	At:     time.Unix(1000, 0), ExternalURL: &url.URL{Scheme: "https", Host: "example.com", Path: "/p"},
	Query: func(context.Context, string, time.Time) (promql.Vector, error) {
		return promql.Vector{{Metric: labels.FromStrings("i", "b"), F: 2}, {Metric: labels.FromStrings("i", "a"), H: &histogram.FloatHistogram{Count: 3}}}, nil
	},
}

func expand(t *testing.T, text string) (string, error) {
	t.Helper()
	compiled, err := rulefile.NewTemplate(text)
	require.NoError(t, err, text)
	text, _, err = compiled.Expand(t.Context(), scope)
	return text, err
}

func TestTemplatesGiveWhatPrometheusDoes(t *testing.T) {
	for _, text := range []string{
		"plain }} text",
		`{{ printf "%.*f" 2 $value }} {{ printf "%*d|%-*s|" 8 50000 6 $labels.job }} {{ printf "%[2]*.[3]*[1]f" $value 12 1 }}`,
		`{{ $labels.job }} on {{ .Labels.instance | stripPort | stripDomain }}{{ $labels.absent }}: {{ $value }}`,
		`{{ $value | humanize }} {{ printf "%8.2f%%" $value }} {{ $value | printf "%.0f" }} {{ humanizeDuration 90 }} {{ (toTime 5).Year }} {{ toTime 5 }}`,
		"a {\n{{- $labels.job -}}  \n} {{/* nothing */}}\"b\"",
		`{{ range $i, $s := query "x" | sortByLabel "i" }}{{ if $i }}, {{ else if eq 1 2 }}!{{ end }}{{ label "i" $s }}={{ value $s }}{{ else }}none{{ end }}`,
		`{{ with query "x" }}{{ . | first | value }}{{ end }}{{ with $labels.absent }}a{{ else with $labels.job }}{{ . }}{{ end }}`,
		`{{ define "row" }}[{{ .arg0 }} {{ .arg1 }}]{{ end }}{{ template "row" (args 1 "two") }}{{ block "b" . }}{{ .Value }}{{ end }}`,
		`{{ reReplaceAll "(.*):\\d+" "$1" $labels.instance }} {{ match "^a.{2}$" $labels.job }} {{ index $labels "job" | toUpper | urlquery }}`,
		`{{ $n := 0 }}{{ range 5 }}{{ if gt . 2 }}{{ break }}{{ end }}{{ $n = . }}{{ end }}{{ $n }} {{ and $labels.absent (index $labels 1) }} {{ or "" 'a' }}`,
		`{{ $labels }} {{ $externalLabels.x }} {{ $externalURL }} {{ pathPrefix }} {{ print 1 2 "a" }}{{ println }}{{ html "<" }} {{ (args).absent }} {{ if gt $value 1e3 }}big{{ end }}`,
	} {
		const variables = "{{$labels := .Labels}}{{$externalLabels := .ExternalLabels}}{{$externalURL := .ExternalURL}}{{$value := .Value}}"
		data := template.AlertTemplateData(scope.Sample.Metric.Map(), nil, scope.ExternalURL.String(), scope.Sample)
		want, err := template.NewTemplateExpander(t.Context(), variables+text, "", data, 0, scope.Query, scope.ExternalURL, nil).Expand()
		require.NoError(t, err, text)
		got, err := expand(t, text)
		require.NoError(t, err, text)
		require.Equal(t, want, got, text)
	}
}

// large sets $x to 64 KiB.
const large = `{{ $x := "0123456789abcdef" }}{{ range 12 }}{{ $x = print $x $x }}{{ end }}`

func TestACostlyTemplateIsStoppedEarly(t *testing.T) {
	for _, text := range []string{
		`{{ range 1000000000000 }}{{ end }}`,
		`{{ range 1000000 }}` + strings.Repeat("x", 10000) + `{{ end }}`,
		`{{ define "a" }}{{ template "a" }}{{ template "a" }}{{ end }}{{ template "a" }}`,
		`{{ $x := "ab" }}{{ range 60 }}{{ $x = print $x $x }}{{ end }}`,
		`{{ $x := args 1 }}{{ range 60 }}{{ $x = args $x $x }}{{ end }}{{ $x }}`,
		`{{ $x := args 1 }}{{ range 60 }}{{ $x = args $x $x }}{{ end }}{{ $y := printf "%v" $x }}`,
		`{{ printf "` + strings.Repeat("%999999[1]d", 1000) + `" 1 }}`,
		`{{ printf "%*d" 999999 1 }}`,
		`{{ printf "` + strings.Repeat("%[1]*[1]d", 1000) + `" -200000 }}`,
		`{{ printf "` + strings.Repeat("%[1]*.999999[1]d", 900) + `" 1 }}`,
		`{{ range 1000 }}{{ $x := printf "%*d" 200000 1 }}{{ end }}`,
		large + `{{ printf "` + strings.Repeat("%[1]s", 2000) + `" $x }}`,
		large + `{{ reReplaceAll "0123456789abcdef0" $x $x }}`,
		large + `{{ match "(.{1,30}){1,30}x" $x }}`,
		`{{ range 100 }}{{ query "up" | len }}{{ end }}`,
	} {
		requireStoppedEarly(t, text)
	}
}

func requireStoppedEarly(t *testing.T, text string) {
	t.Helper()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := expand(t, text)
	runtime.ReadMemStats(&after)
	require.ErrorIs(t, err, rulefile.ErrTooCostly, "%.100s", text)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(64<<20), "%.100s", text)
}
