# Stand-ins only log

## The problem

In a zone's cut and return the survivors used 2.1 to 3.3 times their calm CPU in the worst ten seconds, although stand-ins [no longer indexed labels](warming-up.md#stand-ins).
The roofline is 1.45, which is what the lost zone's clients cost them.

All runs here had six nodes and the load on four cores of a machine that was several times oversubscribed. So trust the profiles' shares, and no p99.

```sh
stemma bench fleet zone-cut --nodes 6 --node-flag=--memory-bytes=3GiB --node-flag=--cores=2 --series 2400000 --live 120000 --queries 180 \
  --sticky --before 2 --calm 25s --hold 50s --days 0 --verify 0.002
```

The figures are the four survivors' CPU-seconds in eight seconds, from single runs.

| Phase | All | Interning | Spelling series out | Heads | Flushes and label files |
|---|---|---|---|---|---|
| Calm | 4.6 to 5.0 | 0 | 0 | 0.15 | 0 |
| The stand-ins' first scrape | 9.1 | 0.71 | 0.54 | 0.40 | 0 |
| The rest of the cut | 6.8 | 0.01 | 0.05 | 0.15 | 0 |
| The return, as seats go back | 10.8 | 0.03 | 0.01 | 0.10 | 3.98 |
| **Parked:** the first scrape | 9.2 | 0.64 | 0.73 | 0.07 | 0 |
| **Parked:** as seats go back | 7.3 | 0.01 | 0.13 | 0.07 | 0 |

So the return's hump was no repair. Each stand-in flushed its heads, and wrote their label files, only to delete both.

## The options

| Option | Outcome |
|---|---|
| Leave a stand-in's batches in the head's queue, unindexed | No new state, since readers index for themselves. But a queued row takes 13 bytes, 8 of them a pointer that every collection follows, and after 14 rows a series that is more than the head. |
| **Park: decode and log as usual, and put off the replay** | Chosen. It needs no format and no message, so it also works before the finish. A parked write takes no memory beyond its place in the segment's list. |
| Log the sender's bytes, as the study's prototype did | It would also save the interning, and half of the spelling. But those bytes rely on definitions that the link sent earlier, perhaps into a segment that has gone. So each sender would need its own refs within a segment, and a reset at every new one. That is a new kind of record for the start, for shipping and for the search for purged rows. Not built. |

## One mechanism

A start, a shipped segment and a woken cell all make a `replayJob`: writes that are held, and in no head. A parked cell is such a job that has not been queued.
It counts its writes with the same `tally` as a head, which keeps set algebra off the commit path. No reader can mistake it for a head, so a read that overlooks it has a gap, and is never short.

| Question | Choice |
|---|---|
| Who says which keys are parked? | The node tells the store, each second and at each new record. The store may not call it under a lock. |
| How do queries avoid a stand-in? | By the flag with which a starting node says that it is replaying. |
| Does a woken cell park again? | Yes, unless a query woke it. Otherwise each query would start a small replay. |
| How long may the log be kept? | No longer than for a head. A cell is woken when a head would be flushed, so an outage of over eight minutes pays for replay and flush after all, spread by the same jitter. |
| How does a release drop one? | In memory first, if the members hold all of it. A crash before the edit only brings it back. |
| What is lost? | A head survives a bad record in the log, and a parked write does not. It is then fetched again, as after a start. |

`internal/lab/model/parking` came first. It holds in 24,034 states, and needs seven clauses. It found nothing, and the simulator catches five planted bugs.

## What is left

**The cut's hump is not gone.** The study expected heads to be about half of it, and they were a seventh. Of the 2.0 CPU-seconds by which eight seconds of the first scrape exceeded the rest of the cut:

| Work | Share |
|---|---|
| Interning what links define | 19% |
| Spelling series out, for links and for the stand-in's log | 19% |
| Surveys and heartbeats for the moves, and their giving way | 28% |
| Routers that meet the lost zone's series | 8% |
| More fsyncs | 9% |

The moves cost the same on larger nodes, so their share should fall there. Logging the sender's bytes would remove about 28%.

## What went wrong

- **The benchmark's ratio can flatter.** It said 1.53 and 1.29 for the parked run above, and 1.32 and 1.34 for another. Both calms had balancing moves in them, with their flushes.
  Against the quiet seconds of the same run, the worst of the cut was about 2.0, and that of the return 1.7. With `--calm 65s`, a third run said **2.00 and 2.24**.
- In that run the return's hump was back, as flushes: the starved receivers had asked for parts in place of the log.
- A peer's request to flush one cell waited for the replay of the whole day, and would have woken every cell.
