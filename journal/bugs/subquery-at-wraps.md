# A subquery at a far time was answered for another

- **Found by:** random queries with extreme times, beside a real Prometheus.
- **Showed as:** `(...)[3d:1d] @ -1e15` gave points in 1906. So did Prometheus, at other times of those days.
- **Cause:** the engine keeps a subquery's times in nanoseconds, which wrap outside the years 1678 to 2262.
- **Fix:** a subquery gets a 400 if its times, after every `@`, offset and range around it, lie outside those years or over 292 years from the outer ones. A first fix checked only the `@`, and an independent test got round it.
- **Cost:** that refusal.
- **Test:** `TestASubqueryIsNotAnsweredForAnotherTime`.
