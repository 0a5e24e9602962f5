# A mark ends only on evidence

## The problem

Up to 0.7.1 a mark named a backup, and ended when a backup with a later id was restored. That assumes that a later backup has an earlier one's rows, but after a rollback backups form a tree.
A gap that heals also leaves no trace, so the restore guessed from tenures, eras and marks whether a missing gap had healed or been forgotten.

Five rounds of patches each bred another bug. Seven were open, of which two gave short answers, and an eighth was [known only here](bugs/named-backup-lifts-marks-of-two-histories.md).

## The design

**A mark names what is missing, and ends only on evidence about that very thing.** Once a restore has begun, each row that its backup owes is in the cluster's answers, or lies under a hole, a doubt or a mark.

- A mark of files names their writes. A restore subtracts the writes that have come.
- A mark of a gap names the backup that first listed it. It ends when a backup with an *ending* for that id is restored.
- A backup with gaps has control note their ending at once: from then on, the site's own records answer for those rows. A rollback erases the note with the records.
- Each backup carries control's endings, and those of the backup whose files it has. It hands on every other gap.

An exhaustive model held in 4,392,752 states of 2 writes, 3 backups and 2 rollbacks. It had no selections, purges, hidden days, damage or expiry.

| Option | Why not |
|---|---|
| Go on telling a rollback by tenures and eras | Backups of 0.7.0 have none, and a rebuild of control or eight restarts lose them. |
| Restore only into a new identity | A site cannot tell that it was rolled back, and new write ids fill no hole. |
| A new cluster version | Not needed. Liftings name no backup, so control of 0.7.1 ends only the marks whose writes have all come. It drops the endings, which only marks more. |

## Where the study was wrong

| Its guess | What is true |
|---|---|
| Control keeps every gap that it has *seen*, and a gap has ended if it is seen and not marked. | A backup in another place, or with a later horizon, lists only part of a gap, and the rest would never be marked. Control keeps only endings, and a gap without one is marked each time. |
| An ending is an id. | It also needs a first day. A backup replaces nothing on the days that were hidden from it. |
| Only writes that are given apart need other names. | An erased file claims its writes in any cluster. Below the purge's floor it marks and lifts under a second name, which whole files lift too. |
| A write that the owners hold needs no mark. | A restore can be killed between giving rows and telling the members. The next one tells them before it decides what to mark. |
| An old partial backup's gaps stay marked. | Only if control has restarted too. A manifest's tenure is as good as the note while it lasts. An accepted loss is recognised by when it was recorded. |
| Control's set needs no bound. | Every backup beside an accepted loss adds an id, and every transaction stores the set. It keeps 256. |
| About 450 lines go. | They went, but the code grew by about 120 lines in all: exact writes need batches, second names and a survey. |

## The proof

`TestMarkSeeds` runs the real `Create`, `Restore`, `Expire` and `MarkRequest.ApplyTo` on two clusters that track each row, and checks the invariant after every step of every command.
Each seed draws 50 of these: writes, backups to two places, restores with any selection, kills, rollbacks, holes, doubts, purges, hidden days and tenants, damage, expiries, and control that is away, restarted or rebuilt.

```sh
go test ./internal/node/backup -run MarkSeeds -seed 63000000 -seeds 20000
go run ./internal/lab/sim/planted -only '^marks:'
```

It holds on those 20,000 seeds. One failed at first by the test's own mistake: it still counted as owed a row that was given up while a doubt covered it. The gate runs 1,000, and those catch the model's four planted bugs and two more. The test was written after the code, and so never ran on the old design.

- It found an older bug in 7 of 5,000 seeds. A backup dropped a damaged file of a hidden day without listing its writes, so after a rollback they were missing with no mark.
- After one set of 20,000 fresh seeds had held, a second failed twice. One was the same bug for an unchecked file. In the other, the test counted as owed a day that an earlier backup's site had purged. `.ci/explore` runs fresh seeds.
- A later set of 20,000, from 918273000, failed once, by [a real bug](bugs/unfinished-backups-purge-ends-marks.md). With its fix that set holds, and so does a fresh one from 553100000.
- With its first draws, two planted bugs escaped. One needed more kills between the steps of a restore. The other, endings that cross histories, showed in 11 of 5,000 seeds, and in 56 of 1,000 once each backup's endings were checked as it was made.
- It does not count as owed the rows that an operator has given up, that the site had purged before the backup that owes them, or that the place which they were to come from has since recorded as deleted. It does not draw rule groups, damaged manifests, `--abandon --gaps` or commands that run at once.

An independent test then found four bugs that those draws and excuses had let through:

| Bug | Fix |
|---|---|
| A restore that left a deleted tenant out ended the marks that another place's restore had on it. | Rows that a cut leaves out count as erased. Only cuts that take rows of the files do, or 12,000 retentions would cut every mark into as many spans. |
| `--abandon --gaps` after a restore of one tenant ended the gap for all tenants. | A mark says whether all of its gap was marked. |
| Any unrelated mark made a restore for a hole fail without control. | A restore that adds no mark tries each lifting once, and says if that failed. |
| A backup of over 4,096 days had more marks than a record takes. | The days to come have a limit of their own. |

Fresh seeds found a hole in the first of those fixes, once in 20,000: a damaged block of the deleted tenant passed for having no rows.

The same test then found three more. [One was older](bugs/rolled-back-deletion-outranks.md), and two came from that first fix:

| Bug | Fix | Its cost |
|---|---|---|
| A backup from after a purge ended the marks of the purged rows, though a rollback had taken the purge back. `TestMarkSeeds` excused them, and no longer does. | In another cluster, every purge of the source counts as one that may be undone. | After an interrupted restore, a later backup leaves the marks of the rows that were purged in between. |
| With 10,000 new retentions, each day's marks had 20,000 spans. The transaction was over 64 MiB, and the restore failed. | If over 256 tenants lack rows on a day, its writes are named after the one backup, in one piece. | Only that backup ends those marks, and it ends no other's marks of whole writes on that day. |

Smaller transactions would have left the table as large, and every process holds it. Control still takes a transaction that is too large for the loss of its term.

## What it costs

Exact writes enlarge the records. `BenchmarkMarksOfAFleet` restores 90 days of 8,000 shards, the most that 400 nodes have. A new cluster of that size has 3,200.

| Streams in a shard's day | Restored into | All records | Largest transaction |
|---|---|---|---|
| 3 | 3,200 shards | 95 MB | 5.4 MB |
| 3 | 8,000 shards | 134 MB | 3.0 MB |
| 12 | 3,200 shards | 197 MB | 11 MB |

Release 0.7.1 had one mark for each shard. Every process holds the whole table while the restore runs, and each lifting, at most once a minute, rewrites it.
Control stores at most 64 MiB at once, so a restore marks 16,384 cells in each transaction. Applying one to 8,000 records took up to 0.96 s, and 0.11 s once the request named its keys.
These marks store no reason, which would add 120 bytes to each, and `stemma holes` joins their days.
No real fleet has been restored. Tables of this size [could break control](bugs/huge-restore-breaks-control.md), so since 0.9.0 such a restore is marked in bulk.

A gap whose ending never reached control is marked though nothing is missing. `restore --abandon --gaps` is the operator's word for that.

## Deletions renamed every write

Rows that go into another cluster get ids from a hash of their selection, which had all the cuts. So each deletion of a tenant had all 66 MB of a test's cluster sent and stored again.
Now only the cuts in the same one of 1,024 slots of keys count. A slot for each tenant would be exact, but 12,000 retentions would then cut each day's extent into 24,000 spans.
