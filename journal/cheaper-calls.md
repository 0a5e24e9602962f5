# Cheaper calls for small requests

**Problem.** With hundreds of uneven tenants, about 120 rows a request, churn and late rows, a row costs four times what it does in the reference load.
The target was 1.5 times a10462f's rows a second. **It is missed:** the changes below gain about a twentieth.

`stemma bench ingest small-requests --scale 0.5`, three nodes on four cores of an idle 32-core machine. Two runs with different numbers of senders
and one reference load shared its disk. Thousands of rows per CPU-second, in three rounds:

| | 30 senders | 200 senders | Write p50 when paced, ms |
|---|---|---|---|
| a10462f, twice in each round | 167, 203, 191, 199, 182, 200 | 233, 276, 268, 311, 264, 264 | 1.1 to 1.3 |
| Each shard record is coded once | 180, 196, 188 | 250, 278, 275 | 1.1 to 1.3 |
| And small writes share calls (ab27b04) | 188, 215, 200 | 257, 286, 276 | 1.2 to 1.4 |
| And a commit at most every 1 ms | 204, 210, 208 | 259, 278, 279 | 1.8 to 2.0 |
| And a commit at most every 2 ms | 210, 213, 202 | 283, 307, 303 | 2.8 to 3.2 |

The first run of each round was the slowest, probably because the reference load had only just paused. That flatters each step from the second row to the third.

| Change | By itself | Kept |
|---|---|---|
| A record's encoding is cached at both ends | CBOR went from 6.4% of the profile to 3.2%, partly through shared calls. It is within the noise of the runs. | Yes |
| While a call to a replica is in flight, under 1,500 rows wait for it, for 5 ms at most | 6% with 30 senders, and 3% with 200, which already filled the four lanes. An idle link never waits. | Yes |
| Pacing commits by 1 ms | 4% and 1%, for half as much latency again | No |
| Pacing commits by 2 ms | 5% and 10%. Thirty senders then wait for the pace, and save a tenth fewer rows a second. | No |
| Yielding the processor before a commit and before a call | 845, 748 and 722 thousand rows a second against 866, 635 and 1,011, on a noisy host. No gain was seen. | No |
| A hand-written codec for shipments | Not built. Under 3% is left to gain, and CBOR is what lets a release add a field. | |

Debian's VictoriaMetrics 1.79 gave no figure: it has one tenant, so this load fails its check.

## Where the time goes

`perf` on a busy machine, with 30 senders, as shares of the servers' CPU:

| HTTP, outside the handler | Reading, parsing, routing | Log and mirror | Calls, both ends | Decoding, defining series | Scheduler | `sysmon` | Index, flush | Collector |
|---|---|---|---|---|---|---|---|---|
| 12% | 18% | 17% | 18% | 5% | 13% | 10% | 7% | 3% |

A request of 120 rows costs 600 µs on three replicas, of which the reference load's price for its rows is 150. Calls, commits and the scheduling
that they cause are over half, but sharing them is bounded by how many requests are under way: 200 senders gain 40% over 30 with either build.
To reach 1.5 times with 30, a third of all CPU would have to go, and no one item is that large. What is left to try is a cheaper HTTP server, and
one write to the log for each commit in place of three (the records, the sync point and the mirror).

## Sharing calls exposed a fault in the window

With shared calls, the story of an overloaded cluster timed out. Trying it at five rates and three seeds showed that it had passed by luck.

| | Runs of 15 in which requests were taken on and timed out | Saved | Slowest call, s |
|---|---|---|---|
| Before | 8 | 435 to 557 | 2.6 to over 3 |
| Shared calls | 13 | 241 to 544 | 2.8 to over 3 |
| Shared calls, and a ceiling | 0 | 537 to 546 | 2.1 to 2.3 |

The [window](overload.md) is what was saved lately, fading over a second. When a call ends with most of the window in it, that is at least the whole window,
however long the call took. So the window could only grow, until a call took the 3 s at which a link stops. While requests are slow it now
also has a ceiling: what was under way when the newest saved request began, scaled to 2 s by the time that it took.

## OTLP

Naming each point's [source](otlp-sources.md) had made parsing about a quarter slower. Each point was looked up alone, so that rejected points could be counted,
and each series of a histogram sorted the same labels again. Points are now numbered and settled 128 series at a time, and their labels are merged once.
On a busy machine `BenchmarkOTLP` gave 1.2 to 3.2 µs a row after, 1.9 to 4.6 before, and 1.7 to 2.9 for a10462f, in eight runs each. That is too noisy to size the gain.

## Wrong guesses

- **That the reference ingest had become a tenth dearer.** In turns on an idle machine it saved 779, 813 and 802 thousand rows a CPU-second, and a10462f
  812, 814 and 806. Profiles of the two showed no function of the write path that had grown. Nothing here changes how requests of 2,000 rows are sent.
- **That calls were most of the cost.** They were under a fifth.
