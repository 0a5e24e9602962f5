package parse

import (
	"github.com/corvane-telemetry/stemma/internal/api/vmnative"
)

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
