# `holes` listed none while it could not tell

**Found by** the simulator, once it checked that command against the disks.

**How it showed.** The last copy of a saved write was wiped while a member's call for it hung. Every node answered, and `holes` said that none was open.

**Cause.** Writes that are being fetched, or whose search fails, are rightly no hole yet. Nothing said that there were any. Nor did anything for a shard
with too few proven members to count.

**Fix.** The answer lists such shards as `unsettled`, and the command says that there may be more.

**Test.** `TestHolesAreCheckedAgainstTheDisks`, and every seed.
