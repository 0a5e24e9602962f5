# Usage fell short with no mark

No release has these bugs. An independent test found them by reading the code, at e7736429. No row is lost: only a bill is too low.

## A crash just after midnight

- **How it shows.** A node crashes at 00:00:30, before the day's first round. Only the day before is marked, so a new month's report says `complete`.
- **Cause.** Notes came only from a day's own spans, and that process has none. The property test asks for a note on any day.
- **First fix,** which [the chain](#a-first-minute) has replaced. A node whose last span of the day before does not close marks this day too, and so does a process that closed it at midnight and was not heard again. The property test found that second case once in some thousands of draws. An idle process sends no sheets, so its last time says nothing of when it died, and a crash at noon costs a needless mark unless the node is back that day.
- **Test.** `TestACrashAroundMidnightMarksBothDays`.

## Queries of a node that starts while control is down

- **How it shows.** Such a node answers queries, and none of them is counted, for as long as control is away.
- **Cause.** It knows no cluster time, and a count with no day was dropped.
- **Fix.** It goes by its own clock until then.
- **Test.** `TestANodeThatStartsWhileControlIsDownAnswersQueries`.

## A first minute

- **How it shows.** A node is stopped cleanly or is new, starts, serves for under a minute, and crashes. The day is marked only while the node is silent on that same day. Once it is forgotten, or the day is over, the mark is gone.
  The property test also found an unmarked loss once in about 30,000 draws, with a crash and a clock that went back over midnight.
- **Cause.** A report looked for signs of a loss, one kind at a time, and a process that leaves no sheet gives none.
- **Fix.** A day is now complete only on evidence. Its books list the cluster's nodes, and each of those needs an unbroken chain of sheets to midnight, or to the present.
  A sheet follows the one before it, and a process's first follows the clean stop of the previous start. A process that serves before control has counted its start leaves an empty file, which breaks the next one's chain.
- **Cost.** More needless marks: a node that is stopped cleanly and is not back by midnight marks that day, even if it was drained and forgotten. So does a clock that goes back over midnight by more than a minute.
- **Not chosen.** Each process could save an empty sheet before its first answer. That answer would wait for the records' shard, every start would add a book, and the window would stay open whenever that shard is down.
- **Limits.** A node that starts while control is down, crashes within a minute, and is back that day with an empty disk or had a full one, leaves no trace anywhere. With a wrong clock, the mark can be on another day than the loss.
- **Tests.** `TestANodeThatDiesInItsFirstMinuteMarksTheUsage`, `TestANewNodeThatDiesInItsFirstMinuteMarksTheUsage` and `TestANodeThatServesAndDiesWhileControlIsDownMarksTheUsage`.
  The property test now also stops nodes and loses them for good, and asks for the mark on the very day of the loss unless the clock went back. It held on 200,000 fresh draws.

## A forgotten node that no book lists

- **How it shows.** A new node serves, dies in its first minute and is forgotten, and the other nodes restart cleanly before the next round. The day is short and complete.
- **Cause.** Only a round listed the cluster's nodes, and a new process ignores those that are already forgotten.
- **Fix.** A stop lists them too.
- **Test.** `TestANewNodeThatDiesMarksTheUsageAlthoughTheOthersRestart`.

## Three more ways, and their rules

A test of real processes found the first two, and a reading the third.

| How it shows | Cause | Rule | Test |
|---|---|---|---|
| A report just after a new node's first write lacks it, in 3 of 5 tries. | The other nodes hear of a new one only seconds later. | A report of the present asks control for the nodes, and is marked if one is unheard or control does not say. | `TestUsageIsMarkedForANodeThatOnlyControlKnows` |
| A node restarts, serves and dies in its first minute. Control is put back, and the node returns empty. 15 rows were confirmed, and 6 reported. | Control gave the same number twice, so the chain looked unbroken. | A start that has lost its disk follows no other, whatever its number. | `TestANodeThatReturnsEmptyToAnOldControlMarksTheUsage` |
| A node comes, dies and is forgotten while no book can be saved for three minutes. | A round that could not save listed no nodes. | Every round lists them. | `TestUsageIsMarkedForANodeThatCameAndWentWhileNoneCouldBeSaved` |

Since news of a node comes late, the day before counts as the present for three minutes after midnight.

- **Cost.** More needless marks: today's while control is away, the day on which a cleanly stopped node gets a new disk, and the day before if a node joins within three minutes of midnight.
- **Not chosen.** Never calling today complete would put a note on every report of this month so far, and operators would learn to pass over notes. Control's generation beside the start's number shows only a rollback that control has noticed.
- **Limits.** A process that lives under a minute still leaves no trace if nothing remembers its start: control never counted it and the disk was full or is put back, or control was put back together with that disk, or before any other node had heard of a new one.
  That was the known issue `usage-of-a-lost-start`, which is [now fixed](usage-of-a-lost-start.md).
