# An idle node told one import that it was overloaded, every time

- **Found by:** an independent test of [the fix for short lines](import-outgrows-its-share.md). d3e39d4 has it too.
- **Showed as:** a 503 on each of five tries, for a zstd import with lines of 100,000 rows on an idle node of 256 MiB. A client that retries never ended.
- **Cause:** an import had two leases, for the request and for the line's buffer. Each alone was compared with the share, and the tenant's limit counted both.
- **Fix:** one lease has both. A line that cannot fit gets the 413, which names the limit.
- **Cost:** none. No such line was ever saved.
- **Test:** `TestAnImportThatCanNeverFitIsNotToldToRetry`. `TestAnImportThatOnlyWaitersKeepFromItsMemoryIsRefused` had required this very 503, and now has two imports.
