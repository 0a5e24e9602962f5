package sched

import (
	"io/fs"
	"math"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
)

// Quota returns how many CPUs the process's container may use, or infinity. Go rounds that up, and never takes less than two.
func Quota(rt Runtime) float64 {
	if Simulated(rt) {
		return math.Inf(1)
	}
	return quotaIn(os.DirFS("/"))
}

// quotaIn returns the least quota of the process's cgroups and of those above them. A container may see its own as the root.
func quotaIn(root fs.FS) float64 {
	read := func(name string) string {
		text, _ := fs.ReadFile(root, name) // most cgroups have no quota
		return string(text)
	}
	least := math.Inf(1)
	for line := range strings.Lines(read("proc/self/cgroup")) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		if len(fields) < 3 || fields[1] != "" && !slices.Contains(strings.Split(fields[1], ","), "cpu") {
			continue
		}
		for group, more := path.Clean("/"+fields[2]), true; more; group, more = path.Dir(group), group != "/" {
			text := read(path.Join("sys/fs/cgroup", group, "cpu.max"))
			if v1 := path.Join("sys/fs/cgroup/cpu", group); fields[1] != "" {
				text = read(v1+"/cpu.cfs_quota_us") + " " + read(v1+"/cpu.cfs_period_us")
			}
			least = min(least, parseQuota(text))
		}
	}
	return least
}

// parseQuota reads a quota and its period. "max" and -1 stand for none.
func parseQuota(text string) float64 {
	if words := strings.Fields(text); len(words) == 2 {
		quota, _ := strconv.ParseFloat(words[0], 64)
		period, _ := strconv.ParseFloat(words[1], 64)
		if quota > 0 && period > 0 {
			return quota / period
		}
	}
	return math.Inf(1)
}
