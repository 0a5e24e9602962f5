# One object on S3 whose reads hung delayed readiness by four minutes, and counted as a copy

- **Found by** a review of the code, and then shown in the simulator.
- **How it showed.** A start whose sample had the object was ready after four minutes, with `three_copies`.
- **Cause.** An error had to repeat eight times, and each took the 30 s of a request's limit. The sample then recorded nothing, since one bad file is no damaged bucket.
- **Fix.** Two failures that take 45 s together are enough, if other objects can be read meanwhile. The sample quarantines a lone object that S3 fails to give, before the node is ready.
- **Cost.** Readiness still waits for a minute. An object that S3 fails for that long is fetched again, unless it can be read first. One that is not in the sample counts until a read or a scrub meets it, as rot does.
- **Test.** `TestAStartSoonStopsCountingAnObjectWhoseReadsHang`.
