# A node on an old disk was ready at once if control had no count for it

**Found by** an independent test of the core.

**How it showed.** A node started on a snapshot of its volume after control had been rebuilt, or had been down since the snapshot. It was ready within a second,
with 44 bytes of 7 MB back.

**Cause.** Readiness knew an old disk only by a count of commits below control's. Control's own verdict on the start, and the mirror, were not looked at.

**Fix.** Control's answer says whether the start has any lapse, and a mirror that knows more of the node's seats than the disk does counts too.

**Cost.** A node that was down through a rebuild of control counts the copies once before it is ready. That takes 15 s if another node is away.

**Limit.** With neither a mirror nor a count, an old disk has the bytes of a power cut.

**Test.** `TestANodeOnAnOldDiskIsNotReadyThoughControlHasNoCountForIt`.
