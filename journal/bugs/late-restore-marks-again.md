# An interrupted restore marked the rows of a later one

- **Found by** two independent tests, of backups and of recorded requests.
- **How it showed.** A restore's request to mark its days waited in a frozen node, and arrived after a second restore had succeeded. Answers were partial, rules failed and backups exited 1.
- **Cause.** Only `--abandon` and `holes settle` carried a basis.
- **Fix.** So does every request that adds marks. Control refuses it if marks have been lifted since, and a shard that it would change has changed too. A restore that is still running asks again.
  Going by the shard's epoch alone could starve a restore in a large cluster, where some shard is always moving.
- **Cost.** One more call for each such request. Processes of 0.7.0 act as before.
- **Test.** `TestALateRestoreMarksNothingThatALaterOneHasLifted`.
