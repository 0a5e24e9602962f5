package limits

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
)

// plainNumber is the spellings that mean the same to YAML and to every reader: 500000, 500_000 and 5e5.
var plainNumber = regexp.MustCompile(`^(0|[1-9][0-9_]*|[1-9][0-9]*(\.[0-9]+)?[eE]\+?[0-9]+)$`)

// checkNumbers refuses the values under n that YAML would quietly turn into another
// number: 500.000 into 500, 010 into 8, and 0.5 into 0, which lifts the limit.
func checkNumbers(n *yaml.Node) error {
	if n.Tag == "!!int" || n.Tag == "!!float" {
		var number float64
		if n.Decode(&number) != nil || number != math.Trunc(number) || !plainNumber.MatchString(n.Value) {
			return fmt.Errorf("line %d: %s is not a plain whole number, such as 500000 or 500_000", n.Line, n.Value)
		}
	}
	for i, child := range n.Content {
		if isKey := n.Kind == yaml.MappingNode && i%2 == 0; isKey {
			continue
		}
		if err := checkNumbers(child); err != nil {
			return err
		}
	}
	return nil
}

// ParseCount reads a limit as a limits file spells it.
func ParseCount(text string) (uint32, error) {
	number, err := strconv.ParseFloat(strings.ReplaceAll(text, "_", ""), 64)
	if err != nil || !plainNumber.MatchString(text) || number != math.Trunc(number) || number > math.MaxUint32 {
		return 0, fmt.Errorf("%.40q is not a plain whole number under 2^32, such as 500000 or 500_000", text)
	}
	return uint32(number), nil
}
