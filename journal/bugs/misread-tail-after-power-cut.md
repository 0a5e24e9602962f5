# After a power cut, a misread tail was cut off

- **Found by** a review of 0.8.0, whose manual had it outside the model.
- **How it showed.** With no seal, and before control had counted them, the last commits left no sign. A start that read them as zeros truncated the file.
- **Cause.** A start cannot tell that from a torn tail. Keeping the file had been [rejected](misread-log-tail-is-cut.md), because a kept file counted as a damaged one.
- **Fix.** Such a start has its segments [kept](../kept-segments.md) quietly.
- **Cost.** After a reboot, the old log stays while a member of one of the node's shards is down, unless the disk is full.
- **Tests.** `TestATailThatIsMisreadAfterAPowerCutIsKept`, `TestAPowerCutKeepsTheLogQuietly` and `TestAfterAPowerCutTheLogGoesWithNoWarningAndNoCensus`.
