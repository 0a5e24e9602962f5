# Salvaging a snapshot settled a doubt

- **Found by:** an independent test of the operator's tools.
- **Showed as:** an unmarked answer with 1,000 of 2,000 saved rows.
- **Cause:** a disk with every commit that control had witnessed passed for the lost one. Control's count stops when it last hears the node.
- **Fix:** the count is final only after a clean stop. Otherwise the rows and the knowledge are taken, and the doubt stays until an operator dismisses it.
- **Cost:** one more command after salvaging the disk of a node that crashed.
- **Test:** `TestOnlyAnOperatorCanTellTheDiskOfACrashedNodeFromASnapshot`.
