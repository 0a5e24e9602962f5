# A purge deleted a misread log with other tenants' last copy

- **Found by** a review of 0.8.0, whose journal [gave it as a cost](damaged-log-blocks-purges.md).
- **How it showed.** Beside an accepted loss, a purge of any tenant deleted a segment that gave wrong bytes.
- **Cause.** Any accepted loss kept such a segment for good, so purges had been given the right to overrule that.
- **Fix.** They no longer have it. A segment is [kept](../kept-segments.md) only for losses that were accepted after it was, on keys that it may have.
- **Cost.** If the segment may really have the lost rows, the purge waits until the operator deletes the file, which status names.
- **Tests.** `TestAPurgeLeavesTheMisreadLogOfAnAcceptedLoss`, `TestALossFromBeforeALogWasDamagedDoesNotKeepIt` and `TestAPurgeWaitsForALogThatMayHaveAnAcceptedLoss`.
