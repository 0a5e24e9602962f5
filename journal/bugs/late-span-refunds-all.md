# A failure in a late span refunded the whole batch's rate

**Found by** an independent test, as a lead.

**How it showed.** A tenant limited to one row a second stored 768 in an import that then failed, and could write again at once.

**Cause.** A batch is saved in spans of 256 days. A failure gave back the rate for all its rows.

**Fix.** Only the rows of the spans that were not saved are given back. A sender that repeats the whole batch pays for the saved ones again.

**Test.** `TestSpansThatWereSavedCountAgainstTheRateIfALaterOneFails`.
