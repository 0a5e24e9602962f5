# A restore for a hole did not name the hidden day that it skipped

- **Found by** an independent test of the operator's tools. Release 0.7.0 has it too.
- **How it showed.** All copies of the parts were lost. The restore exited 0 and did not mention the hidden day, whose holes kept `ok-to-stop` at no.
- **Cause.** A day before the horizons of both the backup and the cluster was dropped before it could reach the report.
- **Fix.** The report names it, unless it is purged. Like every day outside the retention it is still not restored, so its holes stay until the purge, or a restore under a longer retention.
- **Cost.** None.
- **Test.** `TestARestoreNamesTheHiddenDaysThatItLeavesOut`.
- **Left in 0.7.1.** The holes stay.
- **Ended by** [marks that end on evidence](../marks-end-on-evidence.md): `TestARestoreFillsTheHolesOfAHiddenDay`.
