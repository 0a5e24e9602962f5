# `verify` can report a false `mismatch` for rows picked out of a merged part (open)

**Found by** a review of the records.

**How it showed.** In the simulator, `TestKnownVerifyPassesOverPickedRowsOfALostWrite` loses a write of which a picked part keeps some rows, and gets the mismatch.

**Cause.** The part has rows of writes that it does not claim, which its first receiver holds elsewhere. If it is copied on, and no replica that is compared
holds those writes, its rows look like ones that the others have lost.

**What did not work.** Having the part claim every write with rows in the picked quarter-hours. A write that reaches into the next quarter-hour brings that one
in too, so the chain took the whole part, and `TestWhatWasMissedIsPickedOutFromAmongHeldWrites` failed. That amounts to removing the picking. It would also
leave the parts that exist, and blocks that are sent unsifted because that is smaller.

**What is left to try.** A mark in a part's footer, inherited by merges, that tells `verify` not to hold its rows against others.
