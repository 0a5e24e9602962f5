# Under the race detector, background work gave up its core at every fourth step

- **Found by:** the gate. On a slow host, `TestClosureOf4000ClaimsAnswers256Wants` on S3 ran out of its four minutes.
- **Showed as:** no hang, but 83 rounds of flushes and merges that each took too long. Beside busy processes, a merge spent over a third of its time in `sched_yield`.
- **Cause:** a task [gives way](../giving-way.md) once in a slice, whose end is kept in a `sync.Pool`. With the race detector a pool drops every fourth value that is put in it.
  Each new value had no slice, so it opened a descriptor and yielded the core at once.
- **Fix:** a new value goes on with the slice that began last, and opens its descriptor only to wait. Without the race detector, that delays giving way by at most a slice, after a pool was empty.
- **Test:** `TestATaskYieldsItsCoreAtMostOnceInASlice`, which fails without the fix only under `-race`.

The first 21 rounds, on three cores under the race detector, in one run each:

| | Before | With the fix |
|---|---|---|
| Alone, where runs differ by as much | 20 s | 16 s |
| Beside the heal scenarios, as in the gate | 31 s | 28 s |
| Beside three processes that only compute | 47 s | 36 s |

This is only part of the cause. In the failed run every scenario took about twice its usual time, and the rest of the profile is flat: SeaweedFS has a quarter of it.
With no `sched_yield` at all, the last row took 25 s, and the one before it gained nothing. So a host that is slow enough can still fail the test.
