# A write that was never saved could become a hole (fixed unless its coordinator dies with no seal)

**Found by** rounds of faults on real processes; see [undecided writes](../undecided-writes.md).

**How it showed.** A peer caught up while a write was in flight, failed to fetch its rows, and inherited it without them. The coordinator then lost its disk.

**Cause.** The peer gave up after a second, and the coordinator abandons a write only after three.

**Fix.** If the rows do not come, the peer asks again until those writes are saved or abandoned. It leaves out writes that began after its first question, which
no earlier start of it can have acknowledged. So the wait ends under steady load too.

**Cost.** A catch-up whose transfer fails while a call hangs takes up to 3 s longer. After 4 s it inherits as before.

**What no design can fix.** Let the coordinator C commit a write, send it to P alone, and lose power. In one run P commits it and the client hears that it is saved.
In the other the message is lost. P then starts on an old copy of its disk, and C's disk is destroyed before its rows are copied. Every survivor has the same bytes and has
had the same messages in both runs. The first must refuse queries, so the second does. Only a third record of the outcome before each reply would tell them apart, and then two
nodes could no longer save a write.

**Two faults are enough.** Independent tests met such a hole twice on real processes. The shortest way there is now a story. P commits C's write, C loses power before its own commit, and P loses its
disk and keeps its seal. So P knows the write, C inherits it, and nobody has its rows. In the twin story C commits too and the client hears that the write is saved, and C then
starts on a copy of its disk from just before. The disks and seals are the same in both, and control has had no heartbeat in between. The second must refuse queries, so the first does.

| Way out | Why not |
|---|---|
| Let a disk with no seal deny a write, against rules 1 and 7 | The twin story would then be answered short, with no mark. |
| Go by control's count of C's commits | It misses the last second, and that is when the write was made. |
| Put a write in P's seal only once it is saved | P would have to hear of that before the client does: a second round trip for each write, and a C that dies within it leaves the same question. |

One case is narrower than that, and was not tried. A coordinator that catches up while both peers are proven and do not know its write could abandon it. That would help only if
a peer then restarts without a seal, and the copy is lost, before repair has fetched it. A mistake there would hide the loss of a saved write.

**After a kill.** A seal had only the highest promise of each stream. A coordinator that was killed after it had reported a later write, while an earlier one was
undecided, did not abandon that one. A promise that overtakes others now names them in the seal, and each is abandoned unless its own promise follows. The mirror keeps the last 64 such runs of a stream,
since older ones were decided long ago. 422e3f8 takes a mirror with such a record for none, which is safe.

**Tests.** `TestRule12AnUndecidedWriteWhoseRowsDoNotComeIsWaitedOut`, `TestRule12ACrashAbandonsAWriteThatALaterOneHasOvertaken` and `TestAWriteIsAbandonedIfAndOnlyIfItHasNoPromise`.
The twins are `TestAnUnsavedWriteThatItsCoordinatorLostInAPowerCutIsAHole` and `TestASavedWriteThatItsCoordinatorLostToAnOldDiskIsAHole`.
Both require the refusal, which the guarantees state as a [limit](../../docs/guarantees.md#limits).
