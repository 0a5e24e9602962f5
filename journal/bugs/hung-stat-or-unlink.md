# A hung `stat` or `unlink` had no time limit

- **Found by** a review of the code, and then shown with `strace` holding those calls for one part of a real node.
- **How it showed.** With the `stat` held, a scrub never ended. With the `unlink` held, no other garbage was deleted.
- **Cause.** The [limit on reads](hung-part-stalls-merges.md) left those calls out.
- **Fix.** Both are left behind after 30 s. A listing then has that file with an error, as for a bad inode. Until the call returns, its name cannot be opened, created or renamed over,
  so a late removal takes no file that counts.
- **Cost.** A goroutine for each removal, and for each 2,048 names of a listing. The first listing that meets such a file takes a minute.
- **Went wrong.** An independent test of the fix stalled the `fstat` of the index, and the start ended where it had waited. It waits again (`TestAFileWhoseSizeCannotBeHadIsUnreadable`).
- **Left.** Reading the directory itself has no limit.
- **Tests.** `TestAListingGoesAroundALookUpThatHangs`, `TestARemovalThatHangsIsLeftBehindAndTakesNoLaterFile`.
- **Also covers** `stalled-fstat-ends-start`.
