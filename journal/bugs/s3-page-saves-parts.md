# A proxy's maintenance page passed for a saved part

**Found by** an independent test of S3.

**How it showed.** While S3 was down, nginx served a static page with a 200. Every flush succeeded, the log went, and 10,000 rows were lost.

**Cause.** An `ETag` counted as proof of an upload, and any range as bytes of the object. A web server gives a static file both.

**Fix.** The transport fails every reply under 500 that has no `x-amz-request-id`, for every method. The bucket then counts as away.

**Cost.** A server or proxy that leaves that header out is refused, with a message that names it. It was run against MinIO and SeaweedFS, and not against Amazon.

**Test.** `TestAStaticPageIsNoAnswerToAnyRequest`.

**Rejected.** Comparing the `ETag` with the MD5, which it is not in an encrypted bucket, and which proves nothing for reads and deletions.
