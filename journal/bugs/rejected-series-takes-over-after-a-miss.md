# A rejected series takes over from a steady one by missing a scrape (open)

- **Found by:** an independent test, on real processes. Release 0.8.0 does not have it.
- **Promise:** "Of two that are both live, one therefore keeps the stored series after a row or two", and the rejected one takes over when the other ends or is overdue (docs/relabelling.md). That page also lets an earlier series come back after a missed scrape, and the two rules meet here.
- **Steps:** Set `--drop-labels pod`. Send `hits{pod="a"}` from 0 and `hits{pod="b"}` from 1,000,000, each every 15 s and rising by one. After two minutes, leave out one scrape of the one that is getting 400s.
- **Showed as:** Its next row is stored, and the other gets 400s from then on, though it never paused. `increase(hits[8m])` gave 41 with the lower counter taking over, and 1,019,265 with the higher. It is 32 with no miss, and in 0.8.0.
- **Cause:** `history.takesTurns` in `internal/node/quota/history.go` takes any origin that has paused for a successor, even one whose last run was refused beside the same holder.
- **A possible fix:** Go on refusing such an origin for some minutes, while the holder is not overdue. A pair that overlapped at a failover would then lose a row or two at a quick failback.
- **Test:** `TestKnownARefusedSenderGainsNothingByAMissedScrape`, which is expected to fail.
