# A node on an old disk was ready at once if its index was damaged too

**Found by** an independent test of leads from the code.

**How it showed.** It was ready after 0.1 s, with 600 of its 850,000 bytes.

**Cause.** Damage lowers the commit count too, so a damaged disk was exempt from the test for an old one.

**Fix.** A damaged index or log counts as a loss of rows. If it took none, the wait ends at the first census.

**Test.** `TestANodeOnAnOldAndDamagedDiskIsNotReady`.
