# A keeper with a damaged index deleted a part that it could not read yet

**Found by** an independent check of clients' records.

**How it showed.** A keeper rebuilt its index while one part gave EIO. It deleted that file, the last copy, a second after its start.

**Cause.** A file with no readable footer was taken to have at most the writes that the node knew. A keeper knows only what its footers say. The bad blocks of an adopted part were left out of *known* in the same way.

**Fix.** Such a file is *unread*, and goes only when status has three copies of every row. An adopted part makes all its writes known.

**Cost.** An unread file stays while any row of the cluster is short of a copy.

**Test.** `TestAnUnreadableStrayIsKeptUntilNothingIsMissing`, `TestAnAdoptedPartKeepsTheBlocksThatCouldNotBeRead`.
