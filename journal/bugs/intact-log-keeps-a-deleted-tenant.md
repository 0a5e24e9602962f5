# The intact log of a crash keeps a deleted tenant's rows (open)

- **Found by** an independent test of [kept segments](../kept-segments.md). Release 0.8.0 does not have it.
- **How it shows.** `stemma tenants delete --now` never ends. `stemma tenants show` names a log segment that still has the tenant's rows, although no byte of it is bad.
- **To repeat it** with an accepted loss:
  1. On three nodes, write a past day of one tenant, flush it, and wait for `--keep-log`. Then write today's rows of a second tenant.
  2. Kill the nodes with SIGKILL, delete the first tenant's parts on all of them, start them, and accept the hole.
  3. Delete the second tenant with `--now`.

  Status then says that every row has three copies, and also that each node "has files that it cannot read, and keeps them until every row has three copies".
  Once those files are deleted by hand the warnings end, but the nodes keep them open. With a clean stop in step 2, or a loss from before the crash, the rows are erased in seconds.
- **To repeat it** with no loss: kill one of three nodes and start it again. Within `--keep-log` of its flush, destroy and forget another, and delete a tenant. The rows stay while that node has no successor, and status does not name the file.
- **Cause.** Every crash now keeps the segment that was being written, since its end may be misread. `findings.verdict` lets it go only with three copies, and only if no loss has been accepted since, of whatever day or tenant.
- **A possible fix,** not tried. Let a purge take a segment that has shown no fault, unless a loss has a write that the last process could have taken after the segment's last one. Or zero the records that were read, and keep only the tail.
- **Test.** `TestKnownAnIntactLogOfACrashHoldsUpNoPurge`.
