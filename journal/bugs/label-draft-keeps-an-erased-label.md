# An erasure is confirmed while a label file's draft has the label

- **Found by:** an independent test, on real processes of 0.8.0.
- **Promise:** "`clean_tombstones` answers 204 once every node has shown that the rows are gone" (docs/wrong-data.md).
- **Steps:** With parts on S3, save 5,000 series and one with a leaked label. Make one node's renames and unlinks fail with EIO while it flushes, for two seconds. Delete the series, and call `clean_tombstones`.
- **Showed as:** A 204, while a `.labels.tmp` file has the label. It went 7 s later. If that file still cannot be removed, the answer is a 204 too. Without the fault, no file has it.
- **Cause, as read:** `Builder.create` in `internal/storage/labelindex/write.go` leaves a draft that it cannot remove in `Index.discarded`, and the search for remnants passes over drafts.
- **Fix:** The search deletes every draft that nobody is writing, and names those that stay. A draft that was begun before its writer knew of the purge counts too.
- **Test:** `TestASearchFindsADraftThatWasNotRemoved`.
