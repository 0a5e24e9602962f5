# One tenant's large query could cut off another's export or remote read

- **Found by:** a review of the project's records.
- **Showed as:** a broken connection, though the client was not slow and the export held little.
- **Cause:** the oldest query never gives way. When it filled the memory and a smaller query asked for some, the next choice was an answer that was being sent.
- **Fix:** answers are cut off only if together they hold over half of the memory for queries. If other uses have shrunk that memory, a query waits 5 s before it goes by
  what is left.
- **Cost:** the smaller query waits for the large one instead.
- **Test:** `TestALargeQueryCutsOffNoOtherTenantsExport`, `TestAnExportIsCutOffOnlyForAQueryThatHasWaitedForIt`.
