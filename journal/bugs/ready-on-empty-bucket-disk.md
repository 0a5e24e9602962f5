# Replacing the buckets' disks by readiness lost most rows

**Found by** an independent test of the operator's tools.

**How it showed.** Over 80% of 360,000 rows were gone after three swaps.

**Cause, fix and test** are those of [empty-bucket-ready](empty-bucket-ready.md).
