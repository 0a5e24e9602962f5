package harness

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// This file keeps nodes off each other's cores and disks.

// DealCPUs gives each of some nodes a list of so many of this process's CPUs.
// The process and its other children keep the rest, until takeBack.
func DealCPUs(nodes, each int) (lists []string, takeBack func(), err error) {
	var all unix.CPUSet
	if err := unix.SchedGetaffinity(os.Getpid(), &all); err != nil {
		return nil, nil, err
	}
	if all.Count() <= nodes*each {
		return nil, nil, fmt.Errorf("%d nodes of %d cores leave none of the %d CPUs for the load", nodes, each, all.Count())
	}
	rest, cpu := all, 0
	for range nodes {
		var list []string
		for ; len(list) < each; cpu++ {
			if all.IsSet(cpu) {
				rest.Clear(cpu)
				list = append(list, strconv.Itoa(cpu))
			}
		}
		lists = append(lists, strings.Join(list, ","))
	}
	return lists, func() { _ = confine(&all) }, confine(&rest)
}

// confine moves every thread of this process to some CPUs.
func confine(cpus *unix.CPUSet) error {
	runtime.GOMAXPROCS(cpus.Count())
	for range 2 { // a thread may have begun another meanwhile
		threads, err := procfs.AllThreads(os.Getpid())
		if err != nil {
			return err
		}
		for _, thread := range threads {
			if err := unix.SchedSetaffinity(thread.PID, cpus); err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
		}
	}
	return nil
}

// CPUsOf returns the CPUs on which any of some running nodes may run.
func CPUsOf(nodes ...*Node) (cpus unix.CPUSet, err error) {
	for _, n := range nodes {
		pid := n.Pid()
		if pid == 0 { // which the kernel would take for the caller
			return cpus, fmt.Errorf("%s is not running", n.ID)
		}
		var own unix.CPUSet
		if err := unix.SchedGetaffinity(pid, &own); err != nil {
			return cpus, err
		}
		for i := range cpus {
			cpus[i] |= own[i]
		}
	}
	return cpus, nil
}

// OnItsCPUs calls f on the CPUs of a running node.
func (n *Node) OnItsCPUs(f func() error) error {
	cpus, err := CPUsOf(n)
	if err != nil {
		return err
	}
	// The thread must outlive f, because children that it has started would die with it.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before unix.CPUSet
	if err := errors.Join(unix.SchedGetaffinity(0, &before), unix.SchedSetaffinity(0, &cpus)); err != nil {
		return err
	}
	return errors.Join(f(), unix.SchedSetaffinity(0, &before))
}

// inTurn returns what the i-th node is dealt of a list, or "" if that is empty.
func inTurn(list []string, i int) string {
	if len(list) == 0 {
		return ""
	}
	return list[i%len(list)]
}

// linkNodeDirs has the usual path of each node's directory lead to its own disk, so that any build's "up" uses that.
func (c *Cluster) linkNodeDirs() error {
	for i := 0; i < c.cfg.Nodes && len(c.cfg.NodeDirs) > 0; i++ {
		name := fmt.Sprint("n", i)
		dir, err := filepath.Abs(filepath.Join(inTurn(c.cfg.NodeDirs, i), name))
		if err != nil {
			return err
		}
		if err := errors.Join(os.Mkdir(dir, 0o750), os.Symlink(dir, filepath.Join(c.cfg.Dir, name))); err != nil {
			return err
		}
	}
	return nil
}

// followNodeDirs puts where those links lead into the plan, so that a wipe reaches the disk.
func (c *Cluster) followNodeDirs() error {
	for i := 0; i < c.cfg.Nodes && len(c.cfg.NodeDirs) > 0; i++ {
		p := &c.plan.Nodes[i]
		dir, err := os.Readlink(p.Dir)
		if err != nil {
			return err
		}
		follow := strings.NewReplacer(p.Dir, dir).Replace
		for j, arg := range p.Command {
			p.Command[j] = follow(arg)
		}
		p.Dir, p.Bucket = dir, follow(p.Bucket)
	}
	return nil
}
