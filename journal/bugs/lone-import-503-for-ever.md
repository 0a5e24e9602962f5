# An idle node tells one import that it is overloaded, every time (open)

- **Found by:** an independent test of [the fix for short lines](import-outgrows-its-share.md). d3e39d4 has it too.
- **Shows as:** a 503 on each of five tries, for a zstd import with lines of 100,000 rows on an idle node of 256 MiB. It should be saved or get a 413. A client that retries never ends.
- **Cause,** from reading the code: an import has two leases, for the request and for the line's buffer. Each alone is compared with the share, and the tenant's limit counts both.
- **Tried:** nothing. `TestAnImportThatOnlyWaitersKeepFromItsMemoryIsRefused` requires this very 503, and would change with a fix.
- **Test:** `TestKnownAnImportThatCanNeverFitIsNotToldToRetry` is expected to fail.
