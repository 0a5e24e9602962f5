# The log of an accepted doubt keeps purged rows (open)

- **Found by** the simulator. `TestAnUnconfirmedDeletionOfSeriesRefusesItsRowsAndPurgesNone/it_is_confirmed` fails on about one seed in five, though not on the three that run by default.
  It does so at 6644452c too (seeds 6, 18, 22, 26, 29 and 30 of the first 30, with `-short`), so [the fix for intact logs](intact-log-keeps-a-deleted-tenant.md) is not the cause.
- **How it shows.** The site loses power, and one node its disk. The operator accepts the doubt. Series or a tenant are then purged, and leave the parts, but the other nodes' logs from before the cut keep them.
  The purge is not called done: `clean_tombstones` fails, and it and `tenants show` name the file. In the story the simulated operator draws what to do with the doubt. The traced seeds that accept it fail, and those that dismiss it pass.
- **Cause.** A start without a seal [keeps its segments](../kept-segments.md), since their ends may be misread. The doubt is there from that start, so the node never lacks nothing, and once it is accepted the verdict is `kept.Accepted`. No byte need be bad or torn.
- **Why the log cannot just go.** A write may have been saved on this node and on the lost disk alone. If zeros hide it here, no node knows of it, and the log looks intact.
  `TestAPurgeLeavesTheLastCopyInADoubtedLog` does that, and the rows come back when the misreading ends. With `kept.Safe` as the verdict, it loses a saved row that was not purged.
- **Fixes that were weighed,** and not built. Deleting the log is [an earlier bug](purge-takes-a-misread-log.md). Zeroing the purged records would zero labels that a misread end needs, and leave any purged rows in that end.
  As with [a damaged file](purged-rows-stay-in-a-damaged-file.md), only an operator can say which promise gives way, by deleting the files that status names.
- **Tests.** `TestKnownAnAcceptedDoubtKeepsNoPurgedRows` shows it on every seed. `TestAPurgeIsNotCalledDoneWhileADoubtedLogHasItsRows` checks the warning, also after a restart, and that deleting the files ends the purge.
  The story that found it is unchanged, so a commit that redraws its seeds can make it fail with this bug.
