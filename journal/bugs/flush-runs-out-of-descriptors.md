# A flush could run out of descriptors

- **Found by** `TestANodeWorksWithMorePartsThanDescriptors`, once, under the race detector.
- **Showed as:** under `ulimit -n 400`, with parts of 1 kB, a flush failed with "too many open files" two seconds after a restart, and was retried.
- **Cause:** only idle parts were bounded. A merge or a query kept each part open for as long as it had pinned it. Sampled nodes had all 400 descriptors in use.
- **Fix:** a part need only be open during a read. Past a quarter of the limit, a node closes the parts that it used least recently, and a later read opens one again. The same nodes now peak at about 140.
- **Cost:** two atomic additions for each read, which was not measured. A node opens a pinned part again only once it has passed that quarter.
- **Tests:** that one, and `TestPinnedPartsKeepToTheBoundOnOpenFiles`.
