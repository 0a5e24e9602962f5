# A start that could not read its log left false damage for the next

- **Found by** `TestSeeds`, seed 80131611, at efb62420.
- **How it showed.** The audit opened a copy of a node's disk, and found it damaged although "no fault touched it". The node had just failed to read its index and two segments of its log.
- **A wrong guess.** It was first taken for a fault of the simulator, which does not count read errors as harm. The audit was right.
- **Cause.** Bytes that cannot be read count as durable, so the start recorded each file's whole size as its length. That included the zeros past the last write. A later start on a mended disk took those for damage, and was forgetful once more.
- **Fix.** A segment with a fault keeps the length that the index had, or none. With that change alone, the seed passes on 0.8.0.
- **Cost.** None.
- **Test.** `TestAStartThatCannotReadALogLeavesNoFalseDamage`.
