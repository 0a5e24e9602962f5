# A deletion that was repeated after a rollback took newer rows

- **Found by** a review of 0.8.0, whose manual stated it.
- **How it showed.** Series were deleted, and the site was rolled back to before that. A corrected row was saved, and `series repeat` or `repeat-purge` then took it with the wrong ones.
- **Cause.** A row is exempt only from the deletions that its node knew of as it was saved. After a rollback it knows of none, so the new row has the bytes of an old one.
- **Fix.** Its write still differs: the first backup with the deletion lacks it, and its stream. The commands hold the deletion, which hides rows and purges none, and save the rows of such writes again with exemptions.
  A log gives those rows exactly. In a merged part, a row is new if neither an unerased backup nor the times of the other old writes can explain it. If any row could be either, the deletion stays held and the command exits 1.
- **What lost.** Stamping each late row with its node's start would cost every import space, for a rare command. Having a deletion name its writes fails since parts do not say which write a row came from.
  Comparing with a backup alone would silently take corrected values that equal the deleted ones, as most of a resent hour does.
- **Tests.** `TestARepeatedDeletionSparesRowsThatWereSavedAfterTheFirst` and `TestARepeatedDeletionPurgesNoMergedRowThatMayBeNew`.
- **Cost.** The commands read the new writes at the deletions' times, and `repeat-purge` of series needs a node of 0.9.0. Once the log has gone, another tenant's backfill on the same shard can cause a needless doubt.
- **What stays.** A new `delete_series` or `delete --now` is no repeat: nothing tells it from a first order, and it takes all that it names.
