# A node whose uploads hung counted as a copy once in every half minute

- **Found by** an independent test of status, on real processes.
- **How it showed.** S3 served one node's reads and never answered its uploads. The node was `failed` for 30 s, then `ok` for a second, and so on.
  In that second status was `converged` and `ok-to-stop` said yes, so every `--wait` passed. Uploads that were refused at once did not show it.
- **Cause.** A failure to write is forgotten after 30 s, so that an idle node does not stay `failed`. The flusher pauses for a second, and its next upload takes 30 s to time out, or longer for a large part.
- **Fix.** A failure of the bucket does not age while the flusher is retrying. The flusher never gives up, so the failure still ends by itself.
- **Rejected.** A longer time, since an upload's deadline grows with its size. And no ageing at all, since nothing may follow a failed merge on an idle node.
- **Cost.** None was measured. The first hung upload still takes its 30 s to fail, and the node counts until then.
- **Test.** `TestAFailedFlushIsReportedWhileItsRetryHangs`.
