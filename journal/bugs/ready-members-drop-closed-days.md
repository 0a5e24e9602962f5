# While keepers were away, empty members were ready without their late rows

**Found by** an independent test, on real processes.

**How it showed.** Two keepers were stopped, and rows of a closed day were saved. The other nodes' disks were then replaced in turn, each once the last was ready. The fourth replacement lost all 2,400 rows.

**Cause.** A member that had lost its disk answered for late rows only if all its partners were keepers. The reasoning was that the rows would otherwise still be on those partners, which holds for the first replacement and not for the third.

**Fix.** It answers for every closed row that an absent keeper was not seen to have, unless the row has two copies and another member has handed it over. It fetches those rows before it is ready.

**Rejected.** Answering for all of the shard's history. A member that has restarted has seen nothing of an absent keeper, so each new disk would have fetched whole shelves.

**Cost.** With two keepers of a shelf away, a new disk may fetch that shelf's history.

**Test.** `TestAnEmptyMemberFetchesTheLateRowsThatAbsentKeepersLack`.
