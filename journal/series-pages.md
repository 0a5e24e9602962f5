# Series in pages that share their labels

## The problem

A node with 7.5 million series took 700 bytes of live heap for each, and 16 GiB were too few. Four bounds overflowed at once:

- A generation of the series table held 2 GiB, and the series took 2.8. The table turned over all the time, and rehashed under its lock for up to 136 ms.
- Heads were charged again for the table's labels, so they flushed without a pause.
- Dictionaries held four million series for all peers, who therefore defined theirs again and again.
- A segment of the log ended at 1 GiB, half of which was labels.

## The roofline

A series of the benchmark has ten labels in 270 bytes. Seven are its pod's, and three are its metric's, so what is its own is a key of 16 bytes and ten small numbers. An index
to find it takes 12 to 16 more. A head needs 28 bytes of state, 38 to find and order the series, and about 4 for each row. That is some 110 bytes, and 4 a row.

## Options

| Option | Verdict |
|---|---|
| Raise the bounds | Gave calm p99s of 2 and 7 ms in a first trial, but keeps 700 bytes, and loosens the bounds that hold in a flood. |
| One table of symbols for the node | Not built. Symbols need reference counts or a rebuild under churn, and every comparison would miss the cache ten times. |
| Numbers in place of pointers, with memory freed by hand | Not built. One mistake gives rows to another series. |
| Pages of 8 KiB, each with its own symbols | Chosen. |

A page holds about 145 handles of 40 bytes, and each distinct label once. A symbol is one byte. A handle finds its page from its own address, so the page has no pointer, and
the collector frees it when the last head or dictionary lets go. Because neighbours have consecutive refs on both nodes, a dictionary keeps one entry for a whole run.

A handle is a type of its own. Leaving `Series.Labels` empty for interned series would have touched fewer files, but a missed reader would have got a wrong answer and not a compile error.

| `BenchmarkAMillionSeries` | Table and two dictionaries | With a head of 20 rows |
|---|---|---|
| Series first arrive target by target | 72 bytes | 289 |
| They first arrive in no order | 249 | 466 |

An eighth of a dense run, with all nodes and the load on four shared cores, one run each. Other work landed between the two, so the times are only leads.

| | Live bytes a series | Calm write p99 | Calm query p99 | Rows a CPU-second |
|---|---|---|---|---|
| Before, c950f021 | 753 | 22 ms | 29 ms | 43,000 |
| Pages, 821b0d53 | 351 | 4.0 ms | 10 ms | 80,000 |

## What it cost

**Finding a series is slower while all series fit in the cache.** The first version compared label by label, and spent 100 ns of each lookup in `memequal`. The second copies each
label in strides of 48 bytes into a buffer, and compares once. That gained little, 251 to 228 ns on a busy machine, where most of both is fetching the request's own bytes.
`BenchmarkRowPath` then gave 110 ns a row for parsing against 97 before, and 411 against 324 under churn. Later changes to cursors, prefetching and copying were not timed by themselves.

**A page lives as long as any of its series.** The table therefore drops a page of which only an eighth is in use, and the rest are interned again. A peer's dictionary keeps the old page for
up to an hour.

**The heal became slower, because the flushing stopped.** The release healed ten missed minutes in 3 s only because its heads were always nearly empty. Now the sources must first flush
every series, at about 3 µs each. In a model with a quarter of the series and one core a node:

| | Heal | |
|---|---|---|
| At first | 7.3 s | One source had 2.7 s of flushing to do. |
| An idle source takes over a waiting flush | 7.5 s | No gain. One head had a quarter of all series, and began last. |
| The largest flushes begin first | 4.1 s | That head is now the whole heal. |

Sending those rows from the log was estimated at 100 ns a row over both nodes, which is no cheaper from 30 rows a series on. Flushing every minute during an outage would cost a third of a core, and
several times the bytes.

## Replay

One segment was decoded on one core. Replay now decodes waves of 4 MiB side by side, and adds them to the heads in order. A write that overtakes its series' definition fails, and is read
again in order. With a single head, whose indexing is then the limit, 14 million rows went from 471 to 398 ms.

Two changes were taken back. Giving replay the class of a repair, and taking one turn for sixteen writes, each let it compete with the fetch that restores the third copy. Two tests
and a story said so.

## Why the dense benchmark did not end

A round of the release was estimated at 100 s for the backlog, 40 s of watching, and up to 160 s of waiting for requests to become as fast as in the calm. It would take two or three rounds, and printed nothing while
it waited. The watch now ends once its figure is settled, an overloaded build gets no second round, and both are said.

The first full run to end, at dd82cb4a, took 338 s and showed 277 live bytes a series. It also showed two faults that no smaller run had. Queries that checked millions of unindexed series
starved the task that indexes them, for a calm query p99 of 14.6 s. And the heal took 54 s.

## At full size

`stemma bench heal --dense --node-cores 4`, on 32 idle cores, one run of each build. The release was not run beside them. Earlier runs of it, with a fifth of the queries, healed in about 3 s
with calm write p99s of 49 ms or more.

| Build | Live bytes a series | Calm p99: writes, queries | Heal | Its p99s | Useful after |
|---|---|---|---|---|---|
| dd82cb4a, with nothing flushed before the calm | 277 | 52 ms, 14.6 s | 54 s | 102 ms, 870 ms | Void, given that calm |
| 90303f5b | 318 | 9.0, 8.4 ms | 37 s | 629 ms, 3.1 s | 24 s |
| 77a690c3 | 322 | 4.4, 5.6 ms | 13.8 s | 76 ms, 266 ms | 15.5 s |

The heap is measured with a few rows in each head. A head at the end of its life adds about 70 to 140 bytes a series.

The quarter-size model had hidden two bugs, which a run on overloaded cores then showed. Both were fixed before the last row, together with changes to the label index, so their gains are not known apart.

- **A source's flush was cancelled after ten seconds,** as a silent call. The other source then began it again. The wait now grows with the flush's size.
- **Reads waited five seconds for a replaying node.** By reading the code, they got there when the first replica lacked a write that was in flight. They now ask the others again first.

Neither has a test of its own yet.

What is left of the heal is the sources' flush, which took half of their 3.3 busy cores and has a flat profile. The returned node's own clients saw p99s of 190 and 421 ms meanwhile, and why is not known.
The next things to try are splitting the largest head between the two sources, and having them flush in turns during an outage.

## Beside VictoriaMetrics

`stemma bench ingest dense --scale 0.2`, with the load and the servers on four cores of a busy machine. The figure is rows a CPU-second for each copy.

| | First round | Second |
|---|---|---|
| 310a9746 | 222,000 | 173,000 |
| A single VictoriaMetrics 1.151 | 107,000 | 127,000 |
| 0.6.0 | 122,000 | Stopped for time |
