# A gap can be a day wide (open)

- **Found by:** a review of the manual.
- **Shows as:** a hole that refuses queries over its whole day, where the promise is to within 15 minutes. It never refuses too little.
- **Cause:** members that have all lost their disks learn of a closed day's writes from its keepers, whose answers have no times. Writes from before 0.7.0 have none either.
- **Not tried:** keepers could send the times of their parts. Bounds that are too narrow give short answers, so that needs more than a small change.
- **Test:** `TestKnownAHoleIsNarrowThoughOnlyKeepersKnewOfItsWrites` is expected to fail.
