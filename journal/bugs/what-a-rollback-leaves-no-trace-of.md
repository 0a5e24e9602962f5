# What a rollback leaves no trace of

Reviews of the manual and the code raised these. In each, two histories leave the same bytes everywhere, so no design can act on the difference.

| Case | The history with the same bytes | What Stemma does |
|---|---|---|
| An `intact` backup lacks a tenant. Release 0.6.0 erased it from the place's files after a purge, the site was put back, the manifest with the purge was lost, and the next backup used those files. | The tenant had no rows in those writes. That release's files name no purges. | It calls no such backup `whole`, says why in `backup list`, and uses none of its files in a new backup. Exiting 1 would fail every restore of an earlier release's backup. |
| A tenant's command succeeded, and is lost. That takes control's disks, and the loss or rollback of every node that had stored it, which is two members of most shards. | The command was never given. | The rebuilt control marks every rule as unconfirmed, and purges nothing until an operator decides. |
| Between a rollback and `repeat-purge`, the purged tenant's rule groups run, and their recordings lie above the floor. | The tenant was never purged. | The groups end with `repeat-purge`. What they recorded stays. |
| A site that was put back lacks the rows of a backup's damaged block, and its answers are not marked. | Until a restore, those rows were never written. | A rollback of everything is outside the model. The restore names the damage, and exits 1. |

`TestAnEarlierReleasesBackupIsOnlyIntact` shows where that limit lies. It builds the first case's file by hand, and does not run 0.6.0.

## Recordings before `repeat-purge`

Until that command, nothing at the site differs from one whose tenant was never purged, and whose rules must run. So they do, and their alerts are sent. The command could only take their rows back:

| Erase | Why not |
|---|---|
| All since the rollback | The reopened tenant's senders have been saving rows meanwhile |
| The metrics that the purged groups name | Those senders may send the same series, as a Prometheus with the same rules does. Equal rows are stored once, so the bytes are the same whether the rule, the sender or both wrote one |
| Rows that are marked as a rule's | No stored row has such a mark, and adding a label would change every recorded series |

Each either loses saved rows or needs a new format, so the recordings stay, and the guarantees say so. `TestARepeatedPurgeEndsTheGroupsAndKeepsOnlyWhatTheyRecordedAboveItsFloor` shows both edges.

A backup that is made while a deletion is unconfirmed has no cut for it, so a restore into another cluster gives that tenant. That is meant: the last command may have been an undo, and the backup is partial.
