# A node that missed a deletion and its undo brought back exemplars

- **Found by:** an independent test of recorded requests.
- **Showed as:** metadata and exemplars were empty after the undo, and back once the node returned.
- **Cause:** a node dropped them only if it saw the tenant deleted, and the rule after the undo had no trace of that.
- **Fix:** the rule has the version of the deletion that was last undone. Batches and replies carry it, and whatever is from before it is dropped.
- **Cost:** a node that was away also drops what it took in between. Processes of 0.7.0 drop the field, and act as before.
- **Test:** `TestANodeThatMissesADeletionAndItsUndoBringsBackNoMemos`. A first one paused a real node, and passed without the fix.
