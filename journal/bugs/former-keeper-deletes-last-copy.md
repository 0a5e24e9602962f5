# A drained keeper deleted the last copy of a closed day

**Found by** a review of the code.

**How it showed.** `drain` said that the node held nothing while its only part gave EIO. The intact file was then deleted, and 5,000 rows were a hole.

**Cause, fix and cost** are those of [released-unreadable](released-unreadable.md).

**Test.** `TestALeaverKeepsTheLastCopyThatItCannotRead`, for a closed day.
