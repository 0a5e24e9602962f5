# Parts that queries find unindexed

## The problem

On [102 dense nodes](the-target.md#what-is-left-the-largest-first), the largest tenant's queries failed for minutes after its seats had moved. About ten nodes each had 500 scans waiting, while the mean node used 1.4 of its four cores.

Four of those nodes had about 200 MB of parts with no label file, and were writing one as the least urgent of their work, which gave way to the scans. That work also waits for a quiet day and for the end of any heal.
Those parts had probably come by moves after splits: a peer's deltas are not copied if they list over four times a part's series. A merge with one such part leaves its whole output uncovered.

## The runs

Three nodes of 5 GiB and the load shared five cores of a busy machine, with `--flush-interval 30s`:

```sh
stemma bench load --url URLS --series 2400000 --tenants 2 --interval 20s --rate 120000 --queries 300 --tenant-senders 10 --sticky --fail-over --duration 140s --verify 0.0005
```

After 65 s every process was killed, the label files were deleted, and all were started again. About 400 queries failed before the nodes were up. No answer was wrong in any run on this page.

| Build | Failed queries | Until none fails, s | Their p99 afterwards | The nodes' cores afterwards |
|---|---|---|---|---|
| 6e0d6e2a | 18,101 | **Not in the 75 s that were left** | 35 s | 4.7 |
| A missed part is indexed at once, and one scan runs meanwhile | 3,922 | About 65 | 8 s | 4.5 |
| **And it gets a delta, not a whole file** | 1,714; 2,433 | About 25; 35 | 19 to 31 ms | 2.4; 3.4 |

The last row's calm used 2.1 and 3.4 cores, with p99s of 7 to 31 ms. The old build's were 13 to 32 ms. The second run was 15 s shorter.

- **A scan tells the index which parts of open days it misses.** A task of its own copies their deltas from a peer or writes one, the most missed part first. It gives way to nothing while a query waits.
- **One such scan of a tenant runs at a time.** The others give up their places, and wait for their turn or for the file. A read that another replica can take is still declined.
- **The file is a delta that needs no other,** also when no query has asked for a large part. A whole file has no [prints](label-deltas.md#the-cost-of-a-query).

## What it costs

The same load with 200 queries a second and `--flush-interval 60s` was killed after 42 s, and started again on nine nodes of 4 GiB. Its shards then split and moved while the logs were replayed, on cores that were full.
Parts were small there, and the old build recovered by itself. **The new one took longer.**

| Build | Failed queries | Until none fails, s |
|---|---|---|
| 6e0d6e2a | 1,700; 2,128 | About 25 |
| This design | 2,723; 3,395; 2,362 | About 35. The last two runs ended, after 48 and 33 s, with queries still failing |
| And scans that wait to check a head leave their places. Not kept | 2,272; 4,744 | About 25; over 40 |

The cause was not traced. The guess is that indexing small parts, which soon move on, costs more than the scans that it saves. A threshold that weighs the two, as a stand-in's heads have, is the next thing to try.
The last row tried another guess, from stacks in which a tenant's indexed scans queued behind those that checked a head. Its runs disagree, and the second had other changes too.

With only heads to index, three nodes that were all restarted served every query again after about 15 s.

## Not built

| Option | Why not |
|---|---|
| Every such query waits for the file, and none scans | A full disk or a pending erasure can keep the file from being written. |
| Refusing such scans at once | It would leave the indexing as late as it was. Waiting scans are still bounded only by their number and by their callers' 30 s. |
| The same for closed days | A query of 90 of them costs far less than their files. So unindexed closed days can still pile scans up. |
| Indexing every fetched part as it comes | A series is in many parts until they are merged, and most replicas are never read. |

## Wrong guesses

- **That the series were missing from the heads' index.** That one already hurries for its queries.
- **That any label file would do.** With whole files the nodes stayed full after everything was indexed.
