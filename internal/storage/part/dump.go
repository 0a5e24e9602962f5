package part

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// Dump prints a part's footer and blocks, and with withRows every row. It goes
// on past a damaged block, and returns all the damage that it met.
func Dump(w io.Writer, r *Reader, withRows bool) error {
	out, f := bufio.NewWriter(w), r.Footer()
	fmt.Fprintf(out, "part     %v (version %d)\nday      %v\nkeys     %v\nextent   %v\n", f.ID, version, f.Day, f.Keys, f.Extent)
	fmt.Fprintf(out, "claim    %v of %v into %d parts, on node %q\n", f.Claim.Kind, f.Claim.Inputs, len(f.Claim.Outputs), f.Claim.Node)
	for _, p := range f.Purges {
		if p.Series != nil {
			fmt.Fprintf(out, "series purged: %s by deletion %v\n", p.Tenant, p.Series.ID)
			continue
		}
		fmt.Fprintf(out, "tenants purged: %s before %s\n", p.Tenant, time.UnixMilli(p.Before).UTC().Format(time.RFC3339Nano))
	}
	if f.Exact {
		fmt.Fprintln(out, "exact    it has no rows beyond its extent")
	}
	if f.Awaits > 0 {
		fmt.Fprintf(out, "awaits   look %d\n", f.Awaits)
	}
	fmt.Fprintf(out, "tenants  %s\ntimes    %s\n", strings.Join(f.Tenants, " "), timeRange(f.MinTime, f.MaxTime))
	fmt.Fprintf(out, "size     %d bytes, %d blocks, %d series, %d rows\n", f.Size, len(f.Blocks), f.Series, f.Rows)
	var errs []error
	for i, b := range f.Blocks {
		fmt.Fprintf(out, "block %d: offset=%d size=%d checksum=%016x series=%d rows=%d keys=%v times=%s\n",
			i, b.Offset, b.Size, b.Checksum, b.Series, b.Rows, b.Keys, timeRange(b.MinTime, b.MaxTime))
		contents, err := r.Block(b)
		if err == nil && withRows {
			err = dumpRows(out, contents)
		}
		if err != nil {
			fmt.Fprintf(out, "  unreadable: %v\n", err)
			errs = append(errs, err)
		}
	}
	return errors.Join(append(errs, out.Flush())...)
}

func dumpRows(out *bufio.Writer, c *Contents) error {
	all, err := c.AllSeries()
	if err != nil {
		return err
	}
	var samples rows.Samples
	for i, s := range all {
		if err := c.Samples(i, math.MinInt64, math.MaxInt64, &samples); err != nil {
			return err
		}
		fmt.Fprintf(out, "  %v %q %v\n", s.Key, s.Tenant, rows.DecodeLabels(s.Labels))
		for j, value := range samples.Values {
			fmt.Fprintf(out, "    %d %v", samples.Times[j], math.Float64frombits(value))
			if math.IsNaN(math.Float64frombits(value)) {
				fmt.Fprintf(out, " bits=%016x", value)
			}
			if samples.Extras != nil && samples.Extras[j] != "" {
				fmt.Fprintf(out, " extra=%x", samples.Extras[j])
			}
			fmt.Fprintln(out)
		}
	}
	return nil
}

func timeRange(minT, maxT int64) string {
	if minT > maxT {
		return "none"
	}
	const layout = "2006-01-02T15:04:05.000Z"
	return time.UnixMilli(minT).UTC().Format(layout) + "/" + time.UnixMilli(maxT).UTC().Format(layout)
}
