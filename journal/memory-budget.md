# One memory budget

**Problem.** A tenant that arrived with millions of new series took its three nodes to 10 GB, although every queue had a limit.

The limits counted the wrong thing. A link's dictionary was charged 8 bytes a series but kept all 380 alive for an hour, even for a
write that was then refused. A kept log segment did the same and was not charged at all. Nothing told the collector of any limit.

## Bounding the dictionaries

| Option | |
|---|---|
| Charge each for its labels | They share most series, so 400 senders would be charged 400 times. Not built |
| Count references to each series | Exact, but every dictionary needs a release, and links and log would fight over one number. Not built |
| Keep no dictionary for the log, and read definitions again for a repair | Under churn that reads the whole segment for one write. Not built |
| Count distinct series taken in by any of them, and let go of dictionaries older than two such eras | No release and no double counting, and nothing expires while series are steady. Built |

A router also kept every series that passed through it. It now keeps one that it does not store only on the second sight.

Six million new series, as fast as 200 senders could send them, to three nodes of four cores on a busy machine. One run each:

| | Peak of each node, GiB | Saved at the first attempt | Rows a second |
|---|---|---|---|
| `4f3b706` | 4.3, 4.1, 5.3 | 100% | 533,000 |
| `2084e75`, `--memory-bytes 1.5GiB` | 1.40, 1.39, 1.37 | 84%; the rest got a 503, and were saved later | 557,000 |

`stemma bench ingest churn` peaks at 6.4 GiB with the default budget, which holds nearly all of its three million series. With
768 MiB a node it peaks at 2.3 GiB, and takes over three times the CPU.

## What to do when over

The shares overlap, so a guard measures the live heap. Its first version, `1482236`, refused every write at 70%, and dropped the
series table and all dictionaries each second. That passed the test above and failed in a fleet: nodes stayed over their budgets for
as long as the load lasted.

- Dropping the table freed nothing that heads held, and each series then came back as a second copy.
- A refused replica write came back through repair, at a higher cost.
- Small tenants were refused for the large one's series.

Since `15e3f4a` nothing is forgotten, and at 70% only a coordinator refuses, and only new series. All writes are refused at 85%.

## Between two collections

A flood of new series took nodes of 256 MiB to 261, 276 and 285 MiB resident. Heap profiles and the collector's trace showed three things that were not charged.

- The guard knew what was live only when a collection ended. During one, the heap grew from 177 to 226 MB. While memory is tight, writes now check what the runtime holds.
- A batch that waits to be indexed is charged about 15 bytes a row, though a new series takes 500. Small nodes now index sooner.
- The program's own pages were 33 to 35 MiB, and 32 were set aside. It is now 40.

With the first and the last, the same flood peaked at 231 to 273 MiB on a very busy machine. With all three, the flood test's 18 nodes peaked at 227 to 248 MiB on a quiet one,
but for one at 259. The changes were not measured apart.

## Scans

That was not enough. Fifteen nodes of 256 MiB were given 800,000 series, 2.5 times what the sizing rule allows, and 20 queries a
second. With either guard they fell behind after 40 s and did not recover under load, though without queries they served everything.
In one heap, 352 of 472 MB was blocks and hits that scans held. The label indexes did not fit, so a query for one series read its whole
metric, and only a count bounded the scans: four for each core, whatever the budget.

Much of it was waste. A slice opened all its blocks before reading any, and a finished slice kept blocks alive, through its last hits,
until its page ended. It now holds one block of each source, and none once it ends.

| Bound on the rest | |
|---|---|
| Fewer scans while the guard finds memory tight | It measures after a collection, and a node went from 70% to 89% in 0.7 s. Not built |
| A count of scans that follows the budget | A scan of one block and one of 90 days would count the same. Not built |
| Each scan reserves an estimate from the parts' footers, out of an eighth of the budget | Built. Pages shrink with the budget, so that several fit |

`stemma bench load --series 800000 --tenants 2 --rate 70000 --queries 20 --duration 70s` on those nodes, on 24 cores of a busy machine:

| | Rows a second | Writes served | Write p99, ms | Query p99, ms | Most live, of the budget |
|---|---|---|---|---|---|
| `dac2ef7`, one run | 34,425 | 95.8% | 36,958 | 7,463 | 94% |
| With the bound, two runs | 69,994, 69,936 | All | 152, 336 | 259, 239 | Under 70% |

A reservation is an estimate. It leaves out a reply on its way to the asker, and the few blocks that fills of label indexes have open.

## More room above the collector's limit

With the parallel replay and more shipments at once, a flood of new series once took a node to 259 MiB of a budget of 256. Four more floods had peaked at 216 to 238 MiB after 45 s, and two of the build before those changes at 219 and 222.
Which change causes the higher peaks is not traced. A small budget now leaves 76 MiB above the collector's limit, where it left 66. Two floods then peaked at 207 and 217 MiB after 25 s.
