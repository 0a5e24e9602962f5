package test

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestBenchPoolsHeals(t *testing.T) {
	t.Parallel()
	for name, args := range map[string][]string{
		"dense": {"heal", "--dense", "--fault=pause", "--series=2000", "--tenants=5", "--live=2000", "--window=300ms", "--after=1s"},
		"cells": {"recover", "cells", "--size=0.01", "--days=3", "--tenants=10", "--calm=300ms"},
	} {
		t.Run(name, func(t *testing.T) {
			disk := t.TempDir()
			pooled := []string{"--pooled", "--writes=40", "--queries=40", "--requests=2", "--dir", t.TempDir(), "--disks", disk}
			report := figures(parallel(t), t, slices.Concat(args, pooled)...)
			for _, figure := range []string{
				"healing_write_count", "write_p99_over_calm", "query_p99_over_calm", "calm_rows_per_cpu_second", "plain_copy_seconds", "proven_rows",
			} {
				require.Positive(t, report[figure], figure)
			}
			if name == "dense" {
				require.Positive(t, report["useful_seconds"])
				require.Positive(t, report["live_heap_bytes_per_series"])
			}
			left, err := os.ReadDir(disk)
			require.NoError(t, err)
			require.Empty(t, left)
		})
	}
}

func TestBenchRefusesWhatItCannotPool(t *testing.T) {
	ctx := parallel(t)
	refuse(t, stemma(ctx, "bench", "recover", "rot", "--pooled"), "cannot be pooled")
	refuse(t, stemma(ctx, "bench", "heal", "--busy=0.8"), "needs --pooled")
	refuse(t, stemma(ctx, "bench", "heal", "--node-cores=2000"), "for the load")
}

func TestBenchLosesADiskAmongUnevenOnes(t *testing.T) {
	if unix.Access("/sys/fs/cgroup/blkio/cgroup.procs", unix.W_OK) != nil {
		t.Skip("needs root, and the blkio controller of cgroup v1")
	}
	report := figures(parallel(t), t, "recover", "lost-disk", "--dir", t.TempDir(), "--pooled", "--requests=2", "--slow-receiver=0.5",
		"--uneven=0.1", "--nodes=6", "--size=0.01", "--days=3", "--tenants=10", "--live=1000", "--queries=20", "--calm=300ms", "--disk-rate=20MB")
	require.InDelta(t, 2.0/3, report["roofline_disk_speeds"], 0.001)
	for _, figure := range []string{"share_of_roofline", "calm_write_count", "proven_rows"} {
		require.Positive(t, report[figure], figure)
	}
}
