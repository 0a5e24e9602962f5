# Where the time of a heal goes

## The questions

The main job at the user's size is a heal among 400 nodes that take 3 million rows a second from 12,000 tenants. One machine with 32 cores cannot carry that load.
[Earlier runs](fleet-on-many-machines.md) timed only the whole, so they leave these open:

1. When a zone returns, when have half, 90% and all of its nodes caught up, and how far is that from the hardware's limit?
2. Until then, are the machines computing, sending, on disk or waiting? Why are the last ones last?
3. What breaks first at a higher load?

The smallest cluster that answers them is the earlier one: 408 nodes, eight to each of 51 machines of eight cores, and eight more machines for the load.

## The run

This is one run of f018b79c, with TLS, default timers, and `--cores 4 --memory-bytes 3500MiB`. Sixteen senders ran `stemma bench load` with [the earlier flags](fleet-on-many-machines.md#the-commands):
3 M rows and 3,000 checked queries a second, of 45 M series. The load was raised in two steps of a minute. One zone of 136 nodes was then cut off for 120 s.
No answer was wrong, and neither were the 11.6 million rows that were read back.

It is the user's load, and not the target of 50 M rows a second. Only the open day was stored, because the attempt with 89 days of history [collapsed](#a-harder-start) before any fault. Both attempts together took 144 core-hours.

The machines were virtual, and their network was a tunnel on the same cores. **Their hosts withheld a fifth of the CPU, and from the worst machine 70%.** So even the calm was slow.

Times come from the nodes' and control's logs at `--log-level debug`. Shares of time come from `/proc`, read once a second on every machine.

## The table

| The return | Half of the 136 nodes | 90% | The last | The limit |
|---|---|---|---|---|
| Has asked for its first rows | 1.4 s | 2.4 s | 4.8 s | A few round trips of 3 ms |
| **Has 99% of its bytes** | **7.8 s** | **9.4 s** | **17.3 s** | **1.7 s** |
| Has been given its last seat back | 29 s | 43 s | 46 s | Clients do not wait for this |

The first status to say `three_copies` was asked at 21 s, and took 5 s. The one before it was asked at 15 s.

**The limit** is a plain copy of the same bytes. The zone fetched 4,024 MB, or 237 MB for each machine. Just after the load, 17 pairs of these machines each copied 100 MB at once, with a checksum and an fsync.
The median pair made 141 MB/s, which gives 1.7 s. The slowest made 37 MB/s, which gives 6 s. So the heal took **ten times the limit**, and nearly half of it was the tail.
The missed rows themselves were only 585 MB by status's count. The rest of the bytes are series' labels, and the log's looser encoding.

| Mean share of a machine's time, in the first 8 s | Returning machines | Their sources | Sources in the calm |
|---|---|---|---|
| Computing, in the nodes | 20% | 45% | 19% |
| Computing elsewhere, mostly for the tunnel | 5% | 8% | 4% |
| Idle, with a disk call outstanding | 1% | 1% | 1% |
| Withheld by the host | 20% | 18% | 22% |
| **Idle** | **54%** | **29%** | 54% |
| The disk was busy | 22% | 27% | 20% |
| Sending, as a share of the plain copy's rate | 15%, received | 13% | 4% |

| What a returning node was doing until it had its bytes | Share |
|---|---|
| Waiting to hear from control and its partners | 19% |
| **Nothing: the next shard's turn had not come** | **31%** |
| Waiting only for a source's flush | 10% |
| Some copy was under way. For 91% of such calls' time it waited for the source | 41% |

| Requests: the typical one; the slowest 1%, in ms | Calm | 0 to 15 s of the cut | 15 to 65 s | The rest of the cut | 0 to 25 s of the return |
|---|---|---|---|---|---|
| The largest tenant's writes | 141; 406 | **44,000; 52,000** | 17,500; 22,000 | 210; 582 | 328; 783 |
| Its queries | 39; 345 | 223; 20,000 | 167; 8,100 | 51; 449 | 82; 688 |
| Other tenants' writes | 15; 197 | 28; 1,291 | 28; 551 | 17; 186 | 25; 248 |
| Their queries | 19; 337 | 22; 1,769 | 26; 782 | 18; 252 | 27; 323 |

Each figure is a median over the seconds and the senders, of that second's p50 or p99. Requests count from when they were due. One sender had queries of both kinds, and is left out of those rows.
In the first 65 s of the cut, 29% of the largest tenant's writes and 30% of its queries failed, and 0.4% of the others'. No request failed in the return.

## What it says

**Up to the 90%, the machines mostly waited, and for our own timer.** `followSpread` begins a node's shards one after another over 7 s. The zone began 510 to 580 plans in each second from the second to the seventh, and almost none after the eighth.
That timer exists because a source pays for every series when it flushes: flushes were 14% of the sources' profiles, and their label files another 14%. So the coordination must change, and that needs a source's work to be only a copy.

**The last nodes waited for one slow source each.** Of the last fourteen, seven had their slowest call on one of two machines whose hosts withheld a third to over half of their CPU.
Five had it on a machine that also ran a control process, and the very last waited 10 s for a flush beside the active one. A flush cannot be handed to the other source once it is ordered. Copies of log records can.

**The cut hurt clients far more than the return did.** One machine of a surviving zone lost 72% of its CPU just then, and control evicted its eight nodes. With a zone away, every write needs both other members,
and each request of the largest tenant touches all its shards. So that tenant stood still for 50 s. This is `slow-node-in-a-zones-outage`, at full size.
The evictions' moves were slow, and 186 moves were abandoned. The lost zone's stand-ins came from 27 to 44 s after the cut, where the timers alone would give 15 to 30 s. The first guess was that the abandoned moves had narrowed control's window. [It was wrong](late-stand-ins.md).
A balancing of 792 moves had also begun 12 s before the cut.

After the cluster had converged, 439 of the largest tenant's 71,000 queries failed, and some took 20 s. Control was splitting shelves then. The cause is not traced.

## A harder start

The first attempt stored a thin history of 89 days, and then began all 3 M rows a second at once. **The largest tenant, with a million rows a second, did not recover in the three minutes that it was given.**
Nearly all of its queries failed. Its writes stood still for 100 s, and over a quarter of them still failed afterwards. Other tenants lost about one request in a thousand.
Thirty seconds of rest, and then a third of the load, did not end it either.

Control began 1,913 moves for swamped nodes, and made 155 splits. The three nodes that had the tenant's first shard stayed the worst throughout. Two of them had 1.7 GB or more of series and heads, of their 3.5 GiB.
The median machine was 71% busy, with its host's overhead, against 41% late in the other run's cut. In profiles, label files were 15% of the CPU, and flushes came with every move.
So moving a seat costs its old holder a flush and a label file, just when that node has nothing to spare. This is `large-new-tenant`, and worse than its page says.

## What to change, in order

1. Let a source copy its log, and flush nothing, for a return and for a move.
2. Then remove the 7 s of spreading, and let an idle source take over a slow one's work.
3. Seat a zone's stand-ins at once where a survivor is slow, and let no failed move hold up the others.
