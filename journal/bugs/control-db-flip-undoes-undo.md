# A flipped bit in control's database brought back an undone deletion

**Found by** an independent test of suspected faults.

**How it showed.** After a power cut, one bit was wrong in the element count of a page on one of control's three disks. That copy passed as whole,
won the tie and replaced the two good ones. A tenant whose deletion had been undone was hidden again, and answers were empty and unmarked.

**Cause.** Each value had a checksum, but nothing covered the set, and bbolt has no checksums. Hiding a revision left the entry at its earlier value.

**Fix.** The head stores the XOR of the checksums of all other entries, and `decodeState` compares it (`internal/control/format.go`). A copy that fails counts as
an empty disk. The same database serves a running member, so that is checked too: at a takeover, before it admits a learner that would copy it, and
before it deletes its earlier copy. A member that fails leaves and joins again.

The digest is kept up to date from a map of checksums. Hashing the state at each commit would have meant encoding every record of the fleet again.

**Cost.** Control's records are version 3. The active process keeps 8 bytes and a key for each entry, and an admission reads all entries once more. Not measured.

**Tests.** `TestAnEntryThatVanishesOrGoesBackIsDamage`, `TestARunningMemberWithADamagedCopyLeaves`.
