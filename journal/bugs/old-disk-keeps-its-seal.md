# A seal proved a member whose disk was put back with control's

- **Found by:** a review of the code.
- **Showed as:** unmarked answers without the rows that a stand-in had saved.
- **Cause:** the seal outlived both rollbacks, but said nothing that changes when a peer's seat moves.
- **Fix:** it names the records and the rules that the node has stored, before anything is acknowledged under them. A control that lacks one takes no seal of that start.
- **Cost:** one append to the seal for each change of records.
- **Test:** `TestRule15ASealThatOutlivesTwoOldDisksIsVoid`.
