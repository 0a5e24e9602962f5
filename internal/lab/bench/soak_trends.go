package bench

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

const (
	// settlingDays after the retention is reached, the first days have been purged and nothing may grow.
	settlingDays = 3
	// maxGrowth is what a trend's last third may be, over its first, and count as flat.
	maxGrowth = 1.2

	healTrend = "heal_seconds"
)

// trend is one quantity through a soak.
type trend struct {
	name         string
	days, values []float64
}

// trends are in the order of their first values.
type trends []*trend

func (ts *trends) add(name string, day, value float64) {
	i := slices.IndexFunc(*ts, func(t *trend) bool { return t.name == name })
	if i < 0 {
		i, *ts = len(*ts), append(*ts, &trend{name: name})
	}
	t := (*ts)[i]
	t.days, t.values = append(t.days, day), append(t.values, value)
}

// judge compares the medians of the first and the last third of each trend's values from a day on.
func (ts trends) judge(r *Report, from float64) {
	for _, t := range ts {
		first, _ := slices.BinarySearch(t.days, from)
		values := t.values[first:]
		if third := len(values) / 3; third > 0 {
			late := median(values[len(values)-third:])
			r.add(t.name, late)
			r.atMost(t.name+"_growth", late/median(values[:third]), maxGrowth)
		}
	}
}

// sample measures the cluster between two faults. Sizes and counts are the sums of all nodes.
func (r *soakRun) sample(ctx context.Context) error {
	c := r.havoc.Cluster()
	status, err := c.Converge(ctx, r.elder)
	if err != nil {
		return err
	}
	metrics, err := r.elder.Admin.Metrics(ctx)
	if err != nil {
		return err
	}
	day, line := r.load.day(), []string{}
	add := func(name string, value float64) {
		r.trends.add(name, day, value)
		line = append(line, name+"="+format(value))
	}
	sum := func(of func(*harness.Node, adminapi.NodeStatus) int64) (total float64) {
		for _, n := range c.Nodes {
			total += float64(of(n, n.In(status)))
		}
		return total
	}
	add("memory_mib", sum(func(n *harness.Node, _ adminapi.NodeStatus) int64 { return harness.MemoryOf(n.Pid()) })/mebibyte)
	add("disk_mb", sum(func(n *harness.Node, _ adminapi.NodeStatus) int64 { return usedBytes(n.Dir) })/megabyte)
	add("parts", sum(func(_ *harness.Node, s adminapi.NodeStatus) int64 { return int64(s.Parts) }))
	add("claims", sum(func(_ *harness.Node, s adminapi.NodeStatus) int64 { return int64(s.Claims) }))
	add("shards", float64(status.Shards))
	add("shelves", float64(status.Shelves))
	add("descriptors", sum(func(n *harness.Node, _ adminapi.NodeStatus) int64 { return int64(harness.DescriptorsOf(n.Pid())) }))
	add("elder_memory_mib", float64(harness.MemoryOf(r.elder.Pid()))/mebibyte)
	add("elder_goroutines", metrics["go_goroutines"])
	var controlMemory, controlDisk int64
	for _, p := range c.Control {
		controlMemory, controlDisk = controlMemory+harness.MemoryOf(p.Pid()), controlDisk+usedBytes(p.Dir)
	}
	add("control_memory_mib", float64(controlMemory)/mebibyte)
	add("control_disk_mb", float64(controlDisk)/megabyte)
	r.env.say("day %.1f: %s", day, strings.Join(line, " "))
	if r.Plot == "" {
		return nil
	}
	if err := disk.ReplaceFile(r.Plot, r.trends.plot(r.Days, r.Retention), 0o644); err != nil {
		return fmt.Errorf("the plot: %w", err)
	}
	return nil
}

// usedBytes returns the size of a process's files, less the room that it keeps in reserve.
func usedBytes(dir string) (bytes int64) {
	for path, size := range harness.FileSizes(dir) {
		if filepath.Base(path) != disk.ReserveName {
			bytes += size
		}
	}
	return bytes
}

func median(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }
