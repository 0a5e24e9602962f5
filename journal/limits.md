# Keeping one tenant from hurting the rest

**Problem.** Any node takes any request, and a few kilobytes of compressed body can stand for tens of megabytes of work.

## Where to count

| Option | |
|---|---|
| Counts shared through control | Exact, but writes must go on while control is down. Not built |
| Each shard's members count its series | Exact for a small tenant. But the three must agree on which series to refuse, and a refusal would come after the labels were interned and sent. Not built |
| The receiving node counts what it receives | No new dependency, and a refused series costs no memory anywhere. A limit is for each node. Built, and [later replaced](cluster-limits.md) |

A series over the limit gets a 400 and not a 429. vmagent retries a 429 for ever, so one new series would stop the tenant's old
ones too.

## A memory budget was not enough

Every request charges a shared budget for its buffers and rows, and the tests showed the budget holding. A flood at a real node
showed otherwise. Three nodes with four cores each, on a busy shared machine; a neighbour writes 500 rows every 10 ms or so, for
10 s in each phase:

| Beside the neighbour | Its p50 / p99, ms, at `2a30744` | At `22328ae` | Node's peak so far, MiB, at each |
|---|---|---|---|
| Nothing (two runs) | 2.4 to 2.8 / 8 to 15 | 2.7 to 2.8 / 10 to 13 | |
| 400,000 new series a second, past `active_series` of 50,000 | 3.9 / 18 | 2.9 / 25 | 109, 110 |
| Nine times `rows_per_second` | 3.5 / 32 | 2.4 / 12 | 580, 545 |
| 16 senders of bodies ten times the limit | 2.7 / 12 | 3.6 / 23 | 688, 648 |
| 16 tenants sending zstd that expands to ten times the limit | **112 / 301** | 2.7 / 9 | **6,297**, 1,306 |

No write of the neighbour's failed. Most of the memory in the third line is the 550,000 series that the rate let in. The p99s of the
middle lines reach two or three times the calm one, but do not repeat between the runs, and want measuring on a quiet machine.

The budget counted live buffers, but large ones were not pooled, and became garbage faster than it was collected. Nor did it bound
CPU. Large buffers are now pooled, and large bodies are decoded by a quarter of the cores.
