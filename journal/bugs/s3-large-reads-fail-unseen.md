# A node that could read no part from S3 counted as a copy

- **Found by** an independent test of status, on real processes.
- **How it showed.** S3 gave one node reads of up to 200 bytes, and failed or stalled larger ones, as a link that drops large packets does. Queries went to its peers.
  Status stayed `converged`, `ok-to-stop` said yes for another node, and nothing was logged.
- **Cause.** A failed read was blamed on its part if as many bytes of another could be read, and was otherwise left to the probes. Those ask for one byte, and found S3 well.
- **Fix.** A failure that neither explains also makes the part a suspect, whether a reader or a scrub meets it. Its check is repeated each second until the part is read or can be blamed.
  Meanwhile the node's copies do not count. Such a failure is still never damage.
- **Rejected.** Probes as large as the failed read. They begin only after 2 s without any answer, and small reads kept being answered.
- **Cost.** Up to 16 parts are read again and again while the fault lasts. A read that fails just before an outage of S3 is noticed can make `three_copies` false until S3 is back.
- **Test.** `TestPartsDoNotCountWhileS3FailsAllLargeReads`.
