# A node whose `--control` was edited once forgot where control had gone since

**Found by** an independent test of the fix of [nodes-lose-a-control-that-moves](nodes-lose-a-control-that-moves.md).

**How it showed.** A running node's list was brought up to date, and all of control's machines were replaced later. After a restart the node never registered. With its first list it did.

**Cause.** Any change of the list made a start drop what it had learned, in case the disk had been moved to another cluster.

**Fix.** It does so only if the list has an address that the disk never knew (`recallControls` in `internal/node/member/controls.go`).

**Test.** `TestANodeWhoseListWasEditedOnceStillKnowsWhereControlHasGone`, seen to fail without it.
