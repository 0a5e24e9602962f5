# A flood of new series took a node of 256 MiB to 259

**Found** by `TestKnownAFloodOfNewSeriesStaysUnderTheContainersLimit`, in one of three runs after series became compact and flushes began to write label files.

**Cause.** The collector's limit is soft, and the work that has been let in overshoots it. Which change made the overshoot larger was not traced.

**Fix.** A small node leaves 66 MiB above that limit, not 56. Five runs then peaked at 228 to 239 MiB. The test is unchanged.

**Cost.** A node of 256 MiB holds 6% less before it refuses new series. Budgets from 370 MiB are unaffected.
