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
	dense := []string{"heal", "--dense", "--series=2000", "--tenants=5", "--live=2000", "--window=300ms", "--after=1s"}
	pooled := []string{"healing_write_count", "write_p99_over_calm", "query_p99_over_calm", "calm_rows_per_cpu_second", "proven_rows"}
	for name, c := range map[string]struct{ args, figures []string }{
		"dense": {
			slices.Concat(dense, []string{"--fault=pause", "--away=500ms"}),
			slices.Concat(pooled, []string{"plain_copy_seconds", "useful_seconds", "live_heap_bytes_per_series", "warm_seconds"}),
		},
		"roll": {
			slices.Concat(dense, []string{"--fault=roll"}),
			slices.Concat(pooled, []string{"until_warm_write_p99_over_calm", "until_warm_query_worst_p99_ms"}),
		},
		"missed": {
			slices.Concat(dense, []string{"--missed=11m", "--span=300", "--early-proof"}),
			[]string{"wiped_after_seconds", "proven_rows"},
		},
		"cells": {
			[]string{"recover", "cells", "--size=0.01", "--days=3", "--tenants=10", "--calm=300ms", "--hold=1s", "--neighbour=1MB"},
			slices.Concat(pooled, []string{"plain_copy_seconds", "neighbour_mb_per_second"}),
		},
	} {
		t.Run(name, func(t *testing.T) {
			disk := t.TempDir()
			flags := []string{"--pooled", "--writes=40", "--queries=40", "--requests=2", "--check-rows=100000", "--dir", t.TempDir(), "--disks", disk}
			report := figures(parallel(t), t, slices.Concat(c.args, flags)...)
			for _, figure := range c.figures {
				require.Positive(t, report[figure], figure)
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
	refuse(t, stemma(ctx, "bench", "heal", "--fault=roll"), "needs --pooled")
	refuse(t, stemma(ctx, "bench", "heal", "--fault=wipe", "--missed=4h"), "are for --fault=kill or pause")
	refuse(t, stemma(ctx, "bench", "heal", "--node-cores=2000"), "for the load")
}

func TestBenchLosesADisk(t *testing.T) {
	if unix.Access("/sys/fs/cgroup/blkio/cgroup.procs", unix.W_OK) != nil {
		t.Skip("needs root, and the blkio controller of cgroup v1")
	}
	t.Parallel()
	for name, c := range map[string]struct{ args, figures []string }{
		"among uneven ones": {
			[]string{"lost-disk", "--pooled", "--requests=2", "--slow-receiver=0.5", "--uneven=0.1"},
			[]string{"calm_write_count", "share_of_roofline"},
		},
		"with its node": {
			[]string{"dead-node", "--hold=2s", "--series=120"},
			[]string{"death_to_three_copies_seconds", "busiest_receiver_over_mean", "healing_last_finished_seconds", "healing_sources_sent_mb"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			report := figures(parallel(t), t, slices.Concat([]string{"recover"}, c.args, []string{"--dir", t.TempDir(),
				"--nodes=6", "--size=0.01", "--days=3", "--tenants=10", "--live=1000", "--queries=20", "--calm=300ms", "--disk-rate=20MB"})...)
			require.InDelta(t, 0.77, report["roofline_disk_speeds"], 0.001)
			for _, figure := range append(c.figures, "proven_rows") {
				require.Positive(t, report[figure], figure)
			}
		})
	}
}
