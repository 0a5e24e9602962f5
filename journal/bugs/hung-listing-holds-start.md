# A listing that hung kept a restarted node down for ten minutes

- **Found by** an independent test of storage on S3.
- **How it showed.** S3 served all but listings, which it never answered. The node took its first write after 601 s.
- **Cause.** A listing may take five minutes, and a start that had none tried again, though an intact disk can do without.
- **Fix.** On a disk that has used the bucket before, the first listing has 30 s, and only a damaged or old disk waits for a second. The node took a write after 30 s.
  The scrub that a damaged start owes waited five minutes at each of four attempts. It now waits 30 s, and reads the parts that the index names.
- **What lost.** A shorter limit on every listing, with which a slow bucket could never be listed.
- **Cost.** A bucket that takes over 30 s to list is listed twice, and is away until the second ends. The scrub that a damaged start owes is repeated three times on such a bucket, without its parts. Any other scrub waits five minutes for a listing.
- **Tests.** `TestAListingThatHangsHoldsARestartUpForHalfAMinute` and `TestADamagedStartDoesNotWaitOutListingsThatHang`.
