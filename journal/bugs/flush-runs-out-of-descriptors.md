# A flush could run out of descriptors

- **Found by** `TestANodeWorksWithMorePartsThanDescriptors`, once, under the race detector.
- **Showed as:** under `ulimit -n 400`, with parts of 1 kB, a flush failed with "too many open files" two seconds after a restart, and was retried.
- **Causes:** only idle parts were bounded. A merge or a query kept each part open for as long as it had pinned it. Sampled nodes had 300 open.
  And each task that gave way kept an `eventfd` in a `sync.Pool`, where one that is dropped stays open until a collection. The race detector drops many, and nodes had 280.
- **Fix:** a part need only be open during a read. Past a quarter of the limit, a node closes the parts that it used least recently, and a later read opens one again.
  The events are shared, and there is at most one more than there are processors. The same nodes now peak at 170 descriptors.
- **Failed attempt:** with only the parts bounded, the test passed plainly and failed every time under the race detector.
- **Cost:** two atomic additions for each read, and two uses of a channel for each wait. Neither was measured. A node opens a pinned part again only once it has passed that quarter.
- **Tests:** that one, `TestPinnedPartsKeepToTheBoundOnOpenFiles` and `TestManyTasksThatGiveWayLeaveFewDescriptorsOpen`.
