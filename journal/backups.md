# Backups by extent, restores by block

## Problem

Three replicas do not survive a mistake or a lost site. A copy of a node's directory is no backup: it misses rows that the node missed, each replica cuts its parts
differently, and every merge renames all the bytes. The targets were a later backup of at most 1.3 times the new bytes, half a plain copy's rate, and p99 within 1.5 times calm.

## What to copy

A backup asks the members what a query of everything would have to cover, and subtracts the extents that the place has. That gives the promise its wording, and holes and doubts
become gaps with no new rule. Under load it fixes what it owes at the first vouched answer, or it would never end.

Extents alone are not enough. The day of the first backup is later merged into parts that mix old and new writes, and a row does not say which write it came in.

| For a part that mixes them | Copied over new bytes |
|---|---|
| Copy it whole | By arithmetic, up to 1.9 for a backup at 22:00 |
| Repair's sieve, which gives up above half of a part's time, with the holder's bounds | Not built. Keepers bound their writes by the whole day, so it would seldom apply |
| **The same sieve up to 95%, with the finest bounds that any member has** | Measured: 1.03, 1.00 and 1.00 at 03:00, 11:00 and 22:00 |
| Subtract row by row from the place's files | Not built. It would also shrink a backfill, but a file would no longer have every row of its extent, and could not fill a hole |

## How to restore

Sending rows through the write path is the obvious way, and would need no new safety argument. It runs at 785,000 rows a CPU-second, which is about 1 MB of parts, a hundred times
short of the target. It also has no way to tell what an interrupted run has done.

So a restore gives blocks to their owners, as a salvage does. New writes are only new ids: each stream's is hashed with what selects the rows, and the sequence numbers stay.
The same backup, or any later one, then names the same writes, and asking the owners what they hold is the whole of resuming. Two things were added to make those like saved writes.
Two owners must sync them, and two members must then know them at one epoch. Without the second, a closed day was invisible until the members heard of it from the keepers.

The cost is that a restore passes by admission and tenants' limits, and that a half-restored day is not marked partial. Telling the members first would mark it, but as a hole, which a
damaged backup would leave behind for good.

## Expiry without locks

| Option | Outcome |
|---|---|
| A lock with a lease | Not built. It needs clocks, and a paused backup outlives its lease. |
| The expiry lists the files that it is about to delete | Safe, but a killed expiry leaves a list that nobody may remove. |
| **A floor: one name, which only rises** | Chosen. It is also the expiry's commit point, so a killed one is finished by the next. |

`TestBackupsAndExpiriesAtOnce` interleaves and interrupts both over 100 seeds.

## Speed

All figures are from a machine with a load average of about 250 on 32 cores, so only pairs that ran together compare.

| 1.15 GB, cold, six runs, MB/s | Stemma | `cp` and `sync` beside it |
|---|---|---|
| Backup, against one copy | 236, 167, 269, 355, 150, 102 | 284, 64, 323, 119, 79, 66 |
| Restore, against three copies | 151, 90, 55, 111, 60, 72 | 183, 59, 205, 77, 66, 52 |

The disk's pacing was expected to protect requests, and did not: on a RAM disk p99 rose as much. Moving and checking the bytes takes processors, outside any paced step.
So beside requests a node now serves only as many copies as routine work has processors, and rests as long after each (`pace.Copies`).

| Four runs each, on a RAM disk | MB/s | Write p99 over calm |
|---|---|---|
| Restore, without the rest | 121 to 241 | 6.8, 7.2, 8.6, 4.5 |
| Restore, with it | 91 to 131 | 6.0, 2.7, 3.4, 0.8 |
| Backup, without | 243 to 403 | 3.0, 2.4, 6.5, 3.1 |
| Backup, with | 203 to 288 | 8.1, 2.2, 3.3, 1.3 |

It helps a restore, and for a backup the gain is within the noise. The command and the load shared the nodes' eight cores in these runs.
With the command at the lowest priority, as if on a machine of its own, a backup gave 4.4, 0.9, 0.9 and 1.4, and a restore 6.2, 2.4, 2.3 and 1.3. A plain `cp` in between gave 1.6, 0.8, 0.8 and 1.6.
So a restore misses the target. Its nodes were not profiled; the merges and label files that follow it are the next suspects.
All of them reuse their 8 MiB buffers, which was not measured by itself.

## What went wrong

- One time limit could not serve both a holder that waits behind other work and one that has frozen. A long call now pings its node, and ends six seconds after that falls silent.
- Owners that were merely busy with the last slice counted as suspect after 30 ms, and would have been passed over, leaving the third copy to repair.

## Commands that run at once

Nothing is locked, so a command that is killed blocks no other. Each history has a floor of its own.

| | A backup | An expiry |
|---|---|---|
| 1 | Notes the floor. It uses only the files of a finished backup at or above it, and those written at or above it. | Raises the floor. |
| 2 | Copies what it lacks, and writes its manifest. | Reads every manifest at or above the floor, finished or not. |
| 3 | Reads the floor again. If that has moved, it goes back to 1. Otherwise it removes `ID.begun`. | Deletes what was written below the floor, is in none of those, and is no [last copy](../docs/incomplete-backups.md#last-copies). If it could not read one, it deletes no rows. |

So either the backup sees the new floor, or the expiry sees the manifest. That needs listings to show every finished write, as a local file system's and S3's do.
