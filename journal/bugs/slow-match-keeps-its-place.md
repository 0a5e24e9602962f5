# A very slow regular expression keeps the place of a long or large scan: open

- **Found by:** a review of [the fix for slow evaluations](one-tenant-keeps-long-place.md).
- **Shows as:** an expression of thousands of wildcards takes seconds on a label of many kilobytes. If it selects a long series, another tenant's read of one waits until that page ends, which is within 30 s.
  Three or four such tenants can likewise hold up large scans. So could storage that hangs on every replica.
- **Cause:** a page ends by its rows and its points, and not by its matches. One match cannot be cut, and the scan holds its memory meanwhile.
- **Not built:** listing the matching series first, with no such place, and then reading those by their keys. Series that come between the two reads, and keys that collide, would need care.
- **Test:** `TestKnownASlowMatchLetsAnotherTenantReadALongSeries` is expected to fail.
