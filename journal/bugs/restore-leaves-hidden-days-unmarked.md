# A restore marks nothing on the days that it leaves out (open)

- **Found by** a review of the code.
- **How it shows.** A backup is restored into a cluster with a shorter retention. The command names the days that it leaves out. The retention is then lengthened, and those days answer as whole and empty.
- **Cause.** A restore's marks begin at the later of the two horizons.
- **Considered, and not tried.** Marking the days from the target's purge line on. The oldest day of nearly every backup is hidden by the time that it is restored, so an ordinary restore would end with accepted losses in `stemma holes`.
- **Test.** `TestKnownTheDaysThatARestoreLeavesOutAreMarked` is expected to fail.
