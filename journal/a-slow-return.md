# Why three copies came late

[On 102 nodes](the-target.md#what-is-left-the-largest-first), the last 18 MB after a zone's cut took two minutes, and in a later run all took 25 s. A dense heal after a pause took 8 s. Every figure below is of a single run.

## A starved receiver is not the cause

The guess was that fetching waits for the replay of a node that gets little CPU. It does not: a shipment waits for no replay at either end. Only a source that is asked for a flush, or for writes by id, may wait for its own.
One node was starved from about its return on, by busy loops on its core or by stopping and continuing it many times a second.

| Case, with build 6e0d6e2a | The node's share of the time | Three copies, s | Warm, s |
|---|---|---|---|
| Three nodes, and a pause of 25 s. 600,000 series | Beside two busy loops; beside four | 0.5; 1.0 | 5.5; 5.4 |
| The same with a million series | 18%; 10% | 2.2; 2.2 | 25; 42 |
| Six nodes, and a cut of 45 s. 1.5 M series | 8%; 3% | 2.9; 4.1 | Not timed |
| The same, with a **survivor** starved | 5% | **11.6** | Not timed |
| Six dense nodes, with a survivor and one that returns starved | 23% | Both had fetched after 4.0, but status took **18** | Not timed |

So replay in steps of several writes stays out. **The two minutes were not reproduced.**

## A follower was dropped, and not told

In the run of 11.6 s, a node had fetched all that it missed after 1.5 s, and fetched more ten seconds later. A member had stopped sending it new writes.
A member dropped a follower whenever a survey of it failed while it counted as unreachable. Surveys from the time of the cut go on failing for seconds, so that could come just after the follower had asked.
The follower learnt of it only by its next survey, up to 15 s later. It takes only one of dozens of partners. In the run of 25 s, six checks on the returned nodes were still waiting for writes after 12 s.

A member now keeps a follower for ten seconds after it has asked. `TestAMemberKeepsAFollowerThatItCannotReachYet` fails without that.

**No gain has been measured on real processes,** where the race is rare. Six half-dense nodes, two of them starved, took 3.4 s without the change and 5.4 s with it, and neither dropped a follower.
With the change, 48 nodes with 10 M series took 3 s after a cut of 90 s.

## Status is late too

| Found, and not changed | Evidence |
|---|---|
| Status repeats a shortage for 15 s, unless the shard's follower has said that it keeps up | In the run of 25 s it showed 2.8 GB short after 10 s, when most returned nodes had already gone back to their calm's CPU. The figure fell when those counts expired. Why the followers had not ended them sooner is not traced. |
| Control may find a returned node unreachable, by what its watchers saw in the cut | One of the 16 that returned among 48 was found so after 4 s. Its copies did not count for the next 5 s. |

## The pause

It was the machine's fresh memory. A virtual machine's host may provide a page [only when it is first touched](warming-up.md#where-the-time-goes-at-full-size), and a shipped log needs 2.5 GB of page cache.
These are of `stemma bench heal --dense --node-cores 4 --fault pause`, with 6e0d6e2a, each on a new machine with 32 cores:

| The machine's memory | Three copies, s | The receiver's cores in `pwrite` | The largest cell's 1.15 GB, s |
|---|---|---|---|
| Untouched | 5.7; 6.2 | 1.9 in the first 3 s | Not logged; stopped after 5.0, and the rest came by id |
| 112 of 128 GiB touched first | **2.5** | 0.5 in the first 2 s | 2.4 |

The kills that took 1.5 to 1.7 s ran in turn with another build on one machine, so they probably had touched memory.
Either way the largest cell ends last, since it has one task. Go's scavenger also took 0.6 of a core in the fast run. That may be a consequence of the pause, and is not traced.

## A cold node's clients

`useful_seconds` was 17 after a kill because the node [is not ready](warming-up.md#who-counts-as-cold) until it is warm, and so has no clients. Nobody waited.
With `--admit serving` and touched memory, 128e4b70 got clients after 0.18 s, and `useful_seconds` was 2.1. In the heal they saw p99s of 16 ms for writes and 12 for queries, against 5.5 and 6.6 in the calm, and none took over 33 ms.
That heal took 2.7 s, and the node was warm after 24 s. The write p99 of all clients was 2.4 times the calm's, which misses 2.

## The rolling restart

Two runs of `--fault roll` with touched memory had no failure. The p99s over the whole roll were 7.3 to 7.4 ms, against 4.8 to 6.8 in the calm.
The worst ten seconds had **70** and 50 ms for writes, and **51** and **53** for queries, where 50 is the limit.
By the second run's `--timeline`, only one second of the roll had a p99 over 22 ms. It came 17 s after the second node's start, and is not traced.
