# A nearly full node took writes and repaired nothing

- **Found by:** a review of the promises.
- **Showed as:** with under 2% of its disk free, and no other node to take its seats, a node never fetched the parts that it had missed.
- **Cause:** repair shared the merges' limit. But 2% of a disk is about two days of writes, and missed rows take no more room than they would have on arrival.
- **Fix:** rows that are short of a copy may use all the room that writes may, which is all but the reserve. Moves still stop at 5%, and merges at 2%.
- **Cost:** a node whose backlog exceeds its room fills up, and refuses writes sooner. Its partners still save them.
- **Test:** `TestANodeThatTakesWritesAlsoRepairs`.
