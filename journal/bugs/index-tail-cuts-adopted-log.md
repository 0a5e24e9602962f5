# Damage to the end of the index cut off an intact shipped log

- **Found by** an independent test of 0.8.0 on real processes.
- **How it showed.** The last edit of a healed node's index was zeroed. Its start cut the adopted segment from 1,186,757 bytes to 108.
- **Cause.** Only the index has an adopted segment's length, and a start truncated the file to it. A start that lacked commits spared only segments with no length.
- **Fix.** A start truncates no segment. One that lacks commits has them all [kept](../kept-segments.md), listed or not, and reads them to their ends.
- **Cost.** Up to 1 MiB of zeros stays at the end of each segment until it is deleted.
- **Tests.** `TestAnIndexThatLosesItsEndCutsNoAdoptedLog`.
