# A restore that is resumed through 0.7.0 leaves its marks

**Found by** an independent test of the operator's tools, in three runs of three. It is new in 0.7.1.

**How it showed.** A restore into a rolled-back site was killed, and resumed through a node of 0.7.0. It exited 0, but exports stayed partial, rule groups got a 503 and backups exited 1. Restoring again on 0.7.1 clears that.

**Cause.** `markOwn` returned early if the node's outline lists no losses, as none from 0.7.0 does.

**Fix.** The command then surveys the shards, as a backup does. If rows are still to come, it takes the site to be behind, and reads its losses from the gaps.

**Cost.** One survey of each shard, in every restore of a cluster's own backup through a node of 0.7.0.

**Tests.** `TestARestoreThatIsResumedThroughTheLastReleaseEndsItsMarks` and `TestARestoreThroughTheLastReleaseLiftsNoLossThatItCouldNotHandOn`.

**Left in 0.7.1.** Release 0.7.0 refuses a survey to a `restore` token, and no step that it allows shows the marks. To lift blindly would also end the marks of rows that are lost.

- **Ended by** [marks that end on evidence](../marks-end-on-evidence.md): `TestTheLastReleaseEndsOnlyTheMarksOfWritesThatHaveCome`.
