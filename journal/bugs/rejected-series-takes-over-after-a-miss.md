# A rejected series took over from a steady one by missing a scrape

- **Found by:** an independent test, on real processes. Release 0.8.0 does not have it.
- **Promise:** "Of two that are both live, one therefore keeps the stored series after a row or two", and the rejected one takes over when the other ends or is overdue (docs/relabelling.md). That page also lets an earlier series come back after a missed scrape, and the two rules meet here.
- **Steps:** Set `--drop-labels pod`. Send `hits{pod="a"}` from 0 and `hits{pod="b"}` from 1,000,000, each every 15 s and rising by one. After two minutes, leave out one scrape of the one that is getting 400s.
- **Showed as:** Its next row is stored, and the other gets 400s from then on, though it never paused. `increase(hits[8m])` gave 41 with the lower counter taking over, and 1,019,265 with the higher. It is 32 with no miss, and in 0.8.0.
- **Cause:** `history.takesTurns` took any origin that had paused for a successor, even one that had just been refused.
- **Fix:** A refused origin stays a rival through one missed scrape, and beyond that for as long as it has been refused, up to five minutes. Its own stale marker does not end that, since a failed scrape leaves one. It still takes over when the holder ends or is overdue.
- **Cost:** If it returns within that time just as the holder dies without a stale marker, it loses a row or two, as it would have without the pause. After a longer pause it looks like a failback, so it takes over and the other gets the 400s.
- **Test:** `TestARefusedSenderGainsNothingByMissedScrapes` and `TestAFailbackLosesNoRowToAnEarlierOverlap`.

## After a longer pause (open)

This is `rival-takes-over-after-a-long-pause`, which `TestKnownARivalGainsNothingByALongPause` shows. Take two histories in which A is refused beside B, pauses, and sends a row again just after one of B's:

1. A pair has failed back. B sends nothing more, and no stale marker.
2. A is a rival whose target was down. B goes on.

Up to and including A's row, the cluster gets the same bytes at the same times. They differ only in B's next row. That may be behind A's in one sender's queue, which moves on only after a final answer. So the answer to A's row is the same in both:

| Answer | Breaks |
|---|---|
| 400 | In the first history, a pair's failback loses a row, and a sender does not repeat it. |
| 503 until B's next row is due | B's row waits behind it, so the two histories still look the same, and all that sender's series wait too. |
| 204, with the row hidden until B's next is due | A saved row is missing from answers, and in the second history is then dropped. |
| 204 | In the second history, the stored series has a value of A's among B's. |

Stemma gives the last. It could hand the series back at B's next row, but A's value would stay, and a counter would jump twice in place of once. The same holds for any series that is new beside a live one, so no longer memory of rivals would end it.
One of the two gets a 400 for every row, both before the pause and after it, so the mistake in the list can be seen.
