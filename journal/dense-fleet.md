# Dense nodes on many machines

## The questions

One machine holds three dense nodes, of 7.5 million series and 375,000 rows a second each. With three nodes every node has every row, so nothing is routed, relayed or moved. That leaves two questions:

1. Does a row cost the same CPU and memory when most rows must go to other nodes?
2. What do clients see when such a fleet loses a node, or a zone, at full load?

24 nodes is the least that gives each zone several, and spreads the largest tenant over many shards. Each gets a machine of four cores and 16 GiB, and three of the same machines first run alone for comparison.

## The run

This is one run of 003b40ba, with TLS and `--memory-bytes 14GiB`. The machines were virtual, their speeds vary, and their network was a tunnel that ran on the same cores.
For every three nodes, one `stemma bench load` sent 375,000 rows a second of 7.5 million series, in requests of 2,000 rows, and 200 checked queries a second. The largest tenant had a third of everything.
The 24 nodes got a tenth of that for 35 s and a third for 65 s, and then all of it for 520 s. Every answer was right, and so were the 9.3 million rows that were read back.

| | 3 nodes | 24 nodes |
|---|---|---|
| Rows a second | 375,000 | 3,001,000 |
| Cores for a node | 0.46 | 1.17, and 0.93 in the last ten seconds |
| Rows per CPU-second | 269,000 | 107,000, and 135,000 in the last ten seconds |
| Resident memory of a node: mean, most | 4.5 and 4.7 GiB | 7.1 and 9.9 GiB |

**The cost of a row did not stay level: it rose 2.0 to 2.5 times.** Part of that would pass. The window began 100 s into the full load, while shards were still moving,
and writing label files after their flushes was 37% of a profile of three nodes. On the same three machines, the profile's total went from 9.7 to 32.9 s, and was 20.6 s without those files.
System calls took 2.9 times as long, scans 2.5 times and the decoding of peers' batches 2.7 times, while the HTTP handler's time hardly changed. That fits requests being cut into many small calls, but we did not count the calls.

| Fault | Three copies after the return | Converged | The largest tenant's p99: writes; queries | Other tenants' |
|---|---|---|---|---|
| None | | | 41; 41 ms | 28; 26 ms |
| A node killed for 60 s | 7.9 s | 11 s | 100; 85 ms | 54; 59 ms |
| A zone cut off for 90 s | 28 s | 52 s | 2.4; 7.0 s | 162; 126 ms |

The p99s are of the worst ten seconds in the logs of one sender of each kind. They leave out the ten seconds of the cut itself, in which requests that had been sent to the lost zone waited 2 s before they went elsewhere.
Over all senders, 1,857 requests were caught on a lost node, and at most 291 of those failed. Of 1.4 million others, three of the largest tenant's writes failed.
By the benchmark's own windows, its p99s were 65 to 73 times the calm's for writes and 172 to 188 for queries. Other tenants' were 4.9 to 10 and 3.5 to 5.5.

**The stand-ins are what hurts, and not the cut.** The largest tenant was slow from about 15 to 45 s after the cut, and calm again for the rest of it. In that time the survivors took on half as many series again.
They used 2.3 cores each, of which a fifth went to indexing those series and a tenth to interning them. Its queries were also slow after the return, at 0.3 to 2.5 s in most windows, and had not recovered when the load ended two minutes later. That cause is not known.

## What 400 would need

At 0.93 to 1.17 cores a node, 50 million rows a second would take 370 to 470 of the fleet's 1,600 cores. But small nodes' cost for a row [rose another 2.3 times](fleet-on-many-machines.md) from 24 to 408, on hosts that were short of CPU.
If that holds here, a node needs 2.1 to 2.7 cores in calm, and twice that when a zone is lost, which four cores cannot give. So CPU during a zone's outage would break first, and the largest tenant would feel it first.
Memory would be next: nodes reached 10 GiB of their 14, and a router interns every series that it sees, so clients must keep to their nodes.
