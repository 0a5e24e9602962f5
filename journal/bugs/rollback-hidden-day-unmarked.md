# A restore into a rolled-back site left a hidden day unmarked

- **Found by** an independent test of the operator's tools. Release 0.7.0 is short too.
- **How it showed.** The rollback took rows of a day that was then hidden. After a restore, and under a longer retention, an export gave 20 of 5,020 rows as whole.
- **Cause.** A day that was hidden when the backup was made got no mark. And a site that lacked writes of hidden days alone did not count as behind.
- **Fix.** Both now go by the purge line. Such a mark names its writes, so any restore that gives them lifts it.
- **Cost.** The survey that tells whether a site is behind covers the hidden days too.
- **A second way,** from a test of that fix. Once the day was shown again, a restore lifted its mark though the file was damaged. Such days now get the marks of damage, and of rows to come, too.
- **A third way.** An accepted loss on such a day, which the site had forgotten, got no mark either. It does now.
- **Tests.** `TestAForgottenLossOfAHiddenDayIsMarked`, `TestASiteThatWasPutBackIsMarkedOnAHiddenDay` and `TestADayThatIsShownAgainIsMarkedUntilItIsRestored`.
