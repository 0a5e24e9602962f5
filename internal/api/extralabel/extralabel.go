// Package extralabel reads VictoriaMetrics' extra_label parameter. A gateway adds it to
// a customer's writes, to mark the series, and to their reads, to select only those.
package extralabel

import (
	"fmt"
	"net/url"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/prometheus/prometheus/model/labels"
)

// Param is the parameter's name.
const Param = "extra_label"

// maxLabels bounds the work that is added to each series.
const maxLabels = 32

// Parse returns the labels that the parameters name, each once.
func Parse(params url.Values) ([]labels.Label, error) {
	if len(params[Param]) > maxLabels {
		return nil, fmt.Errorf("it is given more often than the limit of %d times", maxLabels)
	}
	var all []labels.Label
	for _, text := range params[Param] {
		name, value, found := strings.Cut(text, "=")
		if name = strings.TrimSpace(name); !found || name == "" || !utf8.ValidString(text) {
			return nil, fmt.Errorf("%.80q is not NAME=VALUE in UTF-8", text)
		}
		switch earlier := slices.IndexFunc(all, func(l labels.Label) bool { return l.Name == name }); {
		case earlier < 0:
			all = append(all, labels.Label{Name: name, Value: value})
		case all[earlier].Value != value:
			return nil, fmt.Errorf("label %.60q is given two values", name)
		}
	}
	return all, nil
}
