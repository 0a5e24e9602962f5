# OTLP exemplars of NaN and -Inf were dropped

- **Found by** an independent test of clients. 0.7.0 has it too.
- **How it showed.** Of exemplars of 1, NaN, -Inf and +Inf, two came back. One of -0 came back as 0.
- **Cause.** The test for an exemplar's bucket left both out, also on points without buckets. The integer value was added to the double.
- **Fix.** The lowest range has both, and the value is read by its type.
- **Cost.** None.
- **Test.** `TestAnOTLPExemplarKeepsAnyValue`.
