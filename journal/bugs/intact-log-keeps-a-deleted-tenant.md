# The intact log of a crash kept a deleted tenant's rows

- **Found by** an independent test of [kept segments](../kept-segments.md). Release 0.8.0 does not have it.
- **How it showed.** `stemma tenants delete --now` never ended. `stemma tenants show` named a log segment that still had the tenant's rows, although no byte of it was bad.
- **To repeat it** with an accepted loss:
  1. On three nodes, write a past day of one tenant, flush it, and wait for `--keep-log`. Then write today's rows of a second tenant.
  2. Kill the nodes with SIGKILL, delete the first tenant's parts on all of them, start them, and accept the hole.
  3. Delete the second tenant with `--now`.

  Status then says that every row has three copies, and also that each node "has files that it cannot read, and keeps them until every row has three copies".
  Once those files are deleted by hand the warnings end, but the nodes keep them open. With a clean stop in step 2, or a loss from before the crash, the rows are erased in seconds.
- **To repeat it** with no loss: kill one of three nodes and start it again. Within `--keep-log` of its flush, destroy and forget another, and delete a tenant. The rows stay while that node has no successor, and status does not name the file.
- **Cause.** Every crash keeps the segment that was being written, since its end may be misread. `findings.verdict` let it go only with three copies, and only if no loss had been accepted since, of whatever day or tenant.
- **Fix.** A segment with no sign of a fault is kept only for writes that its node has never had. So the loss of the node's own parts does not keep it, and nor does any loss once the node has lacked nothing, which the index records.
  With a member forgotten, the other's word is enough, since a successor would know no more. A kept file that is deleted by hand is closed.
- **What lost.** Zeroing the records that were read would also zero the labels that a misread end needs.
- **Tests.** `TestAnIntactLogOfACrashHoldsUpNoPurge`, `TestALossAfterANodeHasCaughtUpKeepsNoIntactLog` and `TestAKeptLogThatAnOperatorDeletesIsClosed`.
- **What stays.** A hole or a doubt that is there from the start, over writes that the node never had, still keeps the segment after it is accepted. Its end may really have those. That is [an open bug](purged-rows-stay-in-a-doubted-log.md).
