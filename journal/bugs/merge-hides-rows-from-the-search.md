# A merge hid rows from the search for them

- **Found by** an independent test, on real processes of 0.8.0.
- **How it showed.** `stemma compact` ran during `clean_tombstones`, on a slow bucket. At the 204, all three nodes had a merged part with the leaked label.
- **Cause.** The search went through one listing, and took a part that had vanished for clean. The merge's output was not in that listing.
- **Fix.** The search takes the store's own files at one instant, and starts again if one goes before it is judged. The cluster is asked twice. See [the design](../confirming-an-erasure.md).
- **Test.** `TestAMergeDuringASearchHidesNoRows`, `TestAnErasureWaitsForRowsThatReachANodeWhichHasAnswered` and `TestNoDiskHasTheMarkerWhenAnErasureIsConfirmed`.
- **Cost.** A search that finds nothing lists each bucket twice.
