# A gap that d3e39d4 recorded could have times that are too narrow

- **Found by** a review of the code. It was not reproduced with that release.
- **How it would show.** d3e39d4 could narrow the time bounds of writes after damage to an index. If it then lost those writes, its backup's gap has the narrow times, and a restore marks only those. An answer beside them is short and unmarked.
- **Fix.** A restore widens each gap of a manifest with no purge line to its day, up to the latest time that a row can have had. That takes in b277ae0, which [could narrow bounds too](cut-log-narrows-times.md).
- **Cost.** More answers of such a day are marked partial.
- **Test.** `TestAGapOfAnEarlierReleaseIsMarkedForItsWholeDay`.
