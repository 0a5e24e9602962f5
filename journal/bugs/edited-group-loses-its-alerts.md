# A group that is taken over just after an edit loses its alerts

**Found** by two independent tests on real processes, before release.

**How it showed.** If the edit changed `interval` or `query_offset`, firing alerts began again as pending. After any edit, `/api/v1/alerts` answered 200 without them for a second or two.

**Cause.** A group's rows are told by their times, which the edit had moved. And a report excused a group with no evaluator if it had just been loaded.

**Fix.** A head names the group's last versions. A takeover reads by their schedules too, and a report excuses only a group that has recorded no alert.

**Cost.** Up to four more readings at a takeover, for a group that was edited in the last hour and has recorded no alert since.

**Tests.** `TestATakeoverJustAfterAChangeOfScheduleKeepsTheAlerts` and `TestAReportDuringTheTakeoverOfAnEditedGroupHasItsAlertOrIsRefused`.
