# A node that started again on its first machine vouched for a short answer

- **Found by:** the simulator, and then an independent test of the store.
- **Showed as:** answers with half the saved rows, after a rebuild of control that heard only that node and a member which had missed a move.
- **Cause:** a seal that matches its disk counted as a witness that no later record exists. It shows only the last start on that machine.
- **Fix:** only running nodes let a rebuild go on without a member, or confirm the tenants' rules. A seal still shows control to be behind.
- **Cost:** a site that restarts with an empty control and a dead node waits for `stemma forget`. [That cost had been refused](../control-never-acquits.md), and four stories that relied on it now require the wait.
- **Test:** `TestRule15ASealedNodeThatHasRunElsewhereDoesNotEndARebuild`.

What is left is replaced control machines that run on. Nothing that they, the node or the member can read differs from an ordinary restart beside one dead peer.
