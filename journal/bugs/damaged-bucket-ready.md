# A node whose parts were all damaged was ready at once

**Found by** two independent tests, of the core and of the operator's tools.

**How it showed.** Three nodes in turn came back with every part file cut to 0 bytes, each once the last was ready. Half of the saved rows were lost.

**Cause.** The fix of [empty-bucket-ready](empty-bucket-ready.md) compared only names with the index.

**Fix.** A part of another size, or one that cannot be looked up, counts as missing. Files can also have the right sizes and the wrong bytes, so a node is not ready
until it has read the footer and one block of 32 parts, chosen at random, and of 512 if one is bad. With two that are damaged or unreadable it has lost rows.
It then scrubs all parts before it waits for their copies, since damage that it has not found would count as a copy.

**Cost.** Some 64 reads after each start, which delay readiness and nothing else.

**Limit.** It is a sample. Damage to a tenth of the parts is found in 96% of starts, and scattered rot is left to the scrub.

**Test.** `TestANodeWhosePartsAreAllDamagedIsNotReady`.
