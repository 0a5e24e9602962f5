# A flush can run out of descriptors (open)

- **Found by** `TestANodeWorksWithMorePartsThanDescriptors`, once, under the race detector.
- **How it shows.** Under `ulimit -n 400`, with parts of 1 kB, a flush fails with "too many open files" two seconds after a restart. The node logs that it will retry.
- **Likely cause.** Only idle parts are bounded. Those that a merge or a query has pinned stay open beyond that. It was not traced, and no fix was tried.
- **Test.** That one, which may fail in its flush and nowhere else.
