# Parts that were missing for ten seconds stayed unseen for a day

- **Found by:** an independent test of the store.
- **Showed as:** holes although every file was whole, and a drain that called the node with the last copy empty.
- **Cause:** a missing part leaves the index at once. Only a start or a scrub listed the bucket again, and a drain waited only for files that were listed.
- **Fix:** while a node lacks rows whose file went missing, it lists the bucket again at growing pauses. Those rows also count as in its custody, like a quarantined file's.
- **Cost:** those listings, which go on after a loss was accepted. A drain of such a node waits until the rows are restored or their loss is accepted.
- **Test:** `TestAPartThatWasMissingForAWhileIsFoundAgain`.
