# OTLP exemplars lost labels that fit

- **Found by** an independent test of clients.
- **How it shows.** An attribute `trace_id`, or attributes of over 64 bytes, gave an exemplar with no labels.
- **Cause.** Half of the limit was kept for ids, whether or not there were any.
- **Fix.** Attributes go only if all the labels exceed 128 characters, and one may stand in for an id.
- **Cost.** None.
- **Test.** `TestAnOTLPExemplarKeepsTheLabelsThatFit`.
