package main

import (
	"os"
	"path/filepath"
	"strings"

	"github.com/zeebo/xxh3"
)

// home stands for this machine and --dir. Control compares it only when a disk is new, to tell whether the old one may
// still be in use. A machine with no id, as most containers are, passes for another one after a reboot.
func (c *nodeCmd) home() uint64 {
	machine, _ := os.ReadFile("/etc/machine-id")
	if strings.TrimSpace(string(machine)) == "" {
		machine, _ = os.ReadFile("/proc/sys/kernel/random/boot_id")
	}
	host, _ := os.Hostname() // machines made from one image may share an id
	dir, _ := filepath.Abs(c.Dir)
	return xxh3.HashString(string(machine) + host + dir)
}
