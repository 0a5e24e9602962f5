# A kill left a label file that the next start reported as damaged

- **Found by** an independent test that killed nodes while S3 failed at random, and allowed no report of damage.
- **How it showed.** A node logged `the label file is damaged`, though no disk had failed. The file was rebuilt, and answers were right.
- **Cause.** A label file was written under its final name, so a kill left it without a trailer. That counted in `stemma_label_files_damaged_total` like rot.
- **Fix.** It is written under a temporary name, and renamed once it is synced. A start removes drafts, as it does the log's, and a salvage does not copy them.
- **Cost.** One rename for each file.
- **Tests.** `TestAKillLeavesNoUnfinishedLabelFile` and `TestLabelFilesAndTheirDraftsAreNotCopied`.
