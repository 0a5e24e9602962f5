# A confirmed command's audit entry was on one disk

- **Found by** a review of 0.8.0, whose manual stated it.
- **How it showed.** While rows could not be saved, an operator's command succeeded with its entry only in a file of the node. If that disk was lost, the change stayed and the entry did not.
- **Cause.** `forget` and `holes accept` are given just when rows cannot be saved, so the reply could not wait for the row.
- **Fix.** Those commands need control, which has three disks of its own. It now holds a copy until some node has saved the row. If it cannot, the command is not confirmed.
  Copying the file to other nodes lost, since the usual case is a node that reaches none.
- **Tests.** `TestAnAuditEntryOutlivesTheDiskOfItsNode`, and `TestAnOperatorsChangeIsConfirmedOnlyWithASecondCopyOfItsEntry`.
- **Cost.** A new key in control, from cluster version 9. With control and rows both away, killing a query waits ten seconds and exits 1, although it works.
- **What stays.** Before `upgrade finish`, and for the steps of a restore or salvage while control is away too, the entry is on one disk as before.
