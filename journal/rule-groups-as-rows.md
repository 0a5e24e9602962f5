# Rule groups are rows on a day that never ends

## Problem

A tenant's recording and alerting rules are data. Once a change is confirmed it must survive all that a saved row does, and the loss of control.
It must not expire, it must be in backups, and it must go with a deleted tenant. No outage, retention or clock may drop a group or bring back a deleted one without a word.

## Options

| Option | Outcome |
|---|---|
| In control's store | Rejected. Control may be wiped or put back, and is rebuilt from what the nodes remember, so every node would have to remember every group. No group could change while control is down, and backups do not cover it. |
| A second replicated store, or objects in a bucket | Rejected. It would need its own quorum, repair, holes, old disks, backups and deletion. Many clusters have no bucket. |
| Rows at the present time, written again every day | Rejected. An outage longer than the retention drops every group in silence. A node that writes an old version again revives it, and a wrong clock decides which version wins. |
| Rows in the tenant itself, at a reserved time | Rejected. Every query, export and label call would have to leave them out. A purge erases what is before one line in time, and would have needed two intervals. |
| One list of all tenants' groups | Rejected. One shard would take every change and stop all rules when it failed, and a group would be evaluated far from its rows. |
| **Rows in a hidden tenant beside each real one, dated 1 January 9000** | Chosen. |

The hidden tenant is the *annex*. Its keys are hashed from the real tenant's name, so its rows lie in that tenant's shards. Its day is later than any horizon and any closing,
so retention and shelving needed no new case. Replication, repair, moves, holes, backups and restores treat its rows as any others. [The format](../docs/formats/rule-groups.md) has the layout.

## What followed from it

- **Nothing is ever replaced.** A change adds a version to the group's head, a deletion is a version too, and the highest counts. Replicas hold sets of rows, so merging an old disk can only add versions that lose.
  A change first reads the head and goes above it, so a clock that is behind cannot lose it, and one that was ahead cannot outlast the next change.
- **The text is apart from the head.** A node lists a shard's heads whenever it learns of a write to an annex, and reads a text only for a group that it evaluates. The text is saved first, so a head never names one that is missing.
- **A doubt covers the annex.** A doubt used to end at the time of the loss, plus the slack for future rows. It would have missed a lost deletion in the year 9000, and the group would have come back in silence.
- **A purge goes by the minute of the change,** which is the row's millisecond within its day. A counter of the tenant's deletions would be simpler, but it means nothing in another cluster, so a restore there could hide live groups or show deleted ones.
- **It waits for cluster version 7.** Release 0.6.0 would not purge an annex with its tenant, nor doubt it.

## Cost

- Old versions are never collected. A tenant may make ten times `rule_groups` changes in a day, and loading the same text again is no change.
- A loss or a doubt never expires on that day, so its warning stays [until an operator ends it](bugs/accepted-loss-marks-groups-for-ever.md).
- Every node that may evaluate must hear of a change, and finds out by looking at its own catalog. A shard with no write on that day costs no read and no message.

## Collecting old versions

This is not built. Two ways were considered.

| Option | Obstacle |
|---|---|
| Drop a dead text in a merge | Replicas that hold the same writes would have different rows, which `verify` must call damage. A text can also lie in another shard than the head that says it is dead. |
| Save the live groups again, and raise the annex's floor past the rest | A change that is confirmed between the reading and the new floor would be purged, so a deleted group could come back. It takes a first step that fences such changes, as a new field of the tenant's rule that must survive rebuilds and restores of control. |

The second is the one to build, and it needs a new cluster version. Raising the existing floor to a day ago, with no fence, was worked through and is unsafe:

- A node of 0.7.0 confirms an unchanged load by saving rows under their first date. If those are of a failed change that the reading missed, the new floor purges a confirmed load.
- A backup records a raised floor as a purge. A restore then leaves out every change below it, including those that a loss or a rollback took and that the reading never saw.
  Telling the two floors apart is a new field, whose absence loses groups.

The first was then tried. Each node read the heads, and had the tenants' eraser drop the texts of versions that a later one had replaced for some time. It was not kept:

- A part then claims a write and lacks its row, with no floor to say so. The simulator's audit of disks failed on that. So did `verify` through a real node of 0.7.0, to which any process may go back.
- Repairs, salvages and restores skip the writes that are claimed. If the later versions are lost, the earlier one counts again, and no backup would give its text back. Today it is there: `TestABackupHasAGroupWhoseLaterVersionsAreLost`.

Until then the cost is disk space. A change adds its text and three rows, and a deletion two rows. With the default limits a tenant can make 5,000 changes in a day, of at most 256 KiB each.
Texts in one part compress together: 1,000 versions of a group of 2.6 kB, which differed in a build number, took 100 kB on a replica.

## What went wrong

- A restore of a tenant that had groups and no rows said that nothing was restored. It now counts the groups.
- Loading a group unchanged saved it again under its old version. A deletion that had failed, and lay on one node that was down, then beat that confirmed load when the node returned. An independent test found it.
  Giving every load a new version would grow a head without end under a job that loads every minute. Doing so only ten times a day left the bug in place for just such jobs, as that test showed.
  Now each change first saves an *intent* on two of three. Any later reading therefore knows of every version that may exist, goes above it whatever the clocks say, and otherwise adds no row.
- An accepted loss on the lasting day could crowd a real gap out of a refusal's short list. The list now prefers gaps that nobody has accepted.
