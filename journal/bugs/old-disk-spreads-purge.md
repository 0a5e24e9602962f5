# One old disk had every node purge a tenant

An independent tester found this while 0.8.0 was being written. A cluster of 0.6.0 purged a tenant, was rolled back, and went on. At a full stop, control lost its data, and one node started on its disk from before the rollback.
The rebuild took that disk's purge, and every node erased the tenant. 0.7.1 kept the rows.

The code that replaced the joining of version 6's tables took a purge from any witness. It now takes none from a disk that is neither running nor sealed, or from a table that a rebuild has overruled. That purge becomes unconfirmed instead.
`TestARebuildFromOldTablesSpreadsNoPurgeThatMayHaveBeenLeftBehind` has both cases, which the removed tests of version 6 had had.

From version 7 on, a purge is meant to outlive its branch (`History.Firm`), so the same steps do erase the tenant, as in 0.7.1. The operator did order that purge. The guarantees now say so.

One thing stays as in 0.7.1. If the operator then undoes the deletion, the old disk still lacks the rows that it erased, under the same extents. In one of three runs, and one of five of 0.7.1, a query through that node had none of them.
Those answers were marked partial, but only because the same events had raised a doubt. So the guarantees say to empty such a disk.

Release 0.9.0 [fixed the first, and most of the second](undone-purge-on-an-old-disk.md).
