# One bad sector at the start of a log lost all its writes

**Found by** an independent test of the operator's tools.

**How it showed.** The first 512 bytes of the last copy's log read as zeros. A start and a salvage both gave none of 19,000 intact rows.

**Cause.** Both copies of the header are in that sector, and only they had the salt of the records' checksums.

**Fix.** Each sync point carries the salt as its body. Without a header, a scan takes that of the last one, since an earlier one could be an image inside a payload.

**Cost.** Eight bytes a commit. A segment that an earlier release wrote has no such salt. Later writes that need labels from the lost sector are still lost.

**Test.** `TestTheFirstSectorCostsOnlyTheRecordsInIt`.

**Rejected.** Trusting records by their bodies' checksums alone, which leaves a write's id and keys unchecked.
