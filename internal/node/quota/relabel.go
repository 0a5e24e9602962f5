package quota

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/relabel"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/corvane-telemetry/stemma/internal/node/query/pairs"
)

// Relabelling is what is done to each series that a client sends, in the order of its fields.
type Relabelling struct {
	DropSeries List[selector]     `yaml:"drop_series" json:"drop_series"`
	Rules      List[relabelRule]  `yaml:"metric_relabel_configs" json:"metric_relabel_configs"`
	DropLabels List[droppedLabel] `yaml:"drop_labels" json:"drop_labels"`
}

// Relabels reports whether it does anything.
func (r *Relabelling) Relabels() bool {
	return len(r.DropSeries.items)+len(r.Rules.items)+len(r.DropLabels.items) > 0
}

// MayMerge reports whether it changes labels, and so may make two series equal.
func (r *Relabelling) MayMerge() bool {
	return len(r.DropLabels.items) > 0 || slices.ContainsFunc(r.Rules.items, func(rule relabelRule) bool {
		return !slices.Contains([]relabel.Action{relabel.Keep, relabel.Drop, relabel.KeepEqual, relabel.DropEqual}, rule.config.Action)
	})
}

// Same reports whether another has the same text.
func (r *Relabelling) Same(o *Relabelling) bool {
	return r.DropSeries.text == o.DropSeries.text && r.Rules.text == o.Rules.text && r.DropLabels.text == o.DropLabels.text
}

// tenantLabel has the tenant's name while the rules run, as in Mimir.
const tenantLabel = "__meta_tenant_id"

// Apply changes the labels in a builder by the Relabelling, and reports whether their series is kept.
func (l *Limits) Apply(tenant string, series *labels.Builder) (keep bool) {
	for _, matchers := range l.DropSeries.items {
		if !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches(series.Get(m.Name)) }) {
			return false
		}
	}
	if len(l.Rules.items) > 0 && !l.applyRules(tenant, series) {
		return false
	}
	for _, name := range l.DropLabels.items {
		series.Del(string(name))
	}
	return true
}

func (l *Limits) applyRules(tenant string, series *labels.Builder) (keep bool) {
	replicaLabel := cmp.Or(string(l.ReplicaLabel), pairs.DefaultLabel)
	sent, replica := series.Get(tenantLabel), series.Get(replicaLabel)
	series.Set(tenantLabel, tenant)
	for _, rule := range l.Rules.items {
		if !relabel.ProcessBuilder(series, rule.config) {
			return false
		}
	}
	if series.Del(tenantLabel); sent != "" && !l.MayMerge() { // nothing would check the series that then became equal
		series.Set(tenantLabel, sent)
	}
	// Mimir has chosen one server of a pair before its rules run, so they need not keep the label. Here queries choose by it.
	if replica != "" && !l.SeparateReplicas && series.Get(replicaLabel) == "" && series.Get(model.MetricNameLabel) != "" {
		series.Set(replicaLabel, replica)
	}
	return true
}

type selector []*labels.Matcher

func (selector) shape() reflect.Type { return reflect.TypeFor[string]() }

// UnmarshalText refuses a selector that would drop series for lacking labels, as one that matches all does.
func (s *selector) UnmarshalText(text []byte) error {
	matchers, err := parser.NewParser(parser.Options{}).ParseMetricSelector(string(text))
	if err != nil {
		return fmt.Errorf("%.80q is no selector: %w", text, err)
	} else if !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches("") }) {
		return fmt.Errorf("the selector %.80q needs a matcher that does not match the empty string", text)
	}
	*s = matchers
	return nil
}

type relabelRule struct{ config *relabel.Config }

func (relabelRule) shape() reflect.Type { return reflect.TypeFor[relabel.Config]() }

// UnmarshalYAML has the older form, which passes on the refusal of unknown keys.
func (r *relabelRule) UnmarshalYAML(unmarshal func(any) error) error {
	r.config = new(relabel.Config)
	if err := unmarshal(r.config); err != nil {
		return err
	}
	return r.config.Validate(model.UTF8Validation)
}

type droppedLabel string

func (droppedLabel) shape() reflect.Type { return reflect.TypeFor[string]() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *droppedLabel) UnmarshalText(text []byte) error {
	if name := string(text); !model.UTF8Validation.IsValidLabelName(name) || name == model.MetricNameLabel || strings.Contains(name, ",") {
		return fmt.Errorf("drop_labels takes the name of one label in each item, other than __name__, and not %.60q", name)
	}
	*d = droppedLabel(text)
	return nil
}
