# A start gave up the scrub that it owed if S3 failed its listings

- **Found by** an independent test of fixes to storage.
- **How it showed.** A start had found damage in its sample of parts, and so owed a scrub of all. S3 then answered listings with `503 SlowDown`, while reads worked.
  With few damaged parts the node turned ready, and they counted as copies. With many it was not ready until listings worked.
- **Cause.** A scrub whose listing failed read no part. After three such attempts a new sample decided alone, and that can miss.
- **Fix.** Such a scrub reads the parts that the index names, and still reports the failure (`checkBucket` in `store/relist.go`). The start's own listing has already found any others.
  No other step of a scrub keeps it from the parts, and one part's error does not keep it from the next.
- **Cost.** The start still tries the listing three more times. With 29 of 87 parts damaged it was ready after 19 s, and after 6 s with listings that work.
- **Test.** `TestADamagedStartReadsAllItsPartsThoughListingsFail`.
