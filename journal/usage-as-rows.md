# Usage is a book that any node may keep

## Problem

An operator of 12,000 tenants could not sum a month: `stemma tenants` had only the last minute. A bill needs figures that survive lost nodes, are in backups, and never count a request twice.
They had to be rows, [like limits](cluster-limits.md), so that nothing new is replicated. A crash may cost a minute, so something must be saved every minute, and a month must be read in 5 s.

## The layout

The sizes are worked out for 400 nodes and 12,000 tenants, with three counters and a load balancer that sends any tenant anywhere. Only the last was built.

| Option | Saved in a day | Read for a month | |
|---|---|---|---|
| A series for each node, tenant and counter | Up to 14 M series and 20 G rows | All of that, 31 times | More than many clusters' own load |
| Count on the coordinators, of which a small tenant has three | About 150 M rows | 4.6 G rows, or a second tier of daily sums | A hedged write has two coordinators, and queries have none |
| Each node saves its own counts as one text | 700,000 texts of up to 12,000 lines | 12,400 texts, 150 M lines | Too slow to read |
| One node sums, and saves a series for each tenant | 36,000 series and 62 M rows | 1.1 M series | A version is not atomic, and the last row of each must be found |
| **One node sums, and saves the day so far as one text** | 1,728 texts | 62 texts, 372,000 lines | Chosen |

Rows with real dates would expire by themselves, but a cluster that keeps 30 days could then never bill a month of 31. So they are on the lasting day, and they are never collected, for [the same reasons](rule-groups-as-rows.md#collecting-old-versions) as old rule groups.
That is the design's weak point. To keep it small, only every 64th version is full, and the others are differences from it. A reader still needs two texts and no chain.

The ruler lists groups by scanning every annex of a shard after each write to the lasting day. It would have read all the usage ever saved, several times a minute.
Skipping the keys of the tenant `.` would silently stop the rules of a tenant whose hash is the same. The records are dated in the day's last 400 s instead, and that scan ends before them.

## Never twice, with no election

Rows are a set, and there is no compare-and-swap. A write that fails may turn up later. So nobody can find out that a count was *not* saved, and hand it to someone else.

A node therefore gives each sheet of counts to one collecting process, and repeats it only to that process. The collector's book only grows, so whichever of its versions turn up, the highest is right.
Two collectors then have disjoint sheets, and need not know of each other. Any node that has not been asked for 54 to 58 s begins to ask, and the one that asks every 50 s keeps the job.

The price is that sheets die with a collector that has not saved them yet. That window is one round trip and two writes. A collector that cannot save takes no more, so a long outage does not pile the cluster's counts up on one node.

Each book lists the numbers of its sheets, so a report can name what is in no book. A process that crashes before it is first asked leaves no sheet at all. Control's count of starts shows that one.

## Figures

All are from two cores of a crowded machine, so they are leads. Nothing has run on 400 nodes.

For the month, a patched node saved 31 days of 12,000 tenants and 400 nodes' spans, in four books a day and 2,170 versions in all, which took 213 MB. A real month has 25 times the versions, which a report does not read.
The command then ran three times in each form, on the same two cores as the three nodes.

| Form | Output | Seconds |
|---|---|---|
| `--sum` | 1.2 MB | 1.8, 1.4, 1.6 |
| `--csv` | 25 MB | 3.2, 3.6, 2.9 |
| The table | 34 MB | 4.1, 4.4, 4.4 |
| `--json` | 87 MB | 4.8, 4.8, 4.6 |

`BenchmarkNote` counts a request in 94 to 109 ns. `BenchmarkMonth` gives 49 kB for a version that is a difference, which makes 90 MB a day with the full ones.
`BenchmarkRound` is the worst round, in which every tenant has called each of 400 nodes. It takes 0.36 to 0.40 s, and each node sends 263 kB.
The first version sent a CBOR map and took 32 to 45 s, but on cores that many tests were using, so the gain is smaller than that.
The hourly count of series reads a third of an hour's rows once, on one replica. Its share of a loaded node's CPU was not measured.

The simulator runs no HTTP front, so it does not run this, just as it does not run the list of queries. A property test loses, repeats and delays the calls and writes, and crashes the nodes.
On real processes, the clients' own count is the oracle through restarts, a pause, a partition, three lost disks and a restore.

## A default retention was not built

`tenants retention --defaults` looked small in the trial that asked for it. It is not, because control knows no tenant until an operator names it, and every purge, backup and `verify` goes by a list of names.

| Option | Obstacle |
|---|---|
| The default is a row, as a limit is | Rows are in backups, and tenants' own retentions are not. A restore would bring the 90 days without the customer's exemption, and delete its 13 months. |
| A rule for "everyone else" in control's table | A purge of all tenants but some is a new case in the eraser, backups, restores, `verify` and the joining of rival tables. A tenant that returns to the default would inherit its floor with no day of grace. |
| The default is in that table, and each tenant gets a rule of its own once the hourly count finds it | This is the one to build, since every later step is unchanged. But it deletes without a command. After a rollback that loses an exemption, restored rows would be hidden and purged by themselves, so a rebuilt control must first hold the default as unconfirmed. |
