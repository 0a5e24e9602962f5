# Parallel imports were broken off with a 503

- **Found by** an independent test of clients.
- **How it showed.** Of eight imports on an idle node of 512 MiB, three or four stopped in mid-stream.
- **Cause.** An import waited for its turn and its rate, but not for memory.
- **Fix.** An import that is short of memory undoes the record that it was parsing, saves the rest, gives back its lease and waits. It is still refused if the node is short of memory when it arrives, or if only other waiting imports could make room, which would be a deadlock.
- **Cost.** A record may be parsed more than once.
- **Test.** `TestImportsWaitForMemory`, `TestAnImportOutlastsAShortageOfTheNodesMemory`, `TestAnImportThatOnlyWaitersKeepFromItsMemoryIsRefused`.
