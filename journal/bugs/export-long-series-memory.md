# Exporting one long series took a node past its budget

- **Found by:** independent tests of queries and of the write paths.
- **Showed as:** 460 to 500 MiB on a node with 256 MiB.
- **Cause:** all the lines of a series were rendered before any was sent or counted.
- **Fix:** each line is sent as it fills a chunk.
- **Cost:** None.
- **Test:** `TestAnExportSendsALongSeriesAsItIsRendered`.
