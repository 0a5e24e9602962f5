# A restart ended the scrub that a failed sample had called for

**Found by** an independent test of the operator's tools.

**How it showed.** 21 of a node's 588 parts were damaged. Its sample found that, and it began to scrub. After a restart the next sample missed them, and it was ready with all 21.

**Cause.** The disk recorded the refill, but not the scrub that was to find what the refill must fetch.

**Fix.** It records both. The scrub is owed until one has read everything, or three have tried while the bucket answered, so that one unreadable file holds nothing up for good.

**Test.** `TestARestartDoesNotEndTheScrubThatASampleCalledFor`.
