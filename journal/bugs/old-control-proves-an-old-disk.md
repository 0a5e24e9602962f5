# A rebuild left standing the proof that an old control had given an old disk

**Found by** an independent test of snapshots, in four ways.

**How it showed.** Control and one member were put back to that member's clean stop, and the member registered first. The other nodes then had control rebuilt. The member stayed proven, so answers lacked
saved rows while the member that had them was out of reach, and `forget` of that one passed without `--force`. The old member was also ready with most of its rows missing.

**Causes.** The rebuild's mark did not end the proof of a running start, which then had the mark cleared. A start was not marked at all if it had heard of a newer shelf from a peer, or if control had been emptied
or put back once more. And only a registration began a refill.

**Fix.** A rebuild asks which tenure admitted a running start, and how much that had inherited. The start is *suspect* if another witness was told more by a control that does not descend from that tenure,
or if the control that is being rebuilt admitted it. So is an absent node that the rebuild marks. A suspect is marked, and begins a new stay in its seats, which voids its proofs and its seal's.
A running node that sees this begins a refill.

**Cost.** A suspect neither vouches nor commits until it has merged from both other members, and is not ready until it has seen that it lacks no rows. Two tenures that began from the same copy cannot tell
which is the old one, so a start of either can be suspect. Two suspects on a shard are a doubt that can be dismissed.

It left out a node that [misses the rebuild of an emptied control](absent-old-disk-keeps-its-proof.md).

**Tests.** `TestRule15AnOldDiskThatAnOldControlAdmittedIsNeitherProvenNorReady` and `TestRule15AStartThatIsAheadByHearsayIsNotTrusted`.

That fix has since been replaced: [control no longer gives such a proof](../control-never-acquits.md).
