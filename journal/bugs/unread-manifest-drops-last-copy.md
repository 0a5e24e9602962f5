# A backup that can read no manifest of a last copy drops it (open)

- **Found by** an independent test of the fix of [verify-mark-drops-last-copy](verify-mark-drops-last-copy.md).
- **How it shows.** The cluster has lost rows, and that was accepted, so only the place has them. S3 fails the reads of the only manifest during one `backup create`, and `expire --keep 1` follows. All 400 rows go.
- **Cause.** `lastCopies` passes over the manifests that it cannot read, and the new backup does not record that.
- **Not tried yet.** Failing the backup would let one bad manifest stop all later ones for as long as the gap lasts. The backup could list the files that no readable manifest names, by their footers.
- **Test.** `TestKnownALastCopyOutlivesAnExpiryThatFollowsAnUnreadManifest` is expected to fail.
