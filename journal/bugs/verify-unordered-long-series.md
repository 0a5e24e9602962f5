# `verify` holds all blocks of a long series whose rows came out of order (open)

- **Found by:** an independent test of [the fix for `verify`](verify-long-series-memory.md).
- **Shows as:** about 410 MiB on all three replicas, with a budget of 256, for 328 MiB of one series that was sent in shuffled order. Sent in order, it takes 74.
- **Cause,** from reading `verify/series.go`: a block is let go only once the reading has passed its last time. Blocks that overlap in time are open together, and full parts are never merged.
- **Tried:** nothing.
- **Test:** `TestKnownAVerifyOfAnUnorderedLongSeriesKeepsToTheBudget` is expected to fail.
