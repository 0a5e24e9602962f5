# A process that started with its clock past 2157 had no monotonic clock

**Found by** an independent test of wrong clocks.

**How it showed.** The uptime of such a process followed the wall clock, and so leapt by over a century when that was put right. The cluster's time, liveness and the wait before a purge all rest on the uptime.

**Cause.** Go's `time.Time` has no room for the monotonic reading after March 2157. The uptime was the time since a `time.Time` taken at the start.

**Fix.** The uptime reads the runtime's monotonic clock directly. The few long waits that are measured with package `time`, in control's etcd, the credentials and the guard of memory, count a step back as time that has passed.

**Cost.** None. Such a machine's measured latencies are still wrong across a step of its clock.

**Test.** `TestUptimeDoesNotRestOnPackageTime`. With package `time` patched to be 200 years ahead and then put right, the uptime went back by as much before the fix, and not after. No test sets a machine's clock, and none covers those other waits.
