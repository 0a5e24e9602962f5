// Command lanes compares ways to keep requests from queueing behind background work. journal/giving-way.md has its figures.
//
//	go run ./internal/lab/lanes SERVER-CPUS REQUESTS-A-SECOND WAY...
package main

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const length = 4 * time.Second

var (
	store sync.Mutex
	steps atomic.Int64
	live  [1 << 18]atomic.Pointer[[64]byte]
	junk  atomic.Pointer[[]byte]
	page  [16 << 10]byte
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// step computes for some tens of microseconds, a hundredth of that under the lock, and leaves garbage.
func step() {
	store.Lock()
	sum := xxh3.Hash(page[:])
	store.Unlock()
	for range 100 {
		sum += xxh3.Hash(page[:])
	}
	junk.Store(new(make([]byte, 1024+sum%2)))
}

func background(way string) {
	tasks, _ := strconv.Atoi(os.Getenv("TASKS"))
	for range cmp.Or(tasks, runtime.NumCPU()) {
		go func() {
			if way == "idle-threads" {
				runtime.LockOSThread()
				must(0, unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0))
			}
			for {
				step()
				if steps.Add(1); way == "give-way" {
					sched.Real.GiveWay(6 * sched.Slice)
				}
			}
		}()
	}
}

func serve(way string) {
	for i := range live {
		live[i].Store(new([64]byte))
	}
	if way == "short-slices" {
		for _, thread := range must(os.ReadDir("/proc/self/task")) {
			must(0, unix.SchedSetAttr(must(strconv.Atoi(thread.Name())), &unix.SchedAttr{Runtime: 100_000}, 0))
		}
	}
	if way == "idle-threads" || way == "more-processors" || way == "short-slices" {
		runtime.GOMAXPROCS(2 * runtime.NumCPU())
	}
	l := must(new(net.ListenConfig).Listen(context.Background(), "tcp", "127.0.0.1:0"))
	fmt.Println(l.Addr())
	if way != "calm" {
		background(way)
	}
	go func() {
		for {
			conn := must(l.Accept())
			go func() {
				for b := []byte{0}; ; {
					must(conn.Read(b))
					step()
					step()
					must(conn.Write(b))
				}
			}()
		}
	}()
	_, _ = os.Stdin.Read([]byte{0})
	fmt.Println(steps.Load())
}

// start runs a server, and returns its address and a function that ends it and gives its steps.
func start(way string, wrapper ...string) (addr string, stop func() int) {
	cmd := exec.CommandContext(context.Background(), "taskset", slices.Concat([]string{"-c", os.Args[1]}, wrapper, []string{os.Args[0], "serve", way})...) //nolint:gosec // itself
	in, out := must(cmd.StdinPipe()), bufio.NewScanner(must(cmd.StdoutPipe()))
	must(0, cmd.Start())
	out.Scan()
	return out.Text(), func() int {
		_ = in.Close()
		out.Scan()
		_ = cmd.Wait()
		return must(strconv.Atoi(out.Text()))
	}
}

func load(addr string, rate int) (took []time.Duration) {
	var mu sync.Mutex
	var senders sync.WaitGroup
	due := make(chan time.Time, rate*int(length.Seconds()))
	for range 64 {
		conn := must(new(net.Dialer).DialContext(context.Background(), "tcp", addr))
		senders.Go(func() {
			b := []byte{0}
			for at := range due {
				must(conn.Write(b))
				must(conn.Read(b))
				mu.Lock()
				took = append(took, time.Since(at))
				mu.Unlock()
			}
		})
	}
	began := time.Now()
	for i := range cap(due) {
		time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second / time.Duration(rate))))
		due <- time.Now()
	}
	close(due)
	senders.Wait()
	slices.Sort(took)
	return took
}

func measure(name string, rate int) {
	way, neighbour := strings.CutSuffix(name, "+neighbour")
	if neighbour {
		_, stop := start("plain")
		defer stop()
	}
	stopOther := func() int { return 0 }
	if way == "idle-process" {
		_, stopOther = start("plain", "chrt", "--idle", "0")
		way = "calm"
	}
	began := time.Now()
	addr, stop := start(way)
	took := load(addr, rate)
	seconds := time.Since(began).Seconds()
	ms := func(share float64) float64 { return took[int(share*float64(len(took)-1))].Seconds() * 1000 }
	fmt.Printf("%-24s p50 %7.2f  p99 %7.2f  max %7.2f ms  %7.0f steps/s\n", name, ms(0.5), ms(0.99), ms(1), float64(stop()+stopOther())/seconds)
}

func main() {
	if os.Args[1] == "serve" {
		serve(os.Args[2])
		return
	}
	for _, name := range os.Args[3:] {
		measure(name, must(strconv.Atoi(os.Args[2])))
	}
}
