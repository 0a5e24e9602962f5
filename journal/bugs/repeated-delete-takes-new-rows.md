# A deletion that is repeated after a rollback takes newer rows (open)

- **Found by** a review of 0.8.0, whose manual stated it.
- **How it shows.** Series are deleted, and the site is rolled back to before that. A corrected row is saved, and `stemma series repeat` then hides it with the wrong ones.
  Likewise, `delete --now` of a reopened tenant takes all that it has saved since its reopening.
- **Cause.** A row is exempt only from the deletions that its node knew of as it was saved. After a rollback it knows of none, so the new row looks like an old one.
- **What is fixed.** Corrected rows that a backup has [stay](../restores-and-deleted-series.md), also if the deletion was only hidden.
- **Test.** `TestKnownARepeatedDeletionSparesRowsThatWereSavedAfterTheFirst`, for series only.
