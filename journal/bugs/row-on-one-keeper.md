# A saved row that only one keeper has (not a bug)

- **Found by:** a review of the manual, which said that one keeper is not enough.
- **Showed as:** nothing.
- **Cause:** the manual left out a step. Keepers copy whatever any holder has, whether or not a member knows of it, and the members then learn of it from two.
- **Fix:** the manual says so. With all three members and two keepers wiped, queries are refused and the doubt cannot be narrowed until the rows are known again. They also come back if the last keeper returns after the loss was accepted.
- **Cost:** None.
- **Test:** `TestH4RowsThatOnlyOneKeeperHasAreReadAgain`, which passed with no change to the code.
