# An accepted loss on a hidden day got no mark after a rollback

- **Found by** an independent test of backups.
- **How it showed.** A loss was accepted, its day was hidden, and a backup ran. The site was rolled back, and showed the day again. The restore exited 0, and 5 of 55 rows came as whole.
- **Cause.** The marks of forgotten losses began at the backup's horizon.
- **Fix.** They cover its hidden days too, [as other marks do](rollback-hidden-day-unmarked.md).
- **Cost.** Not measured.
- **Test.** `TestAForgottenLossOfAHiddenDayIsMarked`.
