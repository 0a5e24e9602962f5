package harness

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/prometheus/procfs"
)

// memoryRoot is where the kernel's first version of cgroups has its controller for memory.
const memoryRoot = "/sys/fs/cgroup/memory"

// CapMemory has the node's later starts run as in a container with so much memory, its page cache included.
// The kernel kills it if it takes more. It needs root. The cgroup lies within the caller's, and goes when the cluster closes.
func (n *Node) CapMemory(bytes int64) error {
	own, err := ownMemoryCgroup()
	if err != nil {
		return err
	}
	group := filepath.Join(own, filepath.Base(cgroupOf(n.Dir)))
	if err := os.Mkdir(group, 0o750); err != nil {
		return fmt.Errorf("capping memory needs root: %w", err)
	}
	n.cluster.cleanups = append(n.cluster.cleanups, func() { _ = os.Remove(group) }) // the node has ended by then
	// The node joins before it runs, since it reads its limit as it starts.
	n.Command = slices.Concat([]string{"sh", "-c", `echo $$ > "$0"/cgroup.procs && exec "$@"`, group}, n.Command)
	return setCgroup(group, "memory.limit_in_bytes", fmt.Sprint(bytes))
}

func ownMemoryCgroup() (string, error) {
	self, err := procfs.Self()
	if err != nil {
		return "", err
	}
	groups, err := self.Cgroups()
	for _, g := range groups {
		if slices.Contains(g.Controllers, "memory") {
			return filepath.Join(memoryRoot, g.Path), nil
		}
	}
	return "", errors.Join(errors.New("capping memory needs the memory controller of cgroup v1"), err)
}
