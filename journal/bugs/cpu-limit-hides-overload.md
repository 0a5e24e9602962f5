# A node with a limit of one CPU was never overloaded

- **Found by** an independent test.
- **How it showed.** A flooded node used its whole quota, and `stemma_overloaded` stayed 0. So it would not shed heavy tenants' queries.
- **Cause.** `Shares.overloaded` compared CPU time with 90% of Go's processors. Go rounds a quota up, to at least 2.
- **Fix.** A node's capacity is the lesser of its processors and the quota of its cgroup or of any above that, in either version of cgroups.
- **Tests.** `TestTheQuotaIsTheLeastOfTheProcessesCgroups`, and `TestAProcessThatUsesItsWholeQuotaIsOverloaded`, which needs root and cgroup v1.
- **Cost.** None. The quota is read once, as the processors are counted, so a container that is resized in place needs a restart.
