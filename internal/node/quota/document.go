package quota

import (
	"bytes"
	"errors"
	"fmt"
	"io"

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
