# An answer had a row of another tenant

- **Found by** the simulator: seed 9400125 of `TestSeedsWithSeriesDeletions`, one of 160 fresh ones. 0.7.1 has the same code.
- **How it showed.** A query of one series returned a sample that another tenant had written. The two names have the same 32-bit hash, and the two series the same labels, and so the same key.
- **Cause.** A scan takes the only series that a block has at a key for the one that the part's label files list there, and so spares the block's labels. But those files cover the part's extent,
  and a part may hold rows beyond that. This part had such a row of the other tenant's series, and none of the listed one.
- **Fix.** Prints do not count in a part whose footer names another tenant with the same keys. An outline now keeps the footer's tenants.
- **Options that lost.** Nothing records whether a part has rows beyond its extent, and the parts that are stored could not be told apart. Reading every block's labels would undo [the prints](../label-deltas.md).
- **What is left.** Two series of one tenant and metric could still be confused in such a part, if the 64-bit hashes of their labels are equal.
- **Test.** `TestARowBeyondAPartsExtentIsNotTakenForAnotherTenants`.
