//go:build integration

package pace

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// oneCPU returns a new cgroup, within the test's own, that has a quota of one CPU.
func oneCPU(t *testing.T) string {
	groups, err := os.ReadFile("/proc/self/cgroup")
	require.NoError(t, err)
	own := regexp.MustCompile(`(?m):cpu(?:,cpuacct)?:(.*)$`).FindSubmatch(groups)
	if own == nil || runtime.NumCPU() < 2 {
		t.Skip("it needs two cores, and the CPU controller of cgroup v1")
	}
	group, err := os.MkdirTemp(filepath.Join("/sys/fs/cgroup/cpu", string(own[1])), "stemma-test-")
	if err != nil {
		t.Skip("it needs root:", err)
	}
	t.Cleanup(func() { require.NoError(t, os.Remove(group)) })
	require.NoError(t, os.WriteFile(filepath.Join(group, "cpu.cfs_quota_us"), []byte("100000"), 0o600))
	return group
}

func TestAProcessThatUsesItsWholeQuotaIsOverloaded(t *testing.T) {
	const confined = "STEMMA_TEST_CONFINED"
	if os.Getenv(confined) != "" {
		shares := NewShares(sched.Real, sched.Cores()) // as a node without --cores
		for range sched.Cores() {
			go func() {
				for t.Context().Err() == nil {
					runtime.Gosched()
				}
			}()
		}
		require.Eventually(t, shares.Overloaded, 2*time.Second, 100*time.Millisecond, "it is never overloaded")
		return
	}
	group := oneCPU(t)
	// It joins before it runs, since Go reads the quota as it starts.
	child := exec.CommandContext(t.Context(), "sh", "-c", `echo $$ > "$0"/cgroup.procs && exec "$@"`, group, os.Args[0], "-test.run", t.Name())
	child.Env = append(os.Environ(), confined+"=1", "GOMAXPROCS=")
	output, err := child.CombinedOutput()
	require.NoError(t, err, "%s", output)
}
