# The fixed cost of a small query

**Problem.** A threshold or an `absent` alert cost 19 to 35 times what it does in a single VictoriaMetrics, and the target is 2. The fleet answers 3,000 such queries a second. **It is still missed**, at 8 to 24 times.

## The least that it could cost

Figures are all nodes' CPU, with six nodes on two cores of a very busy machine.

| | ms |
|---|---|
| VictoriaMetrics' whole answer to those two alerts | 0.04 to 0.11 |
| Stemma's `vector(1)`: HTTP, Prometheus's parser and engine, and limits | 0.14 to 0.33 |
| One call to another node, at both ends: the saving below, over the calls saved | About 0.13 |

A whole answer needs the word of two members, so a member makes one call and any other node two. That comes to about 0.3 to 0.45 ms before any row is read, which is already over the target.
Meeting it would take another engine and no poll. Sharing polls or answers among identical queries would flatter the benchmark, whose clients all ask the same thing, but not a fleet of 12,000 tenants, so it was not built.
The [ruler](evaluating-rules.md) does avoid HTTP, and shares a poll within a group.

The benchmark had hidden something: its backfill splits the tenant, so that one series' metric lay on four or five shards. It now asks a tenant of one shard too.

## Two calls in place of four

A selection of one shard asked all three members and then read one, so that a frozen member delayed nobody. It now asks [in turn](reading-one-replica.md#two-calls-for-a-shard), and a member asks one other.
The threshold alert, in three alternate runs, with half of the queries sent to members:

| | Writes to sockets and files | ms |
|---|---|---|
| One shard, before | 7.2 | 0.93, 0.93, 1.10 |
| After | 4.5 | 0.71, 0.81, 0.90 |
| Several shards, before | 17.5 | 2.25, 1.67, 1.81 |
| After | 13.5 | 1.55, 1.27, 1.34 |

The counts are steady, and the times are not: a third build, with the same code for alerts, took 0.84 to 1.27 and 1.67 to 1.85 ms in those rounds. The later builds also have other changes of the same day.

Two fault tests refused the simple form of this:

- **A frozen member cost 10 ms**, where the test allows 1. A selection of one shard now asks the others after three times the usual answer, from 0.4 ms.
- **A member with a slow disk was read first by every query.** With three answers, the one that lacked the newest writes had been passed over. A reader that lags is now put last. At first that ran out after 10 s, so a client's query
  found out again each time. Now a question in the background must show that it has caught up.

**Cost.** A query waits for two given members, not for the faster two of three. Its p99 on idle cores was not measured.

## What is left

The profile is flat. Of a threshold on one shard, system calls are about a sixth, allocation an eighth, CBOR a tenth and parsing a twelfth. A metric on several shards takes two calls for each,
even where they go to the same node. Joining those would help only small clusters, and was not tried.
