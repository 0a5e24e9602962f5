# One pack that S3 always failed kept a restarted node's whole bucket away

- **Found by** an independent test of storage on S3.
- **How it showed.** A bucket had been moved to S3, which answered 500 for one pack and served all else. After a restart the node was never ready, flushed nothing and read no part, and the pack's rows stayed on two copies. Answers were right.
- **Cause.** A listing failed as a whole if one pack's table was not answered for. Since the fix of [start-exits-on-failed-list](start-exits-on-failed-list.md), a bucket with no listing is away. b277ae0 exited instead, or stayed unready.
- **Fix.** The pack is listed with its error, as on a disk. Its parts are read one by one, and set aside only if other objects can be read. The pack is an unread file, and goes once every row has three copies. The node was ready after 29 and 40 s.
  Deleting a part of such a pack fails, or it would come back with the pack. A start does not count its parts as missing, and a salvage still fails rather than leave them out.
  The first start after a move still exits if such a pack may hold its parts. An independent test saw it say that the copy lacked them. It now gives S3's error.
- **What lost.** Failing the listing unless another object can be read. A node whose only object is that pack could then never write another.
- **Cost.** A pack that hangs adds 30 s to each listing until it is gone.
- **Tests.** `TestACopyIsNotSaidToLackThePartsOfAPackThatWasNotAnsweredFor`, `TestAPackThatS3FailsKeepsNoOtherObjectFromUse`, `TestPartsAreMissingUnlessTheirPackWasNotAnsweredFor` and `TestASalvageDoesNotGoOnWithoutAPackThatWasNotAnsweredFor`.
