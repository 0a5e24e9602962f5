# A segment that was missing at one start was deleted when it came back

- **Found by** an independent test of 0.8.0 on real processes.
- **How it showed.** The only copy was moved away for one start. Once it was back, nothing read it, and the next start took it for a flushed one.
- **Cause.** The start dropped a missing segment from the index, and a later reading forgot one at its first `ENOENT`.
- **Fix.** A missing segment is [kept](../kept-segments.md) by its number, and looked for every minute.
- **Cost.** Status names the missing file until the node has healed.
- **Tests.** `TestNoLieAboutTheLogLosesAWrite` and `TestLyingDiskSeeds`.
