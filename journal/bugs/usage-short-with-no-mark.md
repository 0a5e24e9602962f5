# Usage fell short with no mark

No release has these bugs. An independent test found them by reading the code, at e7736429. No row is lost: only a bill is too low.

## A crash just after midnight

- **How it shows.** A node crashes at 00:00:30, before the day's first round. Only the day before is marked, so a new month's report says `complete`.
- **Cause.** Notes came only from a day's own spans, and that process has none. The property test asks for a note on any day.
- **Fix.** A node whose last span of the day before does not close marks this day too, and so does a process that closed it at midnight and was not heard again. The property test found that second case once in some thousands of draws. An idle process sends no sheets, so its last time says nothing of when it died, and a crash at noon costs a needless mark unless the node is back that day.
- **Test.** `TestACrashAroundMidnightMarksBothDays`.

## Queries of a node that starts while control is down

- **How it shows.** Such a node answers queries, and none of them is counted, for as long as control is away.
- **Cause.** It knows no cluster time, and a count with no day was dropped.
- **Fix.** It goes by its own clock until then.
- **Test.** `TestANodeThatStartsWhileControlIsDownAnswersQueries`.

## A first minute (open)

- **How it shows.** A node is stopped cleanly or is new, starts, serves for under a minute, and crashes. The day is marked only while the node is silent on that same day. Once it is forgotten, or the day is over, the mark is gone.
- **Cause.** The process leaves no sheet, and only the node's next start shows that one is missing.
- **A fix** would have each process save an empty sheet as it starts. Every cluster would then have rows of its own from its first second, and each start would add a book.
- **Test.** `TestKnownANodeThatDiesInItsFirstMinuteMarksTheUsage`.

The property test still finds an unmarked loss once in about 30,000 draws (`-rapid.seed=415310611`). It takes a crash, and a clock that goes back over midnight.
