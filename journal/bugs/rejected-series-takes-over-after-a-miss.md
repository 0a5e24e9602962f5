# A rejected series took over from a steady one by missing a scrape

- **Found by:** an independent test, on real processes. Release 0.8.0 does not have it.
- **Promise:** "Of two that are both live, one therefore keeps the stored series after a row or two", and the rejected one takes over when the other ends or is overdue (docs/relabelling.md). That page also lets an earlier series come back after a missed scrape, and the two rules meet here.
- **Steps:** Set `--drop-labels pod`. Send `hits{pod="a"}` from 0 and `hits{pod="b"}` from 1,000,000, each every 15 s and rising by one. After two minutes, leave out one scrape of the one that is getting 400s.
- **Showed as:** Its next row is stored, and the other gets 400s from then on, though it never paused. `increase(hits[8m])` gave 41 with the lower counter taking over, and 1,019,265 with the higher. It is 32 with no miss, and in 0.8.0.
- **Cause:** `history.takesTurns` took any origin that had paused for a successor, even one that had just been refused.
- **Fix:** A refused origin stays a rival through one missed scrape, and beyond that for as long as it has been refused, up to five minutes. Its own stale marker does not end that, since a failed scrape leaves one. It still takes over when the holder ends or is overdue.
- **Cost:** If it returns within that time just as the holder dies without a stale marker, it loses a row or two, as it would have without the pause. After a longer pause it looks like a failback, so it takes over and the other gets the 400s.
- **Test:** `TestARefusedSenderGainsNothingByMissedScrapes` and `TestAFailbackLosesNoRowToAnEarlierOverlap`.
