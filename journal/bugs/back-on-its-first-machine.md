# A node that started again on its first machine vouched for a short answer

- **Found by:** the simulator, and then an independent test of the store.
- **Showed as:** answers with half the saved rows, after a rebuild of control that heard only that node and a member which had missed a move.
- **Cause:** a seal that matches its disk counted as a witness that no later record exists. It shows only the last start on that machine.
- **Fix:** only running nodes let a rebuild go on without a member, or confirm the tenants' rules. A seal still shows control to be behind.
- **Cost:** a site that restarts with an empty control and a dead node waits for `stemma forget`. [That cost had been refused](../control-never-acquits.md), and four stories that relied on it now require the wait.
- **Test:** `TestRule15ASealedNodeThatHasRunElsewhereDoesNotEndARebuild`.

What is left is replaced control machines that run on. Nothing that they, the node or the member can read differs from an ordinary restart beside one dead peer.

## Why the wait is not narrower

The rebuild also waits if one member is absent and just one other has restarted, while the rest of the cluster ran throughout. These would shorten that:

| Go on if | Why not |
|---|---|
| The restarted member has its seal | That is this bug. |
| All known nodes but those two have run throughout | A later record has a third member, but it may have joined while the others were cut off. `TestRule15RunningBystandersDoNotEndARebuild` has that, and gives a short answer with this rule planted. Control hears the same in it as after a plain restart. |
| Only the shards of those two are put in doubt | Such a doubt halts their writes and needs an operator (rule 13). The wait keeps them writable, and ends by itself when the node returns. |

It takes three faults: all of control's disks, an absent node and a restart.

The same review named three more sites. Tenants' rules are confirmed only by running nodes too. A seal from before a rebuild is [merged like any other](failed-start-drops-the-seal.md). The third is the replaced machines above.
