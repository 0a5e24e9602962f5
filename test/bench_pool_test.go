package test

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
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
