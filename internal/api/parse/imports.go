package parse

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/corvane-telemetry/stemma/internal/api/jsonl"
	"github.com/corvane-telemetry/stemma/internal/api/vmnative"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// lineMemoryFactor is the memory that parsing a line may take, per byte.
const lineMemoryFactor = 8

// Line collects the rows of one line of an import. A line that cannot be
// parsed is rejected, by its number, and the import goes on. The line that ends
// a partial export gives [jsonl.ErrPartial].
func (c *Collector) Line(number int, text []byte) error {
	text = bytes.TrimSpace(bytes.TrimPrefix(text, []byte("\ufeff")))
	if c.charge(lineMemoryFactor * len(text)); c.err != nil || len(text) == 0 {
		return c.err
	}
	line, err := jsonl.Parse(text)
	if errors.Is(err, jsonl.ErrPartial) {
		return err
	}
	if err != nil {
		c.rejects.add(BadLine, 1, func() string { return fmt.Sprintf("line %d: %v", number, err) })
		return nil
	}
	c.beginLabels()
	for _, l := range line.Labels {
		c.addLabel(l.Name, l.Value)
	}
	c.startSeries()
	for i := 0; i < line.Len() && c.err == nil; i++ {
		if !rows.IsHistogram(line.Extra(i)) {
			c.add(line.Times[i], line.Values[i], line.Extra(i))
			continue
		}
		extra, err := rows.DecodeExtra(line.Extra(i))
		if err != nil {
			return err
		}
		c.addHistogram(line.Times[i], extra)
	}
	return c.finish()
}

// NativeRecord collects the rows of one record of VictoriaMetrics' binary export.
func (c *Collector) NativeRecord(exported *vmnative.Stream, record []byte) error {
	if c.charge(lineMemoryFactor * len(record)); c.err != nil {
		return c.err
	}
	set, samples, err := exported.Parse(record)
	if err != nil || samples.Len() == 0 {
		return err
	}
	c.beginLabels()
	for _, l := range set {
		c.addLabel(l.Name, l.Value)
	}
	c.startSeries()
	for i := 0; i < samples.Len() && c.err == nil; i++ {
		c.add(samples.Times[i], samples.Values[i], "")
	}
	return c.finish()
}
