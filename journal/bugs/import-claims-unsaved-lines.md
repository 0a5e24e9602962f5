# A failed import named lines as saved that it had dropped

- **Found by:** an independent test of writes.
- **Showed as:** a 503 with "up to line 150 it saved 0 rows". A client that went on from line 151 lost the first 150.
- **Cause:** an import that is short of memory saves what it has, even in the middle of a read, when the line's buffer or a zstd window must grow. If that save failed, its rows were dropped
  and the scanner ended. The last save then had nothing to do, succeeded, and counted every line. It came with [the waiting of imports](parallel-imports-refused.md).
- **Fix:** once a save has failed, so do all later ones. The native import has the same loop.
- **Cost:** none.
- **Test:** `TestAnImportCountsNoLineWhoseSaveFailedWhileItWasShortOfMemory`.
