# Fair shares, with no limits configured

## Problem

One tenant could take a node from all others. `stemma bench fair` has seven bad customers. Beside four of them the others' writes had a p99 of 2 to 11 s,
against 2 ms in the calm. Beside slow exports 6% of writes were refused, and beside slow readers another tenant's large panel was never served.

| Cause | Change |
|---|---|
| Go's scheduler is first come, first served. With no idle processor, each hop of a small request queues behind all the large ones. | Requests compute in turns, which leave processors idle while several tenants are present. |
| An export was charged to nothing, and read pages of 32 MiB whatever its client's speed. | It is charged, and its pages hold what its client reads in a second. |
| The youngest query gave way, which was the victim's, to answers that only waited for their clients. | The tenant that holds the most gives way, and its slow answers are cut off. |
| A flood filled the router's window, and the links behind it, with a second of work. | It waits before the window, and goes out in paced slices. |
| Go's server closes a connection with over 256 KiB unread, and nginx counts that against the node. | The body is read and dropped. Without that, `TestBehindNginx` gets a 502. |
| Short memory refused everyone's new series. | Each tenant has a ration. |

## How much to hold back

Three nodes on four cores each, of an idle 32-core machine with one disk, on which two such clusters ran at once. Each figure is one run of 10 s that includes
the customer's arrival: the p99 of the others' writes and queries in ms, and what the customer got done in a second. Calm p99s were 2 to 7 ms.

| Readers | `exports` | `answers` | `dashboards` | `quantiles` |
|---|---|---|---|---|
| Before (6dbad28) | 11,021, 13,972 | 133, 238 | 2,172, 450: 993 | 199, 213: 15.8 |
| Turns on three quarters of the processors (19f178d) | 70, 62 | 159, 159 | 22, 21: 764 | 38, 36: 14.4 |
| **On half** | 20, 17 | 50, 60 | 15, 11: 470, and again 8, 8: 547 | 13, 10: 12.6 |
| And half as many running queries | 38, 35 | 55, 60 | 17, 7: 474 | 13, 11: 12.7 |

| Writers, in millions of rows | `series` | `burst` | `backfill` |
|---|---|---|---|
| Before | 7,536, 553: 0.51 | 152, 68: 6.5 | 2,767, 157: 4.0 |
| Three quarters, and slices of 2,048 rows | 559, 624: 0.36 | 103, 50: 5.8 | 149, 60: 3.4 |
| Half | 166, 174: 0.55 | 67, 35: 5.2 | 86, 53: 3.3 |
| **And twice the estimate of the replicas' work, in slices of 1,024** | 136, 128: 0.51 | 47, 26: 3.4 | 48, 32: 2.5 |
| And slices of 512, whose pause does not end when they are saved | 81, 110: 0.35 | 57, 20: 2.4 | 64, 45: 2.2 |

The bold rows were kept. The last of each table costs the customer as much or more, and gains the others little or nothing.
`burst` never filled the nodes, which used 5.4 of 12 cores before: its sender is the limit.

With two cores a node, the kept settings gave `dashboards` 38, 23 (6,505, 2,159 before), `quantiles` 17, 16, `exports` 59, 68, `answers` 226, 308,
`series` 146, 184, `burst` 51, 43 (286, 190 before) and `backfill` 61, 54.

## What still misses

The target is 3 times the calm p99, and only the two customers that merely compute come near it. Medians are 1 to 4 ms, and 11 in `series`, so what is left is a tail.
Holding the writers back further did not shorten it, and queries feel it as writes do, so it is not the links. It is longest where the heap is largest, in `series` and `answers`.
That points at the collector, whose workers and assists take no turns, and at the first tenths of a second, in which a customer is still light. Neither was profiled.

## Wrong guesses

- **That a quarter of the processors is enough to leave.** Much work takes no turn: calls, commits and the collector. With three of four cores for turns, the nodes used 10 to 11 of 12.
- **That a busy machine could tune this.** At a load of 200 the calm p99 ran from 8 to 2,000 ms.

## Decided without building the alternative

- **A fixed share, not one steered by late wake-ups** as background work's is. Steering probes by making requests late, which is what a p99 counts.
  The price is that heavy tenants leave processors idle even when the only other tenant is tiny. Their queries now [borrow those](lending-and-shedding.md).
- **A heavy writer is paced by an estimate of processor time, not by writes under way.** A limit on those would tie its rate to the disk's latency.
- **At the router, not at the replicas.** A replica that held one tenant's write back would hold up the link behind it.
- **Heavy means at least half of the heaviest.** Otherwise one wide query would put a victim in the customer's queue.
- **A refused write gets a 503, not a 429.** Prometheus drops the rows of a 429 unless told otherwise.
- **Read the refused body, then answer.** To answer first needs a length on every reply, or an HTTP/1.0 proxy waits for the close while the node waits for the body.
