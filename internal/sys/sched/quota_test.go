package sched

import (
	"math"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestTheQuotaIsTheLeastOfTheProcessesCgroups(t *testing.T) {
	for name, c := range map[string]struct {
		groups string
		files  map[string]string
		want   float64
	}{
		"no cgroups":         {want: math.Inf(1)},
		"none in version 2":  {"0::/\n", map[string]string{"cpu.max": "max 100000\n"}, math.Inf(1)},
		"none in version 1":  {"3:cpu:/\n", map[string]string{"cpu/cpu.cfs_quota_us": "-1\n", "cpu/cpu.cfs_period_us": "100000\n"}, math.Inf(1)},
		"its parent's":       {"0::/pod/app\n", map[string]string{"pod/cpu.max": "250000 100000\n", "pod/app/cpu.max": "400000 100000\n"}, 2.5},
		"its own is the top": {"4:cpuset:/\n3:cpu,cpuacct:/docker/x\n", map[string]string{"cpu/cpu.cfs_quota_us": "50000\n", "cpu/cpu.cfs_period_us": "100000\n"}, 0.5},
	} {
		root := fstest.MapFS{"proc/self/cgroup": {Data: []byte(c.groups)}}
		for file, text := range c.files {
			root["sys/fs/cgroup/"+file] = &fstest.MapFile{Data: []byte(text)}
		}
		require.InDelta(t, 1/c.want, 1/quotaIn(root), 1e-9, name)
	}
}
