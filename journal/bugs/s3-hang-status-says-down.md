# Status called running nodes down while S3 hung on one part

- **Found by** an independent test of fixes.
- **How it showed.** S3 never answered reads of one part on each of three nodes. All were ready and saved writes, but status took 30 s, said that the other two were down, and suggested `stemma forget`.
- **Cause.** A search for holes first reads again the parts that were unreadable. It meant to give that up after a second, but a read of S3 does not end with its caller.
- **Fix.** That read has a task of its own, and the search stops waiting for it (`retryFile` in `store/retry.go`). Cutting it off instead would have counted as a failure of the object.
  Status now takes 2 s, and says that the nodes lack writes.
- **Cost.** While four such reads of a part hang, a search starts no fifth. For up to about half a minute after S3 has recovered, it may therefore still take the part for unreadable.
- **Test.** `TestARetryDoesNotWaitForAReadThatHangs`.
