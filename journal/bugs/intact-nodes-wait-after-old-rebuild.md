# Long after a rebuild, intact nodes could not start while one was missing

- **Found by:** an independent test of [rule 15](old-control-and-a-lost-disk.md), which caused it.
- **Showed as:** four of five intact nodes waiting to register after a power cut, and no write saved.
- **Cause:** a node's first start after a rebuild fenced its seats, even on the disk that the rebuild had recorded. That changes records, which now waits for the missing member.
- **Fix:** it fences them only if the rebuild never heard of its disk.
- **Cost:** None. A node that missed the rebuild and has not started since still waits.
- **Test:** `TestIntactNodesStartWithoutAThirdLongAfterARebuild`.
