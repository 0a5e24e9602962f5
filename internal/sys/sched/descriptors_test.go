package sched_test

import (
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func openEvents(t *testing.T) (count int) {
	links, err := filepath.Glob("/proc/self/fd/*")
	require.NoError(t, err)
	for _, link := range links {
		if target, _ := os.Readlink(link); target == "anon_inode:[eventfd]" {
			count++
		}
	}
	return count
}

func TestManyTasksThatGiveWayLeaveFewDescriptorsOpen(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	before := openEvents(t)
	var tasks sync.WaitGroup
	for range 2*runtime.NumCPU() + 100 {
		tasks.Go(func() {
			for range 3 {
				useSlice()
				sched.Real.GiveWay(time.Millisecond)
			}
		})
	}
	tasks.Wait()
	require.LessOrEqual(t, openEvents(t)-before, runtime.NumCPU()+1)
}
