# A slowed import cuts off the export that is piped into it

- **Found by:** a review of the code.
- **Shows as:** an export of 3 million rows is piped into a tenant with `rows_per_second: 300`. The exporting node cuts it off after 121 s, and the pipe fails.
- **Cause:** an import reads nothing while it waits off a batch of 50,000 rows, and an export gives its client two minutes for each write.
- **Tried:** batches of ten seconds' rows. The export was then cut after 231 s. The sockets and the pipe between the two hold megabytes, and the likely cause is that the exporter's wakes only once much of that is free.
- **Fix:** those batches, and an export now waits 30 minutes for a write. The exporter cannot see progress that only drains the importing client's own socket. A tenant that needs the export's memory still cuts it off.
  The same pipe then ran for eight minutes at 300 rows a second, and delivered all 3 million rows once the limit was lifted. By the 231 s above, a rate under about 40 would still cut it.
- **Test:** `TestASlowedImportReadsOftenEnoughForAnExport` covers the import's half.
