package loadgen

import (
	"context"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
)

// WriteSeries posts series that belong to no workload.
func (c *Client) WriteSeries(ctx context.Context, base, tenant string, series []prompb.TimeSeries) error {
	body, err := (&prompb.WriteRequest{Timeseries: series}).Marshal()
	if err != nil {
		return err
	}
	return c.Write(ctx, base, tenant, snappy.Encode(nil, body))
}
