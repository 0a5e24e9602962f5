# A stand-in stayed in the wrong zone for three hours

- **Found by:** an independent test on real processes.
- **Showed as:** a zone came back from a cut without one stopped node, and 24 of 72 shards stayed in two zones. The loss of one of those zones then lost saved rows.
- **Cause:** only a shard with no stand-in was moved for sharing a zone. A stand-in was also chosen for being awaited, or for not lagging, before its zone was looked at.
- **Fix:** a stand-in moves once a node in a better place has been back for `--stand-in-after`, and its place comes first when it is chosen. A member that returns takes whichever stand-in's seat [the one rule](../where-copies-may-go.md) allows.
- **Cost:** one more move for each such seat. A slow node keeps the seats that nobody else in its zone can take.
- **Test:** `TestDrawnFleetsKeepTheirCopiesApart` and `TestStandInsMoveToAZoneThatHasBeenBackForAWhile`.
