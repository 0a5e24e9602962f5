# An S3 server that answered only for the label was not noticed (R15)

**Found by** a review of the records.

**How it showed.** In the simulator, each query waited out its reads, and status had no `bucket_error`.

**Cause.** The probe read the label, and its answer stood for all objects.

**Fix.** When reads of parts have had no answer for 2 s, the node probes the last two that were asked for and the last two that were read, written or listed.
If none answers, reads fail at once and the node has a `bucket_error`. Each refused read names the next part to probe, so one that can be read ends that state.

**Rejected.** Calling such a bucket away for writes too. A server that has lost a volume takes new objects, and flushes would have stopped for good.

**Tests.** `TestAServerThatAnswersOnlyForTheLabelIsNoticed`, `TestReadsFailAtOnceOnlyWhileNoPartIsAnsweredFor`.
