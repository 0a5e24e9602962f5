# A retried upload to S3 shared its body with the attempt before

**Found by** the race detector, in `TestAStaticPageIsNoAnswerToAnyRequest`, in about one run of five under load.

**Cause.** A server may answer before it has read a request's body. net/http then goes on reading that, while minio-go rewinds it for the retry.
The retry could lose bytes and fail. The upload's MD5 kept a wrong object from being stored.

**Fix.** Once an attempt has failed, it can read no more.

**Test.** `TestAFailedAttemptReadsNothingOfTheNextOnesBody`, which fails with the fix taken out, and the test above with `-race`.
