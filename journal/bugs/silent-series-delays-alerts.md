# After an outage, a silent series blinds the alerts on its recordings

**Found** by a review of [the wait for slow senders](slow-sender-short-recordings.md), and in a recorded run under faults.

**How it showed.** Recordings, and the alerts on them, resumed up to four minutes after an outage.

**Cause.** A series that has ended with no marker, or that gets rows at random times, looks like one whose sender has yet to retry.

**Fix.** The recording still waits, since its rows are final. After the usual minute, its alerts read drafts: they repeat its query for the slots that they need, through any chain of groups, and only their own query sees the result.
They keep waiting while a sender gains. A selector whose series had no steady pace before the outage is judged by its newest row, not by its oldest.

**Cost.** For up to three minutes, each group with such alerts makes two or more extra queries for each recording that it reads, and at most 512. A sender that is silent for over a minute now moves these alerts, as it does those on its own series.
Of two senders with no steady pace, the slower is waited for only by the clock. Judging the pace reads five minutes of up to 1,000 series, once for each selector and outage.

**Not done.** Resuming the recordings after a minute would have made them short again for a sender that retries after two.

**Tests.** Those in `ruler_drafts_test.go`, and `TestOnlyTheirOwnQuerySeesUnsavedRows`.
