# After a longer retention, a node left saved rows out

- **Found by** an independent check of clients' records.
- **How it showed.** For 12 s a node that was cut off from control answered without a row of a reopened day, unmarked.
- **Cause.** The query was cut at the node's own horizon, and no member was asked if that left nothing.
- **Fix.** Writes and the answers to polls carry the newest horizon that their sender has heard. So the members that save a row tell every later poll. A query of hidden days polls too, and begins again if its horizon was old.
- **Cost.** About 25 bytes a message. A query of days that are hidden and not purged now needs a quorum.
- **Test.** `TestARowOfAReopenedDayIsReadAtOnce`, `TestAReadHearsOfALongerRetentionFromOneMember`.
- **Tried first.** Ordering calendars by their time alone failed `TestAShortenedRetentionCanBeUndone`: a new retention is committed before the time moves. The calendar now counts the horizon's moves.
