# A rule such as `vector(1)` hides an outage from a second restart

- **Found by:** an independent test, on real processes of 0.8.0.
- **Promise:** "After an outage of 30 s or more, recording rules resume after 45 s", and "the whole group then waits, except for rules that read no series" (docs/rule-failures.md).
- **Steps:** Load a group with an interval and a `query_offset` of 5 s, a recording of `sum_over_time(orders[150s])`, and the usual alert `Watchdog` on `vector(1)`. Send one row a second. Kill all three nodes for 40 s, let them serve for 12 s, and kill and start them again at once. The sender returns 35 s after their first return.
- **Showed as:** From 24 s after the first return, the group records sums of 86 and 81 in place of 150. They stay, with no mark. Without the `vector(1)` rule, nothing is recorded short.
- **Cause:** The wait is only in the members' memory, so after a full restart a group measures the outage from its last stored row. A rule with no selector runs during the wait, and its row made the outage seem brief.
- **Fix:** Only the rows of rules with a selector show when a group last ran. If those rules have no rows, a brief restart of all members costs the full wait.
- **Test:** `TestAWaitOutlastsARestartBesideARuleWithNoSelector`.
