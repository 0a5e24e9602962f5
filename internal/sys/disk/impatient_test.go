package disk_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simsched"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func TestAReadThatHangsIsLeftBehind(t *testing.T) {
	require.NoError(t, simsched.New(1).Run(func(p *simsched.Process) {
		d, reads, wake := simdisk.New(1), 0, make(chan struct{})
		d.Put("dir", "a", []byte("bytes"))
		d.SetHook(func(op simdisk.Op) error {
			if op.Kind == simdisk.Read {
				reads++
				p.Wait(context.Background(), wake, sched.Forever)
			}
			return nil
		})
		f, err := disk.Impatient(d.Dir(p, "dir"), p).Open("a")
		require.NoError(t, err)
		began, buf := p.Uptime(), make([]byte, 5)
		for range 3 {
			_, err = f.ReadAt(buf, 0)
			require.True(t, disk.Unreadable(err), err)
		}
		require.InDelta(t, disk.Patience, p.Uptime()-began, float64(time.Second))
		require.Equal(t, 1, reads)

		close(wake)
		sched.Sleep(context.Background(), p, time.Second)
		require.Equal(t, make([]byte, 5), buf, "the caller has had its buffer back")
		_, err = f.ReadAt(buf, 0)
		require.NoError(t, err)
		require.Equal(t, "bytes", string(buf))
	}))
}

func TestAWholeDiskThatHangsKeepsFewThreads(t *testing.T) {
	require.NoError(t, simsched.New(1).Run(func(p *simsched.Process) {
		d, calls := simdisk.New(1), 0
		d.SetHook(func(simdisk.Op) error {
			calls++
			p.Wait(context.Background(), nil, sched.Forever)
			return nil
		})
		dir := disk.Impatient(d.Dir(p, "dir"), p)
		for i := range 1000 {
			_, err := dir.Open(fmt.Sprint(i))
			require.Error(t, err)
		}
		require.Less(t, calls, 300)
	}))
}

func TestManyReadersOfOneHungFileLeaveTheOthersReadable(t *testing.T) {
	require.NoError(t, simsched.New(1).Run(func(p *simsched.Process) {
		d := simdisk.New(1)
		d.Put("dir", "healthy", nil)
		d.SetHook(func(op simdisk.Op) error {
			if op.Name == "hung" {
				p.Wait(context.Background(), nil, sched.Forever)
			}
			return nil
		})
		dir := disk.Impatient(d.Dir(p, "dir"), p)
		_ = sched.Each(p, 300, 300, func(int) error {
			_, err := dir.Open("hung")
			require.True(t, disk.Hung(err))
			return nil
		})
		_, err := dir.Open("healthy")
		require.NoError(t, err)
	}))
}
