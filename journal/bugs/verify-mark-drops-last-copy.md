# A backup dropped an intact last copy after a passing fault

- **Found by** an independent test of the fixes of backups. 422e3f8 has it too.
- **How it showed.** The cluster had lost two days, and that was accepted. S3 failed a file's reads during `verify`, or the newest manifest's, or left the file out of one listing.
  The next backup was `whole` without the file, and the expiry deleted it.
- **Cause.** A backup carried on only the sound files of the newest manifest that it could read, and asked the cluster for the rest.
- **Fix.** A backup with gaps looks in every manifest for files with writes that it lacks there. It lists each unless a read shows it to be corrupt or gone, and clears the mark of one that reads well.
- **Cost.** Such a backup reads all manifests. It is damaged while a last copy cannot be read.
- **Left, and [fixed since](unread-manifest-drops-last-copy.md).** A corrupt file was dropped with its good blocks, and so was a file whose manifests could not be read.
- **Test.** `TestAPassingFaultOfThePlaceDropsNoLastCopy`.
