# On S3, the scrub deleted intact packs

**Found by** an independent test of the operator's tools.

**How it showed.** Packs that were put into an S3 bucket to fill a hole were deleted unread.

**Cause.** Only a local bucket read packs, and the store took a pack's own name in a listing to mean that it was damaged or empty.

**Fix.** S3 reads packs too, and takes one apart when a part of it is deleted. A listing gives a pack an error unless its table was read, and the store deletes at once only one whose table is empty.

**Cost.** A listing of S3 reads each pack's table, and a read of a missing part makes three more requests.

**Test.** `TestPacksOnS3`, `TestAPackOnS3WithNoTableIsNotEmpty`, and `TestSeaweedFS`.
