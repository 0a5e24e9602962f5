package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// manyCores is the fewest on which other jobs always leave an untimed one enough to finish.
const manyCores = 16

// A job is one command, which has its cores to itself.
type job struct {
	name string // stage/what
	// cores is how many it gets, or else all that there are.
	cores int
	// untimed says that its result does not depend on its speed. With manyCores it
	// takes none, and runs at the lowest priority wherever other jobs are waiting.
	untimed bool
	// busy says that it needs much of its patience. Such jobs start first, and untimed ones wait for their end:
	// a node's background work yields its core even to an untimed job.
	busy bool
	dir  string
	args []string
	// coresPerTest, if set, limits how many of a test program's tests run at once.
	coresPerTest int
	// mustRun names the tests that the log must show, since a program that runs none passes.
	mustRun []string
}

func (j job) stage() string {
	stage, _, _ := strings.Cut(j.name, "/")
	return stage
}

type result struct {
	job
	on        []int // the cores that it had
	took, cpu time.Duration
	log       string // a path
	output    string
	err       error
}

// allowedCores returns the processors that this process may run on.
func allowedCores() (cores []int, err error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		return nil, err
	}
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, nil
}

// runAll starts the busy jobs and then the others, in order, each as soon as enough cores are free, and
// prints a line for each as it ends. Only the end of ctx stops it early.
func runAll(ctx context.Context, jobs []job, cores []int, logs string, progress io.Writer) (results []result) {
	began, free, ended, running := time.Now(), slices.Clone(cores), make(chan result), 0
	collect := func() {
		r := <-ended
		results, running = append(results, r), running-1
		if !r.untimed {
			free = append(free, r.on...)
		}
		fmt.Fprintf(progress, "at %4.0f s: %v\n", time.Since(began).Seconds(), r)
	}
	var busyJobs sync.WaitGroup
	busy, others := partition(jobs, func(j job) bool { return j.busy })
	for _, j := range append(busy, others...) {
		if j.untimed = j.untimed && len(cores) >= manyCores; j.untimed {
			// Tests do not take a niced program for a sign of a slow host.
			j.args = append([]string{"nice", "chrt", "--idle", "0", "env", fmt.Sprint("GOMAXPROCS=", j.cores)}, j.args...)
			running++
			go func() {
				busyJobs.Wait()
				ended <- j.run(ctx, cores, logs)
			}()
			continue
		}
		n := min(j.cores, len(cores))
		for len(free) < n {
			collect()
		}
		if ctx.Err() != nil {
			break
		}
		slices.Sort(free) // neighbours share a cache
		on := slices.Clone(free[:n])
		free, running = free[n:], running+1
		if run := func() { ended <- j.run(ctx, on, logs) }; j.busy {
			busyJobs.Go(run)
		} else {
			go run()
		}
	}
	for running > 0 {
		collect()
	}
	return results
}

func (j job) run(ctx context.Context, cores []int, logs string) (r result) {
	r = result{job: j, on: cores, log: filepath.Join(logs, strings.ReplaceAll(j.name, "/", "-")+".log")}
	if r.err = r.execute(ctx); r.err == nil {
		for _, test := range j.mustRun {
			if !strings.Contains(r.output, "=== RUN   "+test+"\n") {
				r.err = fmt.Errorf("%s did not run", test)
			}
		}
	}
	return r
}

func (r *result) execute(ctx context.Context) error {
	log, err := os.Create(r.log)
	if err != nil {
		return err
	}
	defer log.Close()
	var list []string
	for _, core := range r.on {
		list = append(list, strconv.Itoa(core))
	}
	cmd := exec.CommandContext(ctx, "taskset", append([]string{"-c", strings.Join(list, ",")}, r.args...)...)
	if r.coresPerTest > 0 {
		cmd.Args = append(cmd.Args, fmt.Sprint("-test.parallel=", max(len(r.on)/r.coresPerTest, 1)))
	}
	cmd.Dir, cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = r.dir, log, log, &syscall.SysProcAttr{Setpgid: true}
	began := time.Now()
	if err := cmd.Start(); err != nil {
		return err
	}
	err = cmd.Wait()
	_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) // whatever it has left running would take the next job's cores
	r.took, r.cpu = time.Since(began), cmd.ProcessState.UserTime()+cmd.ProcessState.SystemTime()
	text, readErr := os.ReadFile(r.log)
	if r.output = string(text); err != nil {
		return err
	}
	return readErr
}
