# A node with a damaged index and damaged parts was ready at once

**Found by** an independent test of rollouts.

**How it showed.** Two nodes in turn came back with wrong bytes in every part and in the index, and were ready with `three_copies`. Replacing the third disk then lost the rows.
With an intact index the same parts were found and repaired.

**Cause.** Whether to [sample the parts](damaged-bucket-ready.md) was decided from the index alone. A damaged one lists none, and the start then adopts the files by their footers.

**Fix.** It is decided after the adoption.

**Test.** `TestPartsThatAreAdoptedForADamagedIndexAreCheckedToo`.
