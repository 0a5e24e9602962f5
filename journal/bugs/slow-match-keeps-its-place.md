# A very slow regular expression kept the place of a long or large scan

- **Found by:** a review of [the fix for slow evaluations](one-tenant-keeps-long-place.md).
- **Showed as:** an expression of thousands of wildcards takes seconds on a label of many kilobytes. If it selected a long series, another tenant's read of one waited until that page ended, which is within 30 s.
  Three or four such tenants could likewise hold up large scans.
- **Cause:** a page ends by its rows and its points, and not by its matches. One match cannot be cut, and the scan holds its memory meanwhile.
- **Fix:** a scan that has spent about a fifth of a second on slow matches ends if another tenant waits for its place. It judges that value with no such place, and begins again.
  The node remembers 4,096 slow verdicts, so every attempt gets further. A long series is first met by a read that has no place, so the asker's own place is not kept for that match either.
- **A second cause:** a scan matched a series before it checked its tenant. With the first fix alone, the test's second tenant got the place and then matched the first one's label.
- **Rejected:** listing the matching series first, and then reading those by their keys. Series that come between the two reads, and keys that collide, would need care. Remembered verdicts change no answer.
- **What remains:** the asker keeps its place while a replica matches a series that the first read did not reach. Storage that hangs on every replica keeps it too. Matches that are each quick are not added up.
- **Tests:** `TestKnownASlowMatchLetsAnotherTenantReadALongSeries` and `TestASlowMatchThatGaveWaySelectsTheRightSeries`. None covers the places of large scans.
