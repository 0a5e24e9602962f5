# A gate of fifteen minutes

## The problem

`.ci/run` took 45 to 53 minutes, and most of that was waiting: its stages ran one after another, and each used a few cores. It stopped
at the first failure, and its property tests drew fresh seeds, so an unrelated change could fail it. It could also pass what it should
not:

| Hole | Now |
|---|---|
| With a panic in `main`, `go test ./test` printed `ok (cached)`. The tests build the binary in a child process, where Go's cache cannot see its sources. | Those tests are never cached. With the same panic, all ten of the README's process tests fail. |
| The simulator's waits accepted success before they looked at the clock, and half of the storms started the ten minutes again in `Settle`. | The clock comes first, and runs once from the end of the storm. |
| Healing could have become forty times slower. | No seed's heal may take over two minutes, nor the mean seed's slowest over 10 s. In 500 seeds they took 34 s and 4.4 s. |
| `TestDefaultSpans` would have passed a cluster that refused every request. | It has the floors of `TestSeeds`. |
| `planted -only` passed when it matched nothing. | It fails. |
| A test of a join's memory was marked as one that may fail, so it passed with its bug and without. | The bug is fixed, and the test has no mark. |
| `CheckVouchers` skips pairs that the product would refuse, and nothing showed that it notices when the product stops refusing. | A planted bug removes the check of eras, and `CheckVouchers` catches it. |

## What was kept

These commands count from the repository alone. `NEW` is any later commit.

```sh
tests()   { git grep -hoE '^func (Test|Fuzz|Example)\w*' "$1" -- "${2:-*}_test.go" | sort; }
planted() { git grep -hoP '^\s*\{"\K.*(?=", "Test\w+", )' "$1" -- internal/lab/sim/planted | sort; }

tests 20e0a93e | wc -l;  tests 20e0a93e 'test/*' | wc -l;  tests 20e0a93e 'internal/lab/sim/*' | wc -l;  planted 20e0a93e | wc -l
comm -23 <(tests 20e0a93e) <(tests NEW)        # the names that have gone
comm -23 <(planted 20e0a93e) <(planted NEW)
git log --oneline -S NAME 20e0a93e..NEW        # the commit that took one away
git grep -nE 'steadySeeds =|tellings =|-seeds[ =]500|patience =' 20e0a93e NEW -- .ci internal/lab test
```

| | Before (20e0a93e) | After (e9c2411d) |
|---|---|---|
| Tests, fuzz tests and examples | 1,899 | 2,026 |
| Of those, in `test/` | 135 | 150 |
| Of those, in the simulator | 582 | 639 |
| Planted bugs | 269 | 301 |
| Seeds of `TestSeeds` | 1 to 200, and then 1 to 500 | 1 to 500, with the floors checked on the first 200 and on all |
| Seeds of `TestDefaultSpans` | 200 | 200 |
| Tellings of each story | 3 | 3 |
| Cases for each property | 100, from a fresh seed | 100, from seed 1. `.ci/explore` draws 1,000 fresh ones |
| A process test's patience | 4 minutes | 4 minutes |
| Cores for a process test with the race detector | 4, shared with the others | 4 of its own |

The work on the gate removed no test and no planted bug. Bugs were being fixed at the same time, which accounts for most of the new
ones, and for the 48 names of tests and two of planted bugs that have gone: 28 of those were `TestKnown` tests, which are renamed or
replaced when their bug is fixed.

Counting the source does not show that the gate runs it. `internal/lab/gate/plan.go` takes its packages from `go list` and its tests
from `-test.list`. A job that was given tests by name fails unless its log shows that each ran. The tags `clients` and `migration` are
outside the gate, as they were before. `sim/planted`'s log ends with the number of bugs caught, which must equal the count above.

An independent check got the same counts with other commands, found no test under a different build tag and no looser flag,
matched the logs of a whole run at 18b53b68 against the source (every package, every test of `test/` and `api/prom`, 500 seeds and 312
planted bugs), and saw `go test -short ./test` fail with a panic in `main` just after it had passed.

## Options

### The planted bugs

| | Cost |
|---|---|
| A build for each bug, as before | About 75 CPU-minutes, estimated from a sample of ten, and 20 GB of cache |
| **One build, with a switch** | 11 CPU-minutes, and 151 s on six cores. Four of 269 bugs changed declarations, and kept their own builds |

A prototype put each changed body in an `if` block at the top of the original. That can change its meaning: in a block, `x, err :=`
declares a new `err` and hides the result that a deferred call reads, and labels are declared twice. A bug could then be caught for
the wrong reason. So each changed function is copied whole under a new name, and the original starts by calling it.

Three bugs take a minute each, because their stories wait out the ten simulated minutes with tracing on.

### Sharing the cores

| Option | Result |
|---|---|
| Three fixed lanes of 16, 8 and 8 cores | Not built. They would need balancing by hand as tests are added, and `go test` cannot be told which test to start first. |
| A queue in which every job takes cores of its own | Built first. By the jobs' times it would need about 880 s on 32 cores, since a process test uses 1.5 of its four cores on average. |
| Three cores for each process test | Not built. It would save about 90 s, but make every time limit harder to meet than it was. |
| **The same queue, with the simulator, the models and the linters at idle priority on all cores** | Kept. It leaves each process test its four cores. The estimate was 700 s, and its first run took 984 s. |

In that run nearly all of the 168 jobs had ended after 812 s, and the rest of the time went on four long tests that had started last.
They now start early. Two jobs failed in it, for three causes: a new test's limit on allocation under the race detector, a
[hung control disk](bugs/hung-control-disk-blocks-rejoining.md), and a SeaweedFS that took no writes. The last probably shared its
sockets in `/tmp` with one that had the same ports in another network namespace.

With fewer than 16 cores the idle jobs could starve, so there they wait in the queue like the rest. The whole gate has not been run on
few cores, but nine of its heaviest jobs passed on two, the history checker among them. The closest was the flood of new series, at
226 s of its 240.

The first whole run shared its machine with other work that was meant to be at idle priority, and took over 20 minutes at a load of 85.
Linux's autogroups weigh sessions equally, so `chrt --idle` yields only to processes of the same session. That is enough inside the
gate. In that run only one test failed for want of time, the wide split on S3.

`api/prom` has tests that measure the heap, so they cannot be parallel. With the race detector it took 608 s in one process, and
takes 125 s in the slowest of eight.

### Go's cache

Having the tests read the binary's sources does not work from `TestMain`, because Go logs opened files only while `m.Run` is running.
Reading them in a helper would miss a test that does not call it. `TestMain` turns that log off instead, and Go keeps no result
without one.

### The wide split

The test fetches over 1,500 blocks of a split's fragments, one in each repair cycle. These are single runs with the race detector, on a
machine that had other work, so the CPU times say more than the wall times.

| Change | CPU-seconds | Seconds |
|---|---|---|
| None | 240 | 106 |
| A short offer has only the outputs of a wide claim that lead to its parts | 188 and 212 | 127 and 161, at a load of 85 |
| And it is chosen from the first parts that are wholly wanted | 321 | Over 240: it failed |
| **And it is chosen from the first parts that are wanted at all** | 138 | 76 |

The claim was thought to be the whole cost, but it was about a sixth. Most of a cycle was the source's cover, which swept every
fragment that was still wanted in order to list one block. The first try at bounding that passed over fragments that had been begun.
The want then broke into thousands of ranges, and every step slowed with it. A test now requires that a fragment is finished first.

On S3 with TLS the test takes 122 s of its 240. About a core of that is the test itself, which lists the bucket every millisecond, and
was left as it is.

The cost of narrow claims is that a node which fetches a wide split in short offers records it as several claims. Catalogs have always
taken a claim in pieces, so no format changed.

## When it had grown to 19 minutes

At 9ae66cde the gate had 183 jobs and took 1,140 s. The simulator's job ended last, so one slow seed seemed to be the whole cause. But the
jobs with cores of their own had reserved 26,700 core-seconds, and by themselves needed 895 s with the compiling. Both had to shrink.

### Two seconds for each command

With the race detector, `stemma version` took 2.2 s inside a test, and a test runs from a few commands to over a hundred.

| Cause | Cost | Change |
|---|---|---|
| Every command but `node` built the flags of all the others | 0.55 s | A one-word command builds only its own |
| The tests passed their binary in `STEMMA_TEST_BINARY`. Each process, nodes too, then built all flags again to see whether that was a misspelling | 0.55 s | The variable is `TESTED_STEMMA` |
| The race detector sleeps when `main` returns | 1 s | 20 ms |

These are single runs, before on four cores within the gate, and after on three of a busy machine.

| Test | Before | After |
|---|---|---|
| `TestTwoReleasesShareAPlace` | 46 s | 18 s |
| `TestNightlyBackupsGoOnAfterASiteIsPutBack` | 36 s | 8 s |
| `TestATenantIsHiddenBroughtBackAndPurged` | 32 s | 14 s |
| `TestSalvage` | 17 s | 9 s |
| `TestEveryDiskIsReplacedInTurn` | 15 s | 5 s |

The jobs of many packages now begin with their slowest. Giving two cores to the tests that mostly wait was not built: it would save
about 26 s by the jobs' times, and would make their limits harder to meet.

### Waiting for one seed, eight times

Eight seeded tests ran one after another. Each ended by waiting for its slowest seed on one core, and the stories began only after them all.
They now share one limit, run beside the stories, and start with the seeds whose settings look heaviest. No seed's history changes by that.
[The slow seeds](slow-seeds.md#the-tail-at-9ae66cde) were also made cheaper.

### A floor that failed by chance

Under `-short`, twenty seeds had to serve 70% of all their writes and 60% of all their queries. Some seeds rightly serve almost no query: control is
wiped while a disk is lost or old, the operator accepts the doubt, and every answer about that time is marked from then on. Seed 35 served 3 of 856.
One long seed of that kind outweighs the other nineteen. These figures are from 20,000 draws of twenty among 1,200 real runs.

| Statistic | Its median for writes, and for queries | Draws under 70% of writes | Draws under 60% of queries |
|---|---|---|---|
| All requests pooled | 90% and 84% | 1.2% | 1.9% |
| **The mean seed** | 89% and 81% | 0.02% | 0.2% |
| The median seed | 99% and 97% | None | 0.1% |

The mean lies a little nearer to the same floors, so it notices a loss of service in all seeds no later, and fails by chance a tenth as often. The median would
pass a cluster that served nothing in nine seeds of twenty. Runs of 200 seeds or more, of which the gate has two, check the pool as before.

## Floors that failed half of all commits

The pooled floors had been put back for twenty seeds, since the mean alone misses a loss of service in long or busy seeds. At 6e0d6e2a, seeds 1 to 20 of `TestDefaultSpans` passed them with
70.5% of writes and 60.7% of queries. The first guess was that the product had come to refuse more. It had not: in two runs of 200 fresh seeds the mean seed served 87% and 82%, against 89% and 81% before.
Seed 8 made 30% of the queries. It replaces three of four machines, and every later answer is marked for the accepted loss.

Fifteen seeds that served little were sampled. Each had nodes of two zones down or failing, a doubt that its faults had earned, or a control that had lost its data.
Two waited for most of a minute after the calm. In one of those, starts were waiting for partners that had moved to new addresses, which `sitePatience` intends. The other was not traced to its end.

The same floors also judged twenty seeds of `TestMachineSeeds` and of `TestRoleSeeds`, whose storms take two zones down more often. Those were the real danger.
The table gives the share of draws that fail, from 150, 149 and 200 real runs. The losses of service were applied to the runs' counts, and not planted in the product.

| Loss of service | Machines, old and new | Roles | Plain |
|---|---|---|---|
| None | 30% and 2.2% | 14% and 0.8% | 1.9% and 0.8% |
| A fifth of all writes | 80% and 100% | 77% and 100% | 64% and 100% |
| A fifth of all queries | 68% and 72% | 72% and 88% | 21% and 29% |
| Half of the writes in the busiest quarter of the seeds | 96% and 99% | 96% and 100% | 96% and 96% |
| Half of the queries in those | 86% and 92% | 92% and 99% | 70% and 83% |
| All writes in a quarter of the seeds | 83% and 97% | 86% and 98% | 80% and 92% |
| All queries in those | 77% and 86% | 84% and 95% | 60% and 73% |

Under 200 seeds, the pool now has only the *owed* requests (`sim/service.go`). The mean seed keeps its floors on all requests, and has others on the owed ones.
Machines and roles run 60 seeds. Doubts that grew too wide are still seen by the mean seed, and by the pools of 200 and 500.

The table is of the first form, with floors of 75% and 70% for the pool, and 80% and 70% for the mean. The very next redraw failed it, as it did the old floors.
That form counted only stopped and frozen nodes as down. Seed 8 destroyed two of a shard's machines, and seed 12 gave one member an empty disk while another was down.
A lost disk now counts until its node is proven or replaced. That was changed after the failure was seen, so the comparison was repeated, on seeds 1 to 200.
It had become less strict in three rows, so both pairs of floors rose to 80% and 75%. It now catches every loss at least as often as the old floors, in all three tests.

Chance failures are fewer, but not gone: 3.9% of draws from those 200 seeds, against 7.0%. Draws from the 60 seeds of machines fail 14% of the time, against 64%,
all by the mean seed's floor on all requests, which was kept. At that commit `TestDefaultSpans` passes the same floor under `-short` with 70.2% of writes.

| Option that lost | Why |
|---|---|
| Only the mean seed's owed requests | It caught the loss of half the queries in busy seeds 7% of the time, against 71% |
| The pool without its worst seed | It was less strict than the old floor for writes in busy seeds |
| Twenty seeds of machines and roles, with the owed requests | It was less strict for queries in busy seeds |

## When the simulator ended last

`test/simulator` took 1,194 s. A profile of `-short` (1,140 CPU-seconds) is flat: allocation has 18%, CBOR 13%, the audits of disks 11% and the polling of waiters 10%. No periodic work of the product stands out.
A fresh seed costs 3.3 CPU-seconds on average, and the slowest of 400 took 130. By those costs the job had about 5,000 CPU-seconds, on eight threads at idle priority, and could not use the cores that the other jobs had left.
It is now three jobs: the stories, `TestDefaultSpans`, and the other storms. More threads in one process were not tried, since a collection waits for every thread, and one at idle priority may wait long for its core.

## The busy jobs

A node's background work yields its core even to an idle-priority job. So the flood of new series and the seven scenarios on S3, which shared one job, used to run first and alone,
on 12 of 32 cores. [Patience by the host's speed](patience.md) does not help there, since it does not count those jobs.

| Option | Result |
|---|---|
| Keep idle-priority jobs off every timed job's cores, and have no list | Not built. A process test uses 1.5 of its four cores, and those jobs live on the rest. The queue in which every job had its own cores was estimated at 880 s against 700 s. |
| Keep them off a fixed quarter of the cores | Not built. It needs the list too, and takes a quarter of their cycles for the whole run. |
| **Only idle-priority jobs wait for the busy ones** | Kept. Timed jobs fill the other cores from the start. |

Each scenario on S3 is now a job with four cores and its own SeaweedFS. The busy jobs are the flood, and the closure and the wide split both on disk and on S3.
In one run of each, the closure on S3 took 110 s, the wide split 126 s, the eleven heals 242 s, and the other five 22 to 36 s. About 16 s of each is the wait for SeaweedFS.
By those times the six new servers cost 400 core-seconds, and the 20 cores that no longer wait give over 3,000. The whole gate was not timed with this change.

## The README's command

`go test -short ./...` took 216 s on four cores, once compiled, while the machine's other cores were busy. Within the whole gate it took 293 s.

## Failures on a crowded host

One run of 4ea1c8dd shared the machine with other tests, and four jobs failed. One was [a bug that had passed for fixed](starting-at-full-load.md#it-is-still-open). The other three tests are unchanged:

- `TestDrawnRulesStayRightInAlertmanagerThroughFaults` missed a slot of 6 s. A node takes back 26 groups in 0.3 s with room, and in 9 s on crowded cores under the race detector. 975d1fd5 fails there too.
- `TestKnownASlowMatchLetsAnotherTenantReadALongSeries` has a limit of 3 s of wall time. It then passed 66 times, in 0.7 to 2.6 s with its set-up, so slowness is the likely cause.
- `TestARollingUpgradeOnS3SurvivesKillsAndTheLossOfControl` fell behind just as other work took its cores, and never caught up. For ten minutes it used under two cores and served half of its requests, while its long queries took up to a minute.
  It then passed nine times on cores of its own. That a cluster in that state does not recover is probably [the same weakness](the-target.md#what-is-left-the-largest-first) as on many machines, but that was not traced.
