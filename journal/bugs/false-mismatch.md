# `verify` could report a false `mismatch` for rows picked out of a merged part

**Found by** a review of the records.

**How it showed.** In the simulator, a story loses a write of which a picked part keeps some rows, and gets the mismatch.

**Cause.** The part has rows of writes that it does not claim, which its first receiver holds elsewhere. If it is copied on, and no replica that is compared
holds those writes, its rows look like ones that the others have lost.

**What did not work.** Having the part claim every write with rows in the picked quarter-hours. A write that reaches into the next quarter-hour brings that one
in too, so the chain took the whole part, and `TestWhatWasMissedIsPickedOutFromAmongHeldWrites` failed. That amounts to removing the picking. It would also
leave the parts that exist, and blocks that are sent unsifted because that is smaller.

A mark in the part's footer would miss the parts that exist too, and would spread by merges until `verify` compared nothing.

**Fix.** Before it reports a mismatch, `verify` asks the members and the compared nodes where the writes lie that they know of and the replica does not claim,
and for accepted losses and doubts. A row at those keys and times may be of such a write, and is no evidence. That holds for the parts that exist.

**Cost.** A true mismatch is missed within the quarter-hours of a lost write, and among a closed day's late rows until the keepers have them.

**A disowned write** left no trace, and the simulator showed the false alarm for one: it was abandoned, reached two replicas, was picked around, and was then lost
on both before the third had it. A node now keeps in its index the keys and quarter-hours of what it disowns, and `verify` passes over those too. 422e3f8 ignores that field.
Excusing all abandoned writes was rejected: they have no time bounds, and every sealed restart leaves some.

**Limit.** That record goes with the disks of the members that made it, while the rows can be copied on.

**Tests.** `TestVerifyPassesOverPickedRowsOfALostWrite` and `TestVerifyPassesOverPickedRowsOfADisownedWrite`. `verify`'s own tests still find a replica that lies.
