# A clock that was once past 2157 froze rate limits

**Found by** an independent test of clients' requests under faults.

**How it showed.** One node's clock was 150 years ahead for a second. Each limited tenant that it counted then spent its burst, and got a 429 for every later write.

**Cause.** Past 2157 a time has no monotonic reading. The bucket took every later request for one that had begun earlier, and never refilled.

**Fix.** A bucket whose time is over an hour ahead of a request's starts again from the request's. That costs nothing.

**Test.** `TestABucketRefillsAfterItsClockWasFarAhead`.
