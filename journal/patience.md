# A test's patience follows the host's speed

## The problem

Each test in `test/` had four minutes of wall time. Under the race detector the heaviest need 100 to 120 s, and hosts have been 1.4 to 2 times slower than usual.
So sound commits failed the gate, [more](bugs/race-build-yields-too-often.md) than [once](bugs/flood-fills-memory-for-all.md). A real hang said only "deadline exceeded", and left no stacks.

## The design

`internal/lab/patience` keeps the four minutes, and counts them on another clock. Once a second the test program multiplies two factors to get the host's speed:

| Factor | Measured by | Why the test's own load is not in it |
|---|---|---|
| How fast a core computes | The CPU time of a million rounds of arithmetic, against 2.2 ms | A thread's CPU time leaves out its waits for a core. |
| The share of the cores that others left | The busy and stolen time of its cores in `/proc/stat`, less the CPU time of the test program and its descendants | It is subtracted. A copy of the test program, as on S3, counts from the first one, so SeaweedFS is its own load too. |

A speed of 0.9 or more counts as 1, and none counts as less than a third. Niced programs are not counted, so the gate nices its idle-priority jobs, which fill every spare cycle.

The 2.2 ms are from a virtual machine with 32 threads of an AMD EPYC of family 25. While it was busy, 200 samples took from 1.39 to 2.22 ms, with a median of 1.77, and the same under the race detector.
The spread is probably the load on a core's other thread. The reference is the slow end, or a test could gain half again by loading that thread.

A test with a fixture also fails after two of these minutes with no step, saved row or repaired byte. Other tests give no sign of progress, so only the four minutes limit them.
A test that ignores its context gets one more minute, and then the program panics. It used to wait for the 40 minutes of `-timeout`.

## Options

None of the others was built.

| Option | Why it lost |
|---|---|
| The gate times a computation by the wall clock on each job's cores, as the study proposed | It waits behind the test's own threads. The flood fills 3.9 of its 4 cores, so it would buy itself time, and so would any busy loop. Plain `go test` would gain nothing. |
| Only the computation's CPU time | It cannot see other programs, such as the other packages of `go test ./...` on two cores. |
| The computation at real-time priority | It needs privileges, and cannot see other programs either. |
| The threads' waits for a core, from `schedstat` | They do not say whose load was ahead. |
| A budget of CPU time for each test | A hang uses none, and a slower core uses more. |
| Scaling promised times under the race detector, the study's third step | A promise would be checked less strictly. They all stay in real time. |

## What it does not see

- A slow disk, slow memory, a CPU quota, and having fewer cores leave the speed at 1. The test then has four real minutes, as before.
- Another program counts even if it only takes cycles that the test did not want, unless it is niced. Beside such load a hang takes up to three times as long to find.
- `TestDrawnRulesStayRightInAlertmanagerThroughFaults` still writes four real minutes of inputs, and waits two for Alertmanager. The gate's `-timeout` of 40 minutes for a job is real too.
- Limits inside the product, the load generator's 30 s for a request, and the tests that need requests served in real time are as they were.

## Results

These are single runs on that machine, while its other cores were busy. They had four cores unless they say otherwise. The flood is `TestAFloodOfNewSeriesStaysWithinTheMemoryBudget` under the race detector.

| Run | Seconds | Speed | Share of its patience | Result |
|---|---|---|---|---|
| The flood | 101 | 0.99 | 42% | Passed |
| The flood on cores at half speed | 253 | 0.50 | 53% | Passed. The old limit would have failed it. |
| The flood made three times slower | 242 | 1.00 | 100% | Failed: not done |
| A busy loop in each node's flush, on two cores, with the detector and without | 141 | 1.00 | 59% | Failed: no progress |
| A hang there, on two cores that other programs then filled, without the detector | 292 | 0.45 | 55% | Failed: no progress |
| Two scenarios on S3 and the test of descriptors, beside the niced simulator | 5 to 16 | 1.00 | 2 to 7% | Passed |
| `go test -short` of `test/` beside the simulator's, on two cores | Up to 37 each | 0.36 to 0.72 | Up to 7% | Those of `test/` passed |

At half speed the flood also used 27% more CPU time, which the measure does not forgive. Its longest time without progress is the reading back of its rows: 22 s, or 32 s at half speed.

## Repeating the checks

Run these from the repository's root on an idle machine. Each plant is a change to the working tree, which the last line of its block takes back. With `-logs DIR`, the gate keeps the whole log with its goroutines.

**A hang** must fail with "no progress" after about 140 s, and show `Store.Flush` among the nodes' goroutines. For **a busy loop**, put `for {}` in place of `select {}`. The line with the test's share must still give a speed of about 1.

```sh
sed -i '/^func (s \*Store) Flush(/a select {}' internal/storage/store/flush.go
.ci/run -only TestUnreadablePartsDoNotStopMerges race
git checkout internal/storage/store/flush.go
```

**The flood made three times slower** must fail with "not done" after 240 s. That holds on a host where it takes over 80 s unchanged.

```sh
cat >cmd/stemma/planted.go <<'END'
package main

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// Two threads waste two thirds of the process's CPU time.
func init() {
	cpu := func(clock int32) int64 { var t unix.Timespec; unix.ClockGettime(clock, &t); return t.Nano() }
	for range 2 {
		go func() {
			for runtime.LockOSThread(); ; time.Sleep(time.Millisecond) {
				for 3*cpu(unix.CLOCK_THREAD_CPUTIME_ID) < cpu(unix.CLOCK_PROCESS_CPUTIME_ID) {
				}
			}
		}()
	}
}
END
.ci/run -only AFloodOfNewSeriesStaysWithin race
rm cmd/stemma/planted.go
```

**Cores at half speed.** This script needs no privileges. It slows the cores that it may run on, so put any `taskset` before it. The flood must pass, and its log must give a speed of about 0.5.

```sh
cat >/tmp/halve.py <<'END'
"""Runs a command while other processes take half of each of its cores."""
import os, subprocess, sys, time

parent, each = os.getpid(), 16  # so many on a core that the scheduler grants them their share
for core in sorted(os.sched_getaffinity(0)) * each:
    if os.fork() == 0:
        os.setsid()  # Linux's autogroups share the cores among sessions
        os.sched_setaffinity(0, {core})
        began = time.monotonic()
        while os.getppid() == parent:
            until = time.process_time() + 0.001
            while time.process_time() < until:
                sum(range(1000))
            time.sleep(max(0, time.process_time() * 2 * each - (time.monotonic() - began)))
        os._exit(0)
sys.exit(subprocess.call(sys.argv[1:]))
END
python3 /tmp/halve.py .ci/run -only AFloodOfNewSeriesStaysWithin race
python3 /tmp/halve.py .ci/run # the whole gate
```

Linux shares a core among threads, so one plain busy loop on each would take less than half from a cluster. Real-time priority was refused on that machine.
