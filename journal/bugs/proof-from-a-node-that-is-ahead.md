# A node that knew control to be old proved two old disks

- **Found by** the simulator, in a story that was written to show that a doubt stays.
- **How it showed.** Control and two members were rolled back together, with no seals. The third member remembered a later epoch, and reached its partners before it reached control. They became proven, and answers were short until control heard it.
- **Cause.** Partners compared only the shard's record, which had not changed.
- **Fix.** A catch-up names the asker's tenure of control. A member that was told more than that tenure inherited answers, but gives no proof.
- **Test.** `TestRule15ANodeThatIsAheadOfControlGivesNoProofUntilItHasToldIt`.
- **Cost.** After a restore of control, or more than eight restarts, a member that cannot reach it keeps a rebooted partner unproven until it can.
