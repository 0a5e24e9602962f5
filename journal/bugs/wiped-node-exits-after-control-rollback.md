# A wiped node exited as superseded under an old control

- **Found by:** the history checker, in an independent test.
- **Showed as:** "a later start of this node has registered", with no other process under that id.
- **Cause:** the old control gave the empty disk a start count that the node had had before, and its peers' fences were higher.
- **Fix:** the start waits until its peers are heard, [which begins the rebuild](old-control-and-a-lost-disk.md).
- **Cost:** the same wait.
- **Test:** `TestAnEmptyDiskIsNotCountedByAnOldControl`.
