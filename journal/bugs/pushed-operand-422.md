# A graph that fitted got a 422, because replicas evaluated its operand

- **Found by:** two independent tests of memory.
- **Showed as:** a 422 for `count(rate(x[5m]) > 1)` over 12 MB of rows, with 64 MiB for queries. And one for `rate(x[5m]) * 8` over 7 million points on a node of 1 GiB, which d3e39d4 answered.
- **Cause:** replicas evaluate an operand for all steps at once. It also stayed charged at 24 bytes a point, though only 16 are kept, and a stretch kept its room when the answer needed that.
- **Fix:** a query that is too large with a bulky operand starts again, and leaves that one to the engine. An operand is charged for what is kept of it, and stretches get shorter as the answer grows.
  The 7 million points now take 3.9 s and 577 MiB, beside d3e39d4's 4.2 s and 577 MiB, in one run each.
- **Since then:** the second try is gone. Such a query is [cut into pieces by time](../long-panels.md), and the replicas evaluate the operand of each.
- **Test:** `TestAnOperandThatIsTooLargeWholeGoesToTheEngine`, `TestAnOperandIsChargedForWhatIsKeptOfIt`.
