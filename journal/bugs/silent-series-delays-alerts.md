# After an outage, a silent series delays the alerts on its recordings

**Found** by a review of [the wait for slow senders](slow-sender-short-recordings.md), and in a recorded run under faults.

**How it shows.** Recordings, and the alerts on them, resume up to four minutes after an outage.

**Cause.** A series that has ended with no marker, or that gets rows at random times, looks like one whose sender has yet to retry.

**Fixed** for the second kind. A selector whose series had no steady pace is judged by its newest row. Of two such senders, the slower is then waited for only by the clock. Judging reads five minutes of up to 1,000 series.

**Failed attempt** for the first. Alerts read unsaved drafts of the held recordings. An independent test got three kinds of false alert from that, which is worse than a delay, so it was undone:

- An ended series pins the oldest row, and so hides another sender that is still gaining.
- Drafts took the series to end from a repeated answer, which late rows had changed.
- The drafts of a rule that reads itself did not build on each other.

**Why the first cannot be fixed.** Take the alert `seen == 0` on a recording, and two histories with the same outage. In one, the series has ended. In the other, its sender retries two minutes after the outage, with every row. For those two minutes the cluster has received the same requests in both.
So whatever fires the alert sooner in the first fires it falsely in the second. Only the bound can be chosen, and a shorter one makes [short recordings](late-backlog-short-recordings.md) more common.

**Tests.** `TestSeriesWithNoSteadyPaceDoNotPassForASlowSenders`.

**Fix.** Since [the ruler never writes for the past](../rules-never-write-for-the-past.md), only rows that arrive prolong a wait. The judging of a series' pace is gone. `TestAnAlertOnARecordingResumesAMinuteAfterAnOutageThatEndsASeries` shows it.
