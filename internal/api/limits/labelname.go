package limits

import (
	"fmt"

	"github.com/prometheus/common/model"
	"go.yaml.in/yaml/v3"
)

// LabelName is the name of a label other than the metric's.
type LabelName string

// UnmarshalYAML refuses what would quietly match no label, such as a list of names in one string.
func (l *LabelName) UnmarshalYAML(n *yaml.Node) error {
	if !model.LegacyValidation.IsValidLabelName(n.Value) || n.Value == model.MetricNameLabel {
		return fmt.Errorf("line %d: replica_label takes one label other than __name__, in letters, digits and _; "+
			"to join no series, write separate_replicas: true", n.Line)
	}
	*l = LabelName(n.Value)
	return nil
}
