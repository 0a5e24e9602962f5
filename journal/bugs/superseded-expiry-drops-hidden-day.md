# `expire --superseded` deleted the only copy of a hidden day

- **Found by** an independent test of the operator's tools. Release 0.7.0 has it too.
- **How it showed.** A site was rolled back to before a purge, and its retention shortened. The expiry deleted the old history. With the retention put back, 5,000 of 5,020 rows were gone.
- **Cause.** Histories were compared only on the days from the newest backup's horizon on.
- **Fix.** They are compared from its purge line on: by an expiry, and by a restore into the same cluster.
- **Cost.** A new history has no files of hidden days, so `--superseded` keeps the old one, and exits 1, until a backup follows their purge.
- **Test.** `TestASupersededHistoryStaysForTheRowsOfAHiddenDay`.
