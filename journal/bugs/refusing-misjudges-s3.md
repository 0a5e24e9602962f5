# Status's count of refusing shards misjudged S3

- **Found by** an independent test that compared the count with what clients got, before it was released.
- **How it showed.** With S3 away from every node, queries got a 503 and `refusing` was zero. While S3 refused uploads, status began with `REFUSING: 24 of 24 shards refuse writes`, and every write was saved.
  It was not `converged` in either case.
- **Cause.** The count took any node that answered for one that could read its parts, and any that could not upload for one that could not commit.
- **Fix.** A shard refuses queries if all the holders that answer, of its open days or of a shelf, have parts in a bucket that is away. A node that cannot flush refuses writes once its heads are full.
  The roll call has two optional fields for that. Without them a failed node counts as refusing, as before.
- **Cost.** A shard that has no part yet is counted too, if its holders have parts of others.
- **Tests.** `TestStatusCountsWhatAnOutageOfS3Refuses`, `TestRefusedUploadsCountAsRefusedWritesOnlyOnceTheHeadsAreFull`.
