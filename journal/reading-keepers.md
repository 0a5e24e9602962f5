# Reading closed days from keepers

**Problem.** Once members hand past days to [keepers](../docs/history.md), no node has all the rows of a series. The query path asked
only members and former holders, and evaluated PromQL only on a replica that covered its keys alone. It would have refused every old
query, or at best sent all their rows to the router.

Figures are from `go test ./internal/api/prom -run '^$' -bench Past`: `sum by(mode)(rate(x[5m]))` of 128 counters scraped every 15 s
for 89 days, of which the last is open. All nodes share one process, so there is no network. They are milliseconds of CPU for a query,
on a 32-core machine that other jobs overloaded; the same case moved by up to a factor of two between runs.

## Keepers are presumed, not polled

Coverage is judged on what a page really read, so a guess about who holds the rows cannot give a wrong answer. A keeper is therefore
read at once, which keeps an old hour at two round trips, as it was through a node that is no member. A wrong guess costs one empty
reply. Two things followed.

- A keeper that is being refilled would cost every query that reply for minutes. A router remembers it for 10 s.
- A node that has answered nothing may be frozen, and the last source of a read used to be given 30 s. Unheard sources get a second
  without a ping. I first applied that to keepers alone. A simulator story then cut the keepers off from the members, and the query hung:
  the members had answered the *router*, but were as unheard to the borrowing keeper as it was to them.

`isCurrent` allowed a replica to lack 64 writes that it did not know, as being in flight. A stand-in knows nothing of closed days, and a
backfilled day can be one write, so it would have passed for current. Closed days are now never in flight.

Which node has "most of the rows" is weighed by selected time. A count of writes would call a day of small live writes larger than a
backfilled quarter.

## Borrowing rows, or cutting the query

| | 2 days by 1 min | 7 days by 5 min |
|---|---|---|
| All rows on one member | 31 | 99 to 130 |
| The keeper borrows the whole open day | 71 | 104 |
| Keeper and member each evaluate their own steps | 39 | 67 |

I expected borrowing to be enough. But encoding and decoding took a quarter of the profile for a small share of the rows, each on one
core, so a dashboard of two days cost more than twice as much. A range query is now cut where the open days begin, and only the steps
whose windows cross that line borrow. They go with the shorter leg. Each leg polls by itself: sharing a poll would save three small
calls a shard, but a leg that is a whole selection needs no new rule about coverage or changes of epoch.

Borrowing remains for what cannot be cut: late rows, and one long window. On a quiet 8-core machine `rate(x[2d])`, half of it open, took
39 ms of CPU against 27 on one member, and 22 ms against 16 by the clock. Windows up to `--close-after` that end now never borrow.

A borrower reads its loan before it takes a turn to scan. In the other order, nodes could hold all their turns while waiting for each other's.

## On a running cluster

`stemma bench recover old-queries --size 0.2 --calm 10s`: 12 nodes on one 8-core machine, 90 days, under live writes. Milliseconds, as the
median and the range of four runs of a10462f and three of this build, taken in turn. Every page was evaluated on a replica.

| Tenant | Span | a10462f | With keepers | Ratio |
|---|---|---|---|---|
| Small | 89 days | 6.6 (4.6 to 9.8) | 7.5 (6.2 to 9.5) | 1.13 |
| | 7 days | 2.8 (1.5 to 3.2) | 2.9 (1.6 to 3.7) | 1.04 |
| | An old hour | 1.7 (1.1 to 2.0) | 2.0 (1.1 to 2.7) | 1.15 |
| Middling | 89 days | 7.1 (4.5 to 13.2) | 8.2 (6.5 to 9.8) | 1.16 |
| | 7 days | 2.3 (1.6 to 3.4) | 2.6 (2.2 to 3.9) | 1.12 |
| | An old hour | 1.5 (1.1 to 1.9) | 2.0 (1.4 to 2.6) | 1.32 |
| Largest | 89 days | 27 (19 to 36) | 35 (26 to 45) | 1.29 |
| | 7 days | 4.8 (2.6 to 5.7) | 5.5 (5.5 to 7.3) | 1.14 |
| | An old hour | 2.1 (1.3 to 2.5) | 2.8 (2.7 to 3.1) | 1.33 |

The medians are within the bound of 1.5, but runs differ twofold, and the worst cell of a single pair was 1.8. Nothing got faster: on
one machine more keepers bring no more disks. In one process, a three-series query costs 7 to 12% less CPU from keepers than from members,
so the difference is probably not in the planning. Nodes had two to three times the parts, which I did not separate. Two further runs
of this build gave no figures: one was stopped while merging, and in the other a node ran out of memory then, before any query.

An alert on recent rows took 160 to 183 µs in one process, against 156 to 227 before, with the same allocations.

## Rows that no window touches

89 days at two-hour steps got a 422, because all 66 million rows counted toward the limit although 4% were in a window and none was held.

| 89 days by 2 h | On a member | On a keeper |
|---|---|---|
| Every row merged and evaluated | 1,214 | 948 |
| Rows between windows dropped as they are decoded | 429 | 312 |
| And a slice's buffers reused | 315 | 277 |

The first row had reused buffers too. On the quiet machine the last takes 58 to 88 ms by the clock. What remains is decoding: a page of a
series spans more than a step, so none can be passed over. Blocks and parts that no window touches are.

## Two heavy queries

Both used to be refused when they reached the limit together. A query's size is known only after it has been read, so there is
nothing to admit it by. Not built:

- **Wait while holding.** Two queries that each hold half wait for ever.
- **Let the oldest overdraw.** It doubles the bound.
- **One lane for heavy queries.** It serializes those that would fit together.

So the youngest drop what they hold and start again once the older ones have ended. That wastes their first attempt, only when memory is full.
