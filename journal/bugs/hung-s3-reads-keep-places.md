# Reads that S3 hung on kept their scans' places after the queries had ended

- **Found by:** a review of the code, and then the simulator.
- **Showed as:** S3 hung on one part, and other replicas answered the 24 queries that met it. For half a minute, the node had no place for that tenant's other scans, even of rows in memory.
- **Cause:** such a read is not cancelled, since [its failure has the part checked](s3-hedged-read-never-repaired.md). The scan waited for it, with its place and its memory.
- **Fix:** the scan leaves the read behind when its query ends or another replica has answered. The read goes on, and reports its own failure.
- **Cost:** a task and a copy for each read of S3 by a query; not measured. Reads that are left behind may hold 32 MiB. Beyond that, scans wait as before.
- **Test:** `TestReadsThatS3HangsOnKeepNoPlacesOnceTheirQueriesHaveEnded`. `TestCopiesDoNotCountWhileAFailedReadIsChecked` shows that the failure is still reported.
