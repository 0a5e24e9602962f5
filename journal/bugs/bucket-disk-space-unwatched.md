# The disk of a local bucket could fill with no warning

**Found by** an independent test of the manual.

**How it showed.** With 3% of it free, status and the metrics showed the 99% of `--dir`.

**Cause.** The store measured only `--dir`.

**Fix.** Status, the metrics and bulk copies go by the fuller disk. Control places by the bucket's, unless the fuller has under a tenth free.

**Test.** `TestFreeSpaceIsThatOfTheFullerDisk`.
