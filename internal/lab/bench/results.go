package bench

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
)

// result is one run of one trial on one system.
type result struct {
	Trial   string             `json:"trial"`
	System  string             `json:"system"`
	Scale   float64            `json:"scale"`
	Seconds float64            `json:"seconds"`
	Figures map[string]float64 `json:"figures,omitempty"`
	Failure string             `json:"failure,omitempty"`
}

// results is every run so far, in order. If it has a path, that file has them too, one line of JSON each.
type results struct {
	path string
	all  []result
}

// openResults reads a file of results, and creates it if need be. All must be of one scale.
func openResults(path string, scale float64) (*results, error) {
	rs := &results{path: path}
	if path == "" {
		return rs, nil
	}
	if err := rs.append(nil); err != nil { // better now than after the first run
		return nil, err
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for lines := json.NewDecoder(bytes.NewReader(text)); ; {
		var r result
		switch err := lines.Decode(&r); {
		case errors.Is(err, io.EOF):
			return rs, nil
		case err != nil:
			return nil, fmt.Errorf("%s: %w", path, err)
		case r.Scale != scale:
			return nil, fmt.Errorf("%s has runs of scale %v, not %v", path, r.Scale, scale)
		}
		rs.all = append(rs.all, r)
	}
}

func (rs *results) add(r result) error {
	rs.all = append(rs.all, r)
	line, err := json.Marshal(r)
	if err != nil || rs.path == "" {
		return err
	}
	return rs.append(append(line, '\n'))
}

func (rs *results) append(text []byte) error {
	f, err := os.OpenFile(rs.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o640)
	if err != nil {
		return err
	}
	_, err = f.Write(text)
	return errors.Join(err, f.Close())
}

func (rs *results) of(trial, system string) runs {
	return slices.DeleteFunc(slices.Clone(rs.all), func(r result) bool { return r.Trial != trial || r.System != system })
}
