# An import mixed series of blocks whose ranges differ

- **Found by** an independent test of [the fix for merged series](label-overwrites-own-label.md), and again as `two-servers-series-merge`.
- **How it shows.** Two blocks that began 7 s apart gave one series two streams of rows, with exit 0. So did two Thanos servers whose series had their own label in place of the external one.
- **Cause.** Series were compared only among blocks of the very same range, and only by their own labels.
- **Fix.** A block is compared with all of its tenant's that overlap it, those of earlier runs included, and by its server's labels too. What is kept of a block goes when the last of those has ended.
- **Cost.** A run that resumes reads again the recorded blocks that overlap one still to come.
- **Test.** `TestAnImportMixesNoSeriesOfBlocksThatOverlap`.
