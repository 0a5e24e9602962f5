# A node with a limit of one CPU is never overloaded (open)

- **Found by** an independent test.
- **How it shows.** A flooded node used its whole quota, and `stemma_overloaded` stayed 0. So it would not shed heavy tenants' queries.
- **Cause.** `Shares.overloaded` compares CPU time with 90% of Go's processors. Go rounds a quota up, to at least 2.
- **A possible fix.** Take the lesser of the cgroup's quota and the processors as the capacity.
- **Test.** `TestKnownAProcessThatUsesItsWholeQuotaIsOverloaded`, which needs root and cgroup v1.
