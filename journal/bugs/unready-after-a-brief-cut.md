# A node stayed unready for good after a flapping link

Release 0.7.1 has this bug.

- **Found by** `TestSeedsWithSeriesDeletions`, seed 732077, at fa3fde6c. It has nothing to do with deletions.
- **How it shows.** `/-/ready` says "the node was cut off, and is reconnecting and catching up" for ever, while status says `converged` and the node works. Only another cut or a restart ends that.
- **Cause.** A return ends by looking once more whether the node is cut off, and stays marked if it is. It relied on the next round of pings to begin another return. If the cut was over by then, nothing did.
- **Fix.** That last look begins the next return itself.
- **Test.** `TestABriefCutAtTheEndOfAReturnDoesNotLeaveANodeUnready`.
