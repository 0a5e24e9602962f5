# Resuming a restore by its backup's id lifted the marks of another history's rows

- **Found by** an independent test of backups.
- **How it showed.** A restore of two histories into a rolled-back site was killed, and resumed with `--backup`. An export gave 20 of 5,020 rows as whole.
- **Cause.** A restore of several histories sorted after its newest backup only in another cluster.
- **Fix.** It does in a rolled-back site too.
- **Cost.** Such a restore must be resumed without `--backup`, as it was begun.
- **Test.** `TestOneHistoryLiftsNoMarkOfARestoreOfSeveralInItsOwnSite`.
- **A second way,** from another such test. The marks of damaged blocks still bore the plain id, so naming the backup lifted them. They sort after it too now: `TestOneHistoryLiftsNoMarkOfAnothersDamageInItsOwnSite`.
