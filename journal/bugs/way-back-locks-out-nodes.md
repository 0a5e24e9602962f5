# One start of an earlier release destroyed control's records

**Found by** an independent test of suspected faults.

**How it showed.** a10462f took records of a later version for damage, deleted them, and rebuilt control under another identity. After the next upgrade every node exited.

**Cause.** `keepBest` did not tell a later version from damage, in either release. Nodes saw no new version at all.

**Fix.** An intact value of a later version is `ErrLaterVersion`, which stops the process before it changes anything. The released builds cannot be changed, but both
stop on an errno other than ENOENT while they read `etcd-kept`. So that name is now a plain file, and the kept copy is `etcd-earlier`. A new subdirectory
for everything was the other option: an earlier release would then have started as an empty control, and rebuilt itself beside the real records.
Nodes are kept out by the index's version.

**Cost.** None at run time.

**Tests.** `TestALaterReleasesRecordsAreLeftAsTheyAre`, `TestEarlierReleasesCannotOpenADirectoryThatThisOneHasUsed`.
