# A restore of one tenant set no mark when all its rows lay in a gap

- **Found by** an independent test of the operator's tools.
- **How it showed.** A tenant was restored into another cluster a day at a time. For a day that the backup lacked, the command said that the tenant had no rows. The cluster then answered 480 of 720 rows as whole.
- **Cause.** A restore that found nothing to give returned before it marked [the backup's gaps](gaps-not-restored.md), and its message looked only at files.
- **Fix.** It marks the selected share of the gaps first, and the error names the gap.
- **Cost.** A misspelt name cannot be told from a tenant that the gap swallowed, so it gets a mark too. That touches no other tenant's answers.
- **Test.** `TestATenantWhoseRowsAreAllInAGapIsMarked`.
