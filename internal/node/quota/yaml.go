package quota

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"

	"go.yaml.in/yaml/v3"
)

// OnlyDocument returns the one YAML document of a text, or nil if that is empty. It refuses a second, which decoding would pass over.
func OnlyDocument(text []byte) (only *yaml.Node, _ error) {
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	for first := true; ; first = false {
		document := new(yaml.Node)
		switch err := decoder.Decode(document); {
		case errors.Is(err, io.EOF):
			return only, nil
		case err != nil:
			return nil, err
		case document.Content[0].Tag == "!!null":
		case !first:
			return nil, fmt.Errorf(`line %d: a second document begins; remove the "---" and merge the two`, document.Line)
		default:
			only = document
		}
	}
}

// plainNumber is the spellings that mean the same to YAML and to every reader: 500000, 500_000 and 5e5.
var plainNumber = regexp.MustCompile(`^(0|[1-9][0-9_]*|[1-9][0-9]*(\.[0-9]+)?[eE]\+?[0-9]+)$`)

// CheckNumbers refuses the values under n that YAML would quietly turn into another
// number: 500.000 into 500, 010 into 8, and 0.5 into 0, which lifts the limit.
func CheckNumbers(n *yaml.Node) error {
	if n.Tag == "!!int" || n.Tag == "!!float" {
		var number float64
		if n.Decode(&number) != nil || number != math.Trunc(number) || !plainNumber.MatchString(n.Value) {
			return errNotPlain(n)
		}
	}
	for i, child := range n.Content {
		if isKey := i%2 == 0; n.Kind != yaml.DocumentNode && isKey || child.Kind == yaml.SequenceNode { // a list keeps its text
			continue
		}
		if err := CheckNumbers(child); err != nil {
			return err
		}
	}
	return nil
}

func errNotPlain(n *yaml.Node) error {
	return fmt.Errorf("line %d: %.40s is not a plain whole number, such as 500000 or 500_000", n.Line, n.Value)
}
