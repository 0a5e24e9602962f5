# A restore marked nothing on the days that it left out

- **Found by** a review of the code.
- **How it showed.** A backup is restored into a cluster with a shorter retention. The command names the days that it leaves out. The retention is then lengthened, and those days answer as whole and empty.
- **Cause.** A restore's marks began at the later of the two horizons.
- **Fix.** They begin at the target's purge line, and cover what it lacks of each day that is left out. The same restore lifts them under a longer retention.
  The oldest day of nearly every backup is hidden by the time that it is restored, so status, `stemma holes` and the gauge count no mark that lies before the horizon.
  No mark moves the purge line any more. It would have passed those days at once, and they could never have been restored.
- **Cost.** A comparison for each such day. The marks stay in the shards' records until the purge line passes them for other rows, normally within two days, and those shards are not joined meanwhile.
- **Rejected.** Giving the hidden days' rows: a short retention would take a year of them, and purge them at once.
- **Tests.** `TestTheDaysThatARestoreLeavesOutAreMarkedUntilItBringsThem` and `TestAMarkOfHiddenDaysWaitsForALongerRetention`.
