# A slowed import cuts off the export that is piped into it

- **Found by:** a review of the code. It is open.
- **Shows as:** an export of 3 million rows is piped into a tenant with `rows_per_second: 300`. The exporting node cuts it off after 121 s, and the pipe fails.
- **Cause:** an import reads nothing while it waits off a batch of 50,000 rows, and an export gives its client two minutes for each write.
- **Tried:** batches of ten seconds' rows. The export was then cut after 231 s. The sockets and the pipe between the two hold megabytes, and the likely cause is that the exporter's wakes only once much of that is free.
  So a fix must also change how an export tells a slow client from one that has stopped.
- **Test:** `TestKnownASlowedImportReadsOftenEnoughForAnExport` shows the import's half.
