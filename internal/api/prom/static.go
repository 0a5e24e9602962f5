package prom

import "runtime"

// prometheusVersion is the release whose engine and API this is. Grafana chooses its calls by it.
const prometheusVersion = "3.16.0"

// emptyAnswers are for the things that dashboards ask about and Stemma does not keep.
var emptyAnswers = map[string]any{
	"alertmanagers":    map[string]any{"activeAlertmanagers": []any{}, "droppedAlertmanagers": []any{}},
	"targets":          map[string]any{"activeTargets": []any{}, "droppedTargets": []any{}},
	"targets/metadata": []any{},
	"status/flags":     map[string]any{},
}

// buildInfo has no "features", from which Grafana would conclude that this is Mimir.
func (a *API) buildInfo(c *call) error {
	return c.respond(map[string]string{
		"application": "Stemma",
		"version":     prometheusVersion,
		"revision":    a.version,
		"branch":      "",
		"buildUser":   "",
		"buildDate":   "",
		"goVersion":   runtime.Version(),
	})
}
