# A control follower whose disk hung kept the other four from starting

**Found by** an independent test of control.

**How it showed.** The other four were restarted together, and waited for ever to join the quorum that the hung one claimed to follow.

**Cause, fix and cost** are the first of those in [hung-control-disk-blocks-rejoining](hung-control-disk-blocks-rejoining.md).

**Test.** `TestAMemberWhoseDiskHangsIsNeitherLeadingNorReady`.
